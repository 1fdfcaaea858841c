"""Targets and managers that use host names keep working while no name resolves."""

import re
from pathlib import Path

from frontend_support import connect_nbd, run_program
from harness.machine import wait_until


def test_rebuild_between_targets_that_never_connected(hosts_file, cluster):
    hosts = {target_id: cluster.get_host(target_id) for target_id in cluster.list_process_ids("target")}
    host_entries = "".join(f"{host} {target_id}.test\n" for target_id, host in hosts.items())
    hosts_file.write_text(host_entries)
    cluster.run("cluster", "down", cluster.directory)
    for target_id in hosts:
        (path,) = (cluster.directory / target_id).glob("*.toml")
        path.write_text(f'advertised_host = "{target_id}.test"\n' + path.read_text())
    cluster.start()
    expected = b"d" * 4096
    server = cluster.serve(cluster.create_volume("data", size="4M"))
    connect_nbd(server.get_uri()).pwrite(expected, 0)
    assert server.terminate() == 0

    hosts_file.write_text("")
    lost_id = cluster.get_replica_targets("data")[0]
    cluster.kill(lost_id)
    cluster.wait_until_removed(lost_id, "data")
    cluster.wait_until_healthy(timeout_seconds=30)
    replicas = cluster.show_volume("data")["groups"][0]["replicas"]
    assert [replica["state"] for replica in replicas] == ["in_sync"] * 2

    hosts_file.write_text(host_entries)
    cluster.verify_volume("data")
    assert connect_nbd(cluster.serve("data").get_uri()).pread(len(expected), 0) == expected


def test_status_names_a_failed_lookup(hosts_file, start_cluster):
    cluster = start_cluster(targets=2)
    hosts_file.write_text(f"{cluster.get_host('target-1')} target-1.test\n")
    cluster.kill("target-1")
    path = cluster.directory / "target-1/config.toml"
    path.write_text('advertised_host = "target-1.test"\n' + path.read_text())
    cluster.start()
    cluster.create_volume("data", size="4M")
    hosts_file.write_text("")
    handle = connect_nbd(cluster.serve("data").get_uri())
    handle.aio_pwrite(b"d" * 4096, 0)
    wait_until(lambda: cluster.get_target_status("target-1")["cause"] == "dns_failure", "the DNS failure")
    assert [problem["cause"] for problem in cluster.get_status()["problems"]] == ["dns_failure"]


def test_standby_takes_over_while_the_names_of_the_etcd_members_do_not_resolve(hosts_file, start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    manager_ids, member_ids = cluster.list_process_ids("manager"), cluster.list_process_ids("etcd")
    commands = [Path(f"/proc/{cluster.get_pid(name)}/cmdline").read_text() for name in member_ids]
    cluster.kill(*manager_ids, *member_ids)
    hosts_file.write_text("".join(f"{cluster.get_host(name)} {name}.test\n" for name in member_ids))
    certificate_path, key_path = (cluster.work_directory / name for name in ("member.crt", "member.key"))
    names = ",".join(f"DNS:{name}.test,IP:{cluster.get_host(name)}" for name in member_ids)
    run_program(
        *"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /O=etcd".split(),
        *("-addext", f"subjectAltName={names}", "-keyout", key_path, "-out", certificate_path),
    )
    with open(cluster.directory / "etcd-authority.crt", "a") as authority_file:
        authority_file.write(certificate_path.read_text())
    for command in commands:
        tls_options = [f"--cert-file={certificate_path}", f"--key-file={key_path}"]
        cluster.spawn("etcd", command.split("\0")[:-1] + tls_options)
    for manager_id in manager_ids:
        path = cluster.directory / manager_id / "config.toml"
        path.write_text(re.sub(r"//127\.2\.0\.(\d)", r"//etcd-\1.test", path.read_text()))
        cluster.start(only=manager_id)
    cluster.create_volume("before")

    leader_id = cluster.get_leader()
    hosts_file.write_text("")
    cluster.kill(leader_id)
    cluster.create_volume("after")

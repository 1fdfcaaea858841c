"""A manager that cannot lead, or a peer without authority, does not keep a healthy manager from leading."""

import socket
import struct
import tomllib

from frontend_support import connect_nbd
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from operations_support import ApiClient, assert_refused, create_tls_context, issue_credential
from recovery_support import make_block


def list_standbys(cluster):
    return sorted(set(cluster.list_process_ids("manager")) - {cluster.get_leader()})


def spawn_manager(cluster, manager_id, binary_path=TWINBLOCK):
    config_path = cluster.directory / manager_id / "config.toml"
    return cluster.spawn(manager_id, [binary_path, "manager", "run", "--config", config_path])


def test_leader_whose_commits_fail_yields_to_a_standby(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    leader_id = cluster.get_leader()
    cluster.network.run_nft(
        "add chain ip faults input { type filter hook input priority 0; }",
        f"add rule ip faults input ip saddr {cluster.get_host(leader_id)} ip daddr 127.2.0.0/16 "
        "meta length > 1500 drop",
    )
    cluster.create_volume("data")
    assert cluster.get_leader() != leader_id


@needs_previous_release
def test_standby_takes_the_election_from_a_release_that_refuses_the_metadata(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    cluster.create_volume("before")
    cluster.kill(*cluster.list_process_ids("manager"))
    outdated_manager = spawn_manager(cluster, "manager-1", PREVIOUS_TWINBLOCK)
    wait_until(lambda: "format version 5" in outdated_manager.stderr_path.read_text(), "the failed term")
    spawn_manager(cluster, "manager-2")
    cluster.create_volume("after", cluster=cluster.directory / "client.toml")


def test_standby_on_an_empty_store_does_not_stop_failovers(start_cluster):
    cluster = start_cluster(managers=3, targets=3)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data", "1M")).get_uri())
    target_id, standby_id = cluster.get_replica_targets("data")[0], list_standbys(cluster)[0]
    cluster.kill(standby_id)
    config_path = cluster.directory / standby_id / "config.toml"
    config_path.write_text(config_path.read_text().split("[etcd]")[0] + 'database = "metadata.db"\n')
    standby = spawn_manager(cluster, standby_id)
    wait_until(lambda: "refuses to lead" in standby.stderr_path.read_text(), "the refusal")
    cluster.kill(target_id)
    handle.pwrite(make_block("new", 0), 0)
    for _ in range(10):
        cluster.show_volume("data")
    expected_text = f"the metadata of manager {standby_id} is lost"
    wait_until(lambda: expected_text in str(cluster.get_status()["problems"]), "the standby's problem")


def test_leader_that_is_cut_from_etcd_gives_no_outdated_answer(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    standby_ids = list_standbys(cluster)
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    cluster.network.cut([cluster.get_host(cluster.get_leader())], ["127.2.0.0/16"])
    wait_until(lambda: any("begins term" in cluster.read_log(name) for name in standby_ids), "the takeover")
    assert [api.send_request("GET", path)[0] for path in ("/leader", "/v1/volumes/data")] == [503, 503]


def test_revoked_credential_ends_no_term(cluster):
    credential_path = issue_credential(cluster, "target", "retired")
    cluster.run("credential", "revoke", "target:retired")
    (address,) = tomllib.loads((cluster.directory / "client.toml").read_text())["managers"]
    hello = bytes([0x1A, 4, 0x08, 2, 0x10, 100])  # Hello with protocol_version 2 and highest_term 100.
    connection = socket.create_connection(tuple(address.split(":")))
    with create_tls_context(cluster, credential_path).wrap_socket(connection) as stream:
        stream.sendall(b"E")  # Keeps the encryption.
        assert stream.recv(1) == b"E"
        stream.sendall(struct.pack("<I", len(hello)) + hello)
        assert stream.recv(1)
        cluster.create_volume("data")
    assert cluster.read_log("manager-1").count("begins term") == 1


def test_etcd_replacement_with_the_url_of_another_member_is_refused(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    peer_url = tomllib.loads((cluster.directory / "etcd-2/config.toml").read_text())["peer_url"]
    options = {"peer_url": peer_url, "config": cluster.directory / "manager-1/config.toml", "timeout": 3}
    result = cluster.run("cluster", "replace-etcd-member", "etcd-3", check=False, **options)
    assert_refused(result, "belongs to etcd member")
    cluster.kill("etcd-1")
    cluster.create_volume("data")

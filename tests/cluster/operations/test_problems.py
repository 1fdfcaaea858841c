"""Faults that leave the health `ok`, or that look like another fault, are listed with their own cause."""

import itertools
import shutil

import nbd
import pytest

from etcd_support import exceed_etcd_quota
from frontend_support import connect_nbd, run_program
from harness.machine import wait_until
from operations_support import (
    edit_config,
    get_manager,
    get_problems,
    issue_credential,
    scrape_metrics,
    wait_for_problem,
    write_client_config,
)


def mount_tmpfs(exit_stack, path, size):
    path.mkdir()
    run_program("mount", "-t", "tmpfs", "-o", f"size={size}", "tmpfs", path)
    exit_stack.callback(run_program, "umount", "--lazy", path)
    return path


def fill_file_system(directory):
    with pytest.raises(OSError):
        (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).total))


def test_dead_standby_dead_etcd_member_and_etcd_quota(start_cluster, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(4 << 20))
    cluster = start_cluster(managers=3, targets=2)
    standby_id = get_manager(cluster, is_leader=False)["id"]
    cluster.kill(standby_id, "etcd-3")
    assert standby_id in wait_for_problem(cluster, "manager_down")["description"]
    assert cluster.get_host("etcd-3") in wait_for_problem(cluster, "etcd_member_down")["description"]
    headline = cluster.run("cluster", "status").stdout.splitlines()[0]
    assert " ok, " in headline and "problems (worst: warning)" in headline
    samples = scrape_metrics(get_manager(cluster)["metrics_address"])["twinblock_cluster_problems_by_cause"]
    assert {"manager_down", "etcd_member_down"} <= {
        sample.labels["cause"] for sample in samples if sample.value
    }

    # The managers disarm the alarm while their own writes fit, so the live keys must exceed the quota.
    exceed_etcd_quota(cluster, (f"filler-{index}" for index in itertools.count()))
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(1 << 20))
    cluster.kill("etcd-1", "etcd-2")
    cluster.start()
    exceed_etcd_quota(cluster, itertools.repeat("filler"))
    assert "alarm disarm" in wait_for_problem(cluster, "metadata_store_full")["action"]


def test_full_manager_disk(start_cluster, exit_stack):
    cluster = start_cluster(targets=2)
    directory = mount_tmpfs(exit_stack, cluster.work_directory / "small", "8M")
    cluster.kill("manager-1")
    for path in cluster.directory.glob("manager-1/metadata.db*"):
        shutil.move(path, directory)
    edit_config(cluster.directory / "manager-1/config.toml", database=str(directory / "metadata.db"))
    cluster.start()
    cluster.create_volume("first")
    fill_file_system(directory)
    cluster.spawn("create", [cluster.binary_path, "volume", "create", "second", "--size", "1M"])
    assert "metadata.db" in wait_for_problem(cluster, "metadata_store_full")["description"]
    (directory / "filler").unlink()
    wait_until(lambda: not get_problems(cluster), "a status without problems")


def test_full_file_system_under_a_sparse_drive(start_cluster, exit_stack):
    cluster = start_cluster(targets=2)
    directory = mount_tmpfs(exit_stack, cluster.work_directory / "small", "192M")
    cluster.kill("target-1")
    drive_path = cluster.get_drive_path("target-1")
    run_program("cp", "--sparse=always", drive_path, directory)
    # The copy lacks the space that the store had reserved for its log.
    run_program("fallocate", "--length=128M", directory / drive_path.name)
    drive_path.unlink()
    drive_path.symlink_to(directory / drive_path.name)
    cluster.start()
    handle = connect_nbd(cluster.serve(cluster.create_volume("data"), node="node-1").get_uri())
    fill_file_system(directory)
    with pytest.raises(nbd.Error, match="ENOSPC"):
        for index in range(256):
            handle.pwrite(b"x" * (1 << 20), index << 20)
    assert wait_for_problem(cluster, "file_system_full")["targets"] == ["target-1"]
    problem = wait_for_problem(cluster, "writes_out_of_space")
    assert (problem["nodes"], problem["volumes"], problem["severity"]) == (["node-1"], ["data"], "critical")
    (directory / "filler").unlink()
    handle.pwrite(b"x" * (1 << 20), 255 << 20)
    wait_until(lambda: "file_system_full" not in get_problems(cluster), "the end of the problem")


def test_cloned_revoked_and_misconfigured_targets(cluster):
    clone_directory = cluster.work_directory / "clone"
    cluster.kill("target-1", "target-3")
    run_program("cp", "-a", "--sparse=always", cluster.directory / "target-1", clone_directory)
    cluster.start(only="target-1")
    edit_config(clone_directory / "config.toml", listen="127.3.0.99:7410", metrics_listen="127.3.0.99:7402")
    edit_config(cluster.directory / "target-3/config.toml", managers=["127.1.0.77:7400"])
    clone, misconfigured = (
        cluster.spawn("target", [cluster.binary_path, "target", "run", "--config", directory / "config.toml"])
        for directory in (clone_directory, cluster.directory / "target-3")
    )
    cluster.run("credential", "revoke", "target:target-2")
    assert "127.3.0.99" in wait_for_problem(cluster, "target_duplicate")["description"]
    assert "rolled back" not in clone.stderr_path.read_text()
    assert wait_for_problem(cluster, "credential_revoked")["targets"] == ["target-2"]
    assert cluster.get_target_status("target-2")["cause"] == "credential_revoked"
    expected_line = "cannot reach the manager at 127.1.0.77:7400"
    wait_until(lambda: expected_line in misconfigured.stderr_path.read_text(), expected_line)


def test_advice_for_a_revoked_reader_grants_no_write_access(cluster):
    config_path = write_client_config(cluster, issue_credential(cluster, "reader", "node-1"))
    cluster.serve(cluster.create_volume("data"), mode="read-only", cluster=config_path)
    cluster.run("credential", "revoke", "reader:node-1", yes=True)
    assert "credential issue reader" in wait_for_problem(cluster, "credential_revoked")["action"]

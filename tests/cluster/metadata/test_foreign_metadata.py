"""Metadata of another cluster, unknown volumes, and an etcd member of another etcd cluster."""

import contextlib
import sqlite3
from pathlib import Path

import pytest

from harness.machine import wait_until
from metadata_support import read_block, wait_for_running_targets, write_block
from recovery_support import MIB, check_volume, fill_volume, make_block


def get_database_path(cluster_directory):
    return cluster_directory / "manager-1" / "metadata.db"


def erase_record(database_path, key):
    with contextlib.closing(sqlite3.connect(database_path)) as database, database:
        database.execute("DELETE FROM entries WHERE key = ?", (key.encode(),))


def move_database(source_directory, destination_directory):
    for path in source_directory.glob("metadata.db*"):
        path.rename(destination_directory / path.name)


def wait_for_problem(cluster, text):
    def has_problem():
        result = cluster.run("cluster", "status", check=False)
        return text in result.stdout + result.stderr

    wait_until(has_problem, f"the problem {text!r}")


@pytest.mark.parametrize("has_cluster_id", [True, False])
def test_metadata_of_another_cluster_is_refused(stopped_cluster, work_directory, has_cluster_id):
    cluster = stopped_cluster
    cluster.start(targets=2)
    for name in [cluster.create_volume(f"trial-{index}") for index in range(6)]:
        cluster.run("volume", "delete", name)
    cluster.kill(*cluster.list_process_ids())
    trial_directory = cluster.directory.rename(work_directory / "trial")
    if not has_cluster_id:
        erase_record(get_database_path(trial_directory), "owner")

    cluster.start(targets=2)
    fill_volume(cluster, cluster.create_volume("data"), MIB)
    cluster.kill("manager-1")
    manager_directory = cluster.directory / "manager-1"
    move_database(manager_directory, work_directory)
    move_database(trial_directory / "manager-1", manager_directory)
    cluster.run("cluster", "up", cluster.directory, only="manager-1", check=False)
    wait_for_problem(cluster, "the metadata belongs to cluster" if has_cluster_id else "another cluster")
    cluster.kill("manager-1")

    move_database(manager_directory, trial_directory)
    move_database(work_directory, manager_directory)
    cluster.start()
    check_volume(cluster, "data", MIB)


def test_unknown_volumes_are_kept_until_they_are_deleted_or_restored(cluster):
    volume_ids = {}
    for name in ("deleted", "restored"):
        fill_volume(cluster, cluster.create_volume(name), MIB)
        volume_ids[name] = cluster.show_volume(name)["volume_id"]
    cluster.kill("manager-1")
    for volume_id in volume_ids.values():
        erase_record(get_database_path(cluster.directory), f"volume/{volume_id}")
    cluster.start()
    wait_for_problem(cluster, "unknown to the metadata")
    cluster.run("cluster", "delete-unknown-volumes", volume_ids["deleted"])
    cluster.run("cluster", "recover-metadata")
    check_volume(cluster, "restored", MIB)
    assert cluster.get_status()["volume_count"] == 1


def test_former_replica_that_rejoins_while_its_volume_is_unknown_returns_no_old_data(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", size="128K")
    write_block(cluster, "old")
    former_id, drained_id = cluster.get_replica_targets("data")
    cluster.kill(former_id)
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    write_block(cluster, "new")
    (source_id,) = set(cluster.get_replica_targets("data")) - {drained_id}

    volume_id = cluster.show_volume("data")["volume_id"]
    cluster.kill("manager-1")
    erase_record(get_database_path(cluster.directory), f"volume/{volume_id}")
    # The outdated replica returns only now, because a manager that knows the volume would delete it.
    cluster.start()
    wait_for_problem(cluster, "unknown to the metadata")
    wait_for_running_targets(cluster, 3)
    cluster.run("target", "drain", drained_id, timeout=10, check=False)

    cluster.run("cluster", "recover-metadata")
    cluster.run("target", "drain", drained_id)
    assert set(cluster.get_replica_targets("data")) == {former_id, source_id}
    cluster.kill(source_id)
    assert read_block(cluster) == make_block("new", 0)


def test_recovery_keeps_a_deletion_that_a_target_missed(cluster, work_directory):
    fill_volume(cluster, cluster.create_volume("data"), MIB)
    absent_target_id = cluster.get_replica_targets("data")[0]
    cluster.kill(absent_target_id)
    cluster.run("volume", "delete", "data")
    cluster.kill(*filter(cluster.is_running, cluster.list_process_ids()))
    move_database(cluster.directory / "manager-1", work_directory)
    cluster.start()
    cluster.run("cluster", "recover-metadata")
    assert cluster.run_json("volume", "list") == {"volumes": []}
    assert cluster.get_status()["problems"] == []


def test_etcd_member_that_forms_its_own_cluster_is_named_and_not_used(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    command = Path(f"/proc/{cluster.get_pid('etcd-1')}/cmdline").read_text().split("\0")[:-1]
    cluster.kill("etcd-1")
    cluster.create_volume("data")
    # At its old peer address, it would tell the other members that they are removed, and they would exit.
    peer_option = f"--listen-peer-urls=https://{cluster.get_host('etcd-1')}:2380"
    cluster.spawn("restored-etcd", [*command, "--force-new-cluster", peer_option])
    wait_for_problem(cluster, "belongs to another etcd cluster")
    # A manager starts with the first endpoint.
    manager_ids = cluster.list_process_ids("manager")
    cluster.kill(*manager_ids)
    for manager_id in manager_ids:
        cluster.start(only=manager_id)
    assert cluster.show_volume("data")["name"] == "data"
    wait_for_problem(cluster, f"etcd member https://{cluster.get_host('etcd-1')}")

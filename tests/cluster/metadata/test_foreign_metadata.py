"""Metadata of another cluster, a missed deletion, and an etcd member of another etcd cluster."""

from pathlib import Path

import pytest

from metadata_support import erase_record, get_database_path, wait_for_problem
from recovery_support import MIB, check_volume, fill_volume


def move_database(source_directory, destination_directory):
    for path in source_directory.glob("metadata.db*"):
        path.rename(destination_directory / path.name)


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

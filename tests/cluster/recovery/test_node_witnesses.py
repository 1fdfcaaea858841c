"""A running node exposes restores and clones that the drives and the metadata do not show."""

import shutil

import pytest

from frontend_support import connect_nbd
from harness.machine import wait_until
from maintenance_support import start_with_one_group, wait_for_problem
from metadata_support import (
    erase_target_counters,
    kill_simultaneously,
    read_block,
    restore_drive_image,
    restore_manager,
    save_drive_image,
    start_processes,
    wait_for_running_targets,
)
from recovery_support import erase_metadata, make_block

OLD_BLOCK, NEW_BLOCK = make_block("data", 0), make_block("new", 0)


@pytest.mark.parametrize("restored_count", [0, 1, 2])
def test_rebooted_mirrors_wait_only_if_all_lack_a_commit_that_a_node_has_seen(start_cluster, restored_count):
    cluster, target_ids = start_with_one_group(start_cluster, targets=2)
    handle = connect_nbd((server := cluster.serve("data")).get_uri())
    cluster.kill("manager-1")
    for target_id in target_ids:
        save_drive_image(cluster, target_id)
    handle.pwrite(NEW_BLOCK, 0)
    cluster.kill(*target_ids)
    for target_id in target_ids[:restored_count]:
        restore_drive_image(cluster, target_id)
    for target_id in target_ids[restored_count:]:
        erase_target_counters(cluster, target_id)
    cluster.start()
    if restored_count == 2:
        problem = wait_for_problem(cluster, wait_cause="unproven_replica", targets=[])
        assert "a node has seen commits that all copies lack" in problem["description"]
        server.kill()
        cluster.kill("manager-1")
        cluster.start()
        wait_for_problem(cluster, wait_cause="unproven_replica", targets=[])
        cluster.run("cluster", "confirm-drives")
    cluster.wait_until_healthy()
    server.kill()
    assert read_block(cluster) == (OLD_BLOCK if restored_count == 2 else NEW_BLOCK)


def assert_node_contradicts_acceptance(cluster):
    problem = wait_for_problem(cluster, wait_cause="incomplete_recovery", targets=[])
    claim = f"node {problem['nodes'][0]} has seen epoch"
    assert claim in problem["description"]
    assert "recovery" not in problem["description"]
    result = cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True, check=False)
    assert result.returncode == 1
    assert claim in result.stderr


def test_targets_that_were_restored_with_the_metadata_wait_if_a_node_knows_a_later_epoch(start_cluster):
    cluster, old_ids = start_with_one_group(start_cluster, targets=2)
    cluster.run("cluster", "stop")
    cluster.kill("manager-1")
    shutil.copytree(cluster.directory / "manager-1", cluster.work_directory / "backup")
    for target_id in old_ids:
        save_drive_image(cluster, target_id)
    cluster.kill(*old_ids)
    cluster.start(targets=4)
    wait_for_running_targets(cluster, 4)
    for target_id in old_ids:
        cluster.run("target", "drain", target_id)
    connect_nbd((server := cluster.serve("data")).get_uri()).pwrite(NEW_BLOCK, 0)
    kill_simultaneously(cluster, *cluster.list_process_ids())
    restore_manager(cluster)
    for target_id in old_ids:
        restore_drive_image(cluster, target_id)
    start_processes(cluster, "manager-1", *old_ids)
    assert_node_contradicts_acceptance(cluster)
    server.kill()
    cluster.kill("manager-1")
    start_processes(cluster, "manager-1")
    wait_for_running_targets(cluster, 2)
    assert_node_contradicts_acceptance(cluster)

    cluster.run("credential", "revoke", 12345)  # Waits until the targets have stored the target list.
    cluster.kill("manager-1")
    erase_metadata(cluster)
    start_processes(cluster, "manager-1")
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "recover-metadata")
    wait_for_problem(cluster, wait_cause="incomplete_recovery")


@pytest.mark.parametrize("is_recovered", [False, True])
def test_restored_mirrors_wait_if_the_metadata_lacks_the_attachment_of_the_witness(
    start_cluster, is_recovered
):
    cluster, target_ids = start_with_one_group(start_cluster, targets=2)
    # The drives must not be newer than the metadata.
    cluster.kill("manager-1")
    shutil.copytree(cluster.directory / "manager-1", cluster.work_directory / "backup")
    for target_id in target_ids:
        save_drive_image(cluster, target_id)
    cluster.start()
    connect_nbd(cluster.serve("data").get_uri()).pwrite(NEW_BLOCK, 0)
    kill_simultaneously(cluster, *cluster.list_process_ids())
    (erase_metadata if is_recovered else restore_manager)(cluster)
    for target_id in target_ids:
        restore_drive_image(cluster, target_id)
    start_processes(cluster, "manager-1")
    wait_until(lambda: cluster.get_status()["node_count"], "the node")
    cluster.start()
    wait_for_running_targets(cluster, 2)
    if is_recovered:
        cluster.run("cluster", "recover-metadata")
    wait_for_problem(cluster, wait_cause="unproven_replica", targets=[])

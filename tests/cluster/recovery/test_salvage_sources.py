"""A salvage uses every drive that can prove a block, and runs only with the sources that were checked."""

import pytest

from drive_support import read_block
from frontend_support import connect_nbd
from half_write_support import write_to_one_mirror
from harness.machine import TWINBLOCK, wait_until
from maintenance_support import (
    VOLUME_BYTES,
    block_copies,
    list_replicas,
    prepare_stop,
    start_targets,
    start_with_one_group,
    terminate_targets,
    wait_for_problem,
    wait_for_target_state,
)
from operations_support import assert_refused
from recovery_support import MIB, check_pattern, check_volume, make_block, open_volume, write_pattern


def destroy_last_copy(cluster, target_id):
    cluster.kill(target_id)
    cluster.network.heal()
    return wait_for_problem(cluster, wait_cause="no_current_copy")


def write_while_degraded(cluster):
    with open_volume(cluster, "data") as handle:
        write_pattern(handle, "degraded", MIB)


def salvage_without_loss(cluster):
    assert cluster.run_json("volume", "salvage", "data")["lost_ranges"] == []
    with open_volume(cluster, "data") as handle:
        check_pattern(handle, "degraded", MIB)
        check_pattern(handle, "data", VOLUME_BYTES - MIB, MIB)


@pytest.mark.parametrize("is_lost", [False, True], ids=["returned", "assumed_lost"])
def test_salvage_is_refused_without_a_stopped_former_replica(start_cluster, is_lost):
    cluster, (stopped_id, mirror_id) = start_with_one_group(start_cluster)
    cluster.run("target", "stop", stopped_id)
    problem = destroy_last_copy(cluster, mirror_id)
    assert_refused(cluster.run("volume", "salvage", "data", check=False), stopped_id)
    assert stopped_id in problem["targets"] and f"first bring back {stopped_id}" in problem["action"]
    assert_refused(cluster.run("volume", "salvage", "data", assume_lost="typo", check=False), "typo")
    if is_lost:
        lost_ranges = cluster.run_json("volume", "salvage", "data", assume_lost=stopped_id)["lost_ranges"]
        assert sum(lost_range["size_bytes"] for lost_range in lost_ranges) == VOLUME_BYTES
    else:
        start_targets(cluster, stopped_id)
        cluster.run("volume", "salvage", "data")
        check_volume(cluster, "data", VOLUME_BYTES)


def test_salvage_is_refused_while_the_complete_copies_are_sealed(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster)
    cluster.run("cluster", "stop")
    start_targets(cluster, *set(cluster.list_process_ids("target")) - set(target_ids))
    assert_refused(cluster.run("volume", "salvage", "data", check=False), ", ".join(sorted(target_ids)))
    cluster.kill(*target_ids)
    for target_id in target_ids:
        wait_for_target_state(cluster, target_id, "down")
    assert_refused(cluster.run("volume", "salvage", "data", check=False), ", ".join(sorted(target_ids)))


def test_salvage_skips_a_group_in_a_cold_start(start_cluster):
    cluster, (absent_id, _) = start_with_one_group(start_cluster)
    cluster.run("cluster", "down", cluster.directory)
    cluster.start(only="manager-1")
    start_targets(cluster, *set(cluster.list_process_ids("target")) - {absent_id})
    wait_for_problem(cluster, wait_cause="cold_start")
    assert_refused(cluster.run("volume", "salvage", "data", check=False), "has a complete copy")


@pytest.mark.parametrize("is_resent", [False, True], ids=["same_leader", "resent"])
def test_salvage_does_not_continue_without_a_paused_source(start_cluster, is_resent):
    cluster, (source_id, mirror_id) = start_with_one_group(start_cluster)
    cluster.run("target", "stop", source_id)
    destroy_last_copy(cluster, mirror_id)
    start_targets(cluster, source_id)

    cluster.pause(source_id)
    salvage = cluster.spawn("salvage", [TWINBLOCK, "volume", "salvage", "data"])
    if is_resent:
        wait_until(
            lambda: "salvaging" in cluster.read_log("manager-1") or not salvage.is_running(), "the request"
        )
        cluster.kill("manager-1")
        cluster.start(only="manager-1")
    assert salvage.wait() == 1
    cluster.resume(source_id)
    wait_for_target_state(cluster, source_id, "up")
    cluster.run("volume", "salvage", "data")
    check_volume(cluster, "data", VOLUME_BYTES)


@pytest.mark.parametrize("has_witness", [True, False], ids=["witnessed", "confirmed"])
def test_salvage_connects_successive_replacements(start_cluster, has_witness):
    cluster, (stopped_id, mirror_id) = start_with_one_group(start_cluster, targets=7)
    block_copies(cluster, mirror_id)
    terminate_targets(cluster, stopped_id)
    write_while_degraded(cluster)
    replacement_id = list_replicas(cluster, "syncing")[0]["target"]
    cluster.run("target", "stop", replacement_id)
    destroy_last_copy(cluster, mirror_id)
    if not has_witness:
        cluster.erase_commit_counters()
    start_targets(cluster, stopped_id, replacement_id)
    if not has_witness:
        assert_refused(cluster.run("volume", "salvage", "data", check=False), "confirm-drives")
        cluster.run("cluster", "confirm-drives")
    salvage_without_loss(cluster)


def test_salvage_keeps_the_proof_of_a_source_that_reboots(start_cluster):
    cluster, (stopped_id, mirror_id) = start_with_one_group(start_cluster, targets=7)
    block_copies(cluster, mirror_id)
    prepare_stop(cluster, stopped_id)
    replacement_id = list_replicas(cluster, "syncing")[0]["target"]
    prepare_stop(cluster, replacement_id)
    destroy_last_copy(cluster, mirror_id)
    block_copies(cluster, stopped_id)
    cluster.spawn("salvage", [TWINBLOCK, "volume", "salvage", "data"])
    wait_until(lambda: cluster.show_volume("data")["groups"][0]["phase"] == "salvaging", "the salvage")
    epoch = cluster.show_volume("data")["groups"][0]["epoch"]
    cluster.kill(replacement_id)
    cluster.erase_commit_counters()
    start_targets(cluster, replacement_id)
    wait_until(lambda: cluster.show_volume("data")["groups"][0]["epoch"] > epoch, "the second attempt")
    cluster.network.heal()
    cluster.wait_until_healthy()
    check_volume(cluster, "data", VOLUME_BYTES)


@pytest.mark.parametrize("shards", [1, 2])
def test_salvage_reads_both_drives_of_a_target(start_cluster, shards):
    cluster, (target_id, mirror_id) = start_with_one_group(start_cluster, targets=2, drives=2, shards=shards)
    drives = cluster.get_target_status(target_id)["drives"]
    path = cluster.get_drive_path(target_id, 1 if drives[0]["replica_count"] else 2)
    block_copies(cluster, mirror_id)
    terminate_targets(cluster, target_id)
    path.rename(path.with_suffix(".absent"))
    cluster.start(only=target_id)
    wait_until(lambda: list_replicas(cluster, "syncing"), "the replacement on the other drive")
    write_while_degraded(cluster)
    destroy_last_copy(cluster, mirror_id)

    terminate_targets(cluster, target_id)
    path.with_suffix(".absent").rename(path)
    cluster.start(only=target_id)
    wait_until(
        lambda: {drive["state"] for drive in cluster.get_target_status(target_id)["drives"]} == {"up"},
        "both drives",
    )
    cluster.run("cluster", "confirm-metadata")
    salvage_without_loss(cluster)


@pytest.mark.parametrize("has_new_leader", [False, True], ids=["same_leader", "new_leader"])
def test_salvage_keeps_the_last_write_of_a_crashed_replica(start_cluster, has_new_leader):
    cluster, (crashed_id, mirror_id) = start_with_one_group(start_cluster)
    block_copies(cluster, mirror_id)
    handle = connect_nbd(cluster.serve("data").get_uri())
    handle.pwrite(make_block("last", 0), 0)
    cluster.kill(crashed_id)
    cluster.wait_until_removed(crashed_id, "data")
    if has_new_leader:
        cluster.kill("manager-1")
        cluster.start(only="manager-1")
    destroy_last_copy(cluster, mirror_id)
    start_targets(cluster, crashed_id)
    assert cluster.run_json("volume", "salvage", "data")["lost_ranges"] == []
    assert read_block(handle, 0) == make_block("last", 0)


def salvage_after_fence(cluster, server):
    """target-2 crashes, the writer detaches, and target-1 is lost. Returns the first block."""
    cluster.kill("target-2")
    assert server.terminate() == 0
    cluster.kill("target-1")
    cluster.network.heal()
    start_targets(cluster, "target-2")
    cluster.run("cluster", "confirm-metadata")
    cluster.run("volume", "salvage", "data")
    return read_block(connect_nbd(cluster.serve("data", mode="read-only").get_uri()), 0)


def test_salvage_does_not_apply_a_fenced_write(start_cluster):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    server = write_to_one_mirror(cluster, "target-2", "target-1", make_block("fenced", 0))
    assert salvage_after_fence(cluster, server) in (None, make_block("data", 0))


def test_salvage_keeps_the_last_write_of_a_fenced_writer(start_cluster):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    handle = connect_nbd((server := cluster.serve("data")).get_uri())
    handle.pwrite(make_block("last", 0), 0)
    block = salvage_after_fence(cluster, server)
    assert block == make_block("last", 0)


def test_salvage_keeps_the_last_write_after_a_restart_of_the_mirror(start_cluster):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    handle = connect_nbd(cluster.serve("data").get_uri())
    handle.pwrite(make_block("last", 0), 0)
    cluster.kill("target-2")
    assert read_block(handle, 1) == make_block("data", 1)
    cluster.kill("target-1")
    start_targets(cluster, "target-1")
    wait_until(lambda: read_block(handle, 1) == make_block("data", 1), "the restarted mirror")
    cluster.kill("target-1")
    start_targets(cluster, "target-2")
    cluster.run("cluster", "confirm-metadata")
    assert cluster.run_json("volume", "salvage", "data")["lost_ranges"] == []
    assert read_block(handle, 0) == make_block("last", 0)


def test_salvage_connects_five_replacements(start_cluster):
    cluster, (stopped_id, mirror_id) = start_with_one_group(start_cluster, targets=7)
    block_copies(cluster, mirror_id)
    prepare_stop(cluster, stopped_id)
    for _ in range(4):
        prepare_stop(cluster, list_replicas(cluster, "syncing")[0]["target"])
        write_while_degraded(cluster)
    reader = connect_nbd(cluster.serve("data", mode="read-only").get_uri())
    destroy_last_copy(cluster, mirror_id)
    salvage_without_loss(cluster)
    check_pattern(reader, "degraded", MIB)

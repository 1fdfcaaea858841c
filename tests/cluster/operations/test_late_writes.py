"""A former replica with writes that its group lacks, beside other commands."""

import nbd

from frontend_support import connect_nbd
from harness.machine import wait_until
from maintenance_support import (
    VOLUME_BYTES,
    get_config_path,
    list_replicas,
    start_targets,
    start_with_one_group,
    wait_for_problem,
    wait_for_target_state,
)
from operations_support import assert_refused
from recovery_support import BLOCK_SIZE, MIB, make_block, open_volume

LATE_OFFSETS = (0, MIB, 2 * MIB)


def count_late_blocks(cluster, target_id):
    return cluster.get_drive_path(target_id).read_bytes().count(b"late:")


def get_used_bytes(cluster, target_id):
    return cluster.get_target_status(target_id)["drives"][0]["used_bytes"]


def list_problem_causes(cluster):
    return [problem["cause"] for problem in cluster.get_status()["problems"]]


def start_with_late_writes(start_cluster):
    """Returns the cluster, and the only target that has the writes to LATE_OFFSETS."""
    cluster, (holder_id, mirror_id) = start_with_one_group(start_cluster)
    source_host = "127.4.0.2"
    server = cluster.serve("data", node="writer", source_host=source_host)
    handle = connect_nbd(server.get_uri())
    handle.pwrite(make_block("data", 1), BLOCK_SIZE)
    cluster.network.cut([source_host], [cluster.get_host(mirror_id)])
    buffers = [nbd.Buffer.from_bytearray(bytearray(make_block("late", offset))) for offset in LATE_OFFSETS]
    for buffer, offset_bytes in zip(buffers, LATE_OFFSETS):
        handle.aio_pwrite(buffer, offset_bytes)
    wait_until(lambda: count_late_blocks(cluster, holder_id) >= len(LATE_OFFSETS), "the writes")
    server.pause()
    # The blocks are in the file before their commit, which a later heartbeat follows.
    wait_until(lambda: get_used_bytes(cluster, holder_id) >= VOLUME_BYTES + 3 * BLOCK_SIZE, "the commit")
    server.kill()
    cluster.kill(holder_id)
    cluster.wait_until_removed(holder_id, "data")
    wait_until(lambda: len(list_replicas(cluster, "in_sync")) == 2, "the rebuild")
    # In the earlier epoch, the mirror would accept the retransmissions of the killed writer's socket.
    cluster.network.heal()
    cluster.wait_until_healthy()
    member_ids = cluster.get_replica_targets("data")
    cluster.kill(*member_ids)
    cluster.erase_commit_counters()
    start_targets(cluster, *member_ids)
    wait_until(lambda: cluster.run("cluster", "confirm-drives", check=False).returncode == 0, "the statement")
    cluster.wait_until_healthy()
    cluster.start(only=holder_id)
    wait_for_problem(cluster, cause="late_writes")
    cluster.run("node", "fence", "writer")
    return cluster, holder_id


def start_with_stopped_holder(start_cluster):
    cluster, holder_id = start_with_late_writes(start_cluster)
    cluster.kill(holder_id)
    wait_for_target_state(cluster, holder_id, "down")
    return cluster, holder_id


def test_restore_keeps_later_writes_and_discards_through_a_rename_a_resize_and_a_drain(start_cluster):
    cluster, holder_id = start_with_late_writes(start_cluster)
    with open_volume(cluster, "data") as handle:
        handle.trim(MIB, LATE_OFFSETS[1])
        handle.pwrite(make_block("new", 0), LATE_OFFSETS[2])
    cluster.run("volume", "rename", "data", "renamed")
    cluster.run("volume", "resize", "renamed", size="8M")
    cluster.run("cluster", "restart")
    cluster.run("target", "drain", holder_id)
    wait_for_problem(cluster, cause="late_writes")
    cluster.run("volume", "salvage", "renamed", restore_late_writes=True)
    with open_volume(cluster, "renamed") as handle:
        blocks = [handle.pread(BLOCK_SIZE, offset_bytes) for offset_bytes in LATE_OFFSETS]
    assert blocks == [make_block("late", 0), bytes(BLOCK_SIZE), make_block("new", 0)]
    cluster.verify_volume("renamed")


def test_status_lists_the_late_writes_of_a_stopped_target(start_cluster):
    cluster, _ = start_with_stopped_holder(start_cluster)
    assert "late_writes" in list_problem_causes(cluster)


def test_restore_is_refused_while_the_target_is_down(start_cluster):
    cluster, _ = start_with_stopped_holder(start_cluster)
    cluster.kill("manager-1")
    cluster.start(only="manager-1")
    cluster.wait_until_healthy()
    result = cluster.run("volume", "salvage", "data", restore_late_writes=True, check=False)
    assert result.returncode != 0, result.stdout


def erase_drive(cluster, target_id):
    path, config_path = cluster.get_drive_path(target_id), get_config_path(cluster, target_id)
    return cluster.run("drive", "erase", path, config=config_path, check=False)


def test_erase_command_keeps_the_only_copy_of_late_writes(start_cluster):
    cluster, holder_id = start_with_stopped_holder(start_cluster)
    assert_refused(erase_drive(cluster, holder_id), "late write")
    assert count_late_blocks(cluster, holder_id) >= len(LATE_OFFSETS)


def test_erase_command_keeps_late_writes_behind_unreadable_superblocks(start_cluster):
    cluster, holder_id = start_with_stopped_holder(start_cluster)
    with open(cluster.get_drive_path(holder_id), "r+b") as drive:
        drive.write(bytes(2 * BLOCK_SIZE))
    erase_drive(cluster, holder_id)
    assert count_late_blocks(cluster, holder_id) >= len(LATE_OFFSETS)


def test_removal_waits_for_the_decision_on_late_writes(start_cluster):
    cluster, holder_id = start_with_stopped_holder(start_cluster)
    result = cluster.run("target", "remove", holder_id, check=False)
    assert count_late_blocks(cluster, holder_id) >= len(LATE_OFFSETS)
    assert result.returncode != 0, result.stdout

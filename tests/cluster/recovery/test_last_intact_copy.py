"""Faults beside the only intact copy of a block."""

import pytest

from drive_support import find_offset, flip_bit, read_block
from frontend_support import connect_nbd
from half_write_support import write_to_one_mirror
from harness.machine import wait_until
from maintenance_support import list_replicas, start_targets, start_with_one_group
from recovery_support import (
    erase_metadata,
    make_block,
    open_volume,
    recover_with_all_targets,
    start_with_spare_target,
)

OLD_BLOCK, NEW_BLOCK = make_block("old", 0), make_block("new", 0)


def flip_block_bit(cluster, target_id, block):
    path = cluster.get_drive_path(target_id)
    flip_bit(path, find_offset(path, block[:16]) + 100)


def test_block_returns_after_a_transient_fault_in_its_last_copy(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["data"])
    with open_volume(cluster, "data") as handle:
        handle.pwrite(OLD_BLOCK, 0)
        cluster.pause("target-2")
        flip_block_bit(cluster, "target-1", OLD_BLOCK)
        cluster.kill("target-2")
        assert read_block(handle, 0) is None
        cluster.wait_until_healthy()
        flip_block_bit(cluster, "target-1", OLD_BLOCK)
        wait_until(lambda: read_block(handle, 0) == OLD_BLOCK, "the intact block", 20)
    wait_until(lambda: cluster.run("volume", "verify", "data", check=False).returncode == 0, "the repair")


def interrupt_overwrite(cluster, receiver_id, other_id):
    """Leaves OLD_BLOCK on one target and NEW_BLOCK on the other, and kills the node."""
    with open_volume(cluster, "data") as handle:
        handle.pwrite(OLD_BLOCK, 0)
    write_to_one_mirror(cluster, receiver_id, other_id, NEW_BLOCK).kill()


def kill_second_target(cluster):
    cluster.kill("target-2")
    cluster.wait_until_removed("target-2", "data")
    cluster.network.allow_new_connections()


def start_with_half_write(start_cluster, receiver_id, other_id):
    """Returns a cluster in which target-1 serves alone."""
    cluster = start_cluster(targets=2)
    cluster.create_volume("data")
    interrupt_overwrite(cluster, receiver_id, other_id)
    kill_second_target(cluster)
    return cluster


def read_after_rejoin(cluster):
    cluster.start()
    cluster.wait_until_healthy()
    server = cluster.serve("data", preempt=True)
    return read_block(connect_nbd(server.get_uri()), 0)


def test_damaged_half_write_leaves_the_block_of_the_mirror(start_cluster):
    cluster = start_with_half_write(start_cluster, "target-1", "target-2")
    flip_block_bit(cluster, "target-1", NEW_BLOCK)
    assert read_after_rejoin(cluster) == OLD_BLOCK


def test_damaged_half_write_leaves_the_block_of_a_mirror_that_was_replaced(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["data"])
    interrupt_overwrite(cluster, "target-1", "target-2")
    flip_block_bit(cluster, "target-1", NEW_BLOCK)
    kill_second_target(cluster)
    cluster.wait_until_healthy()
    handle = connect_nbd(cluster.serve("data", preempt=True).get_uri())
    assert read_block(handle, 0) is None
    cluster.start()
    wait_until(lambda: read_block(handle, 0) == OLD_BLOCK, "the block of the mirror")


def test_damaged_half_write_that_was_read_is_undone_only_by_an_operator(start_cluster):
    cluster = start_with_half_write(start_cluster, "target-1", "target-2")
    reader = connect_nbd(cluster.serve("data", mode="read-only").get_uri())
    assert read_block(reader, 0) == NEW_BLOCK
    flip_block_bit(cluster, "target-1", NEW_BLOCK)
    assert read_after_rejoin(cluster) is None
    cluster.run("cluster", "confirm-drives", accept_torn_blocks=True)
    # The first attachment has seen the undone write, and may refuse the group (C5).
    reader = connect_nbd(cluster.serve("data", mode="read-only").get_uri())
    wait_until(lambda: read_block(reader, 0) == OLD_BLOCK, "the block of the mirror")


def test_damaged_half_write_leaves_the_block_of_the_mirror_after_a_metadata_recovery(start_cluster):
    cluster = start_with_half_write(start_cluster, "target-1", "target-2")
    reader = connect_nbd(cluster.serve("data", mode="read-only").get_uri())
    assert read_block(reader, 1) == make_block("token", 1)
    flip_block_bit(cluster, "target-1", NEW_BLOCK)
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.start()
    recover_with_all_targets(cluster)

    def accept_and_read():
        cluster.run("cluster", "confirm-drives", accept_torn_blocks=True, check=False)
        return read_block(connect_nbd(cluster.serve("data", mode="read-only").get_uri()), 0)

    cluster.wait_until_healthy()
    wait_until(lambda: accept_and_read() == OLD_BLOCK, "the block of the mirror")


def test_half_write_over_the_last_intact_copy_leaves_a_readable_block(start_cluster):
    cluster = start_with_half_write(start_cluster, "target-2", "target-1")
    flip_block_bit(cluster, "target-1", OLD_BLOCK)
    assert read_after_rejoin(cluster) in (OLD_BLOCK, NEW_BLOCK)


@pytest.mark.parametrize("is_in_map_page", [False, True], ids=["log", "map_page"])
def test_fenced_write_over_the_last_intact_copy_leaves_the_old_block(start_cluster, is_in_map_page):
    cluster = start_cluster(targets=2)
    with open_volume(cluster, cluster.create_volume("data")) as handle:
        handle.pwrite(OLD_BLOCK, 0)
    if is_in_map_page:
        cluster.run("cluster", "stop")
        cluster.start()
        cluster.wait_until_healthy()
    server = write_to_one_mirror(cluster, "target-2", "target-1", NEW_BLOCK)
    cluster.kill("target-2")
    assert server.terminate() == 0
    cluster.network.allow_new_connections()
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, 0) == OLD_BLOCK
    flip_block_bit(cluster, "target-1", OLD_BLOCK)
    assert read_after_rejoin(cluster) == OLD_BLOCK


def get_group(cluster):
    return cluster.show_volume("data")["groups"][0]


def start_drain_with_damage(cluster, drained_id, corrupt_id, expected_block):
    """Corrupts both copies of the block. Returns its offset on the draining drive after the move's end."""
    path = cluster.get_drive_path(drained_id)
    offset_bytes = find_offset(path, expected_block)
    flip_bit(path, offset_bytes)
    mirror_path = cluster.get_drive_path(corrupt_id)
    flip_bit(mirror_path, find_offset(mirror_path, expected_block))
    first_epoch = get_group(cluster)["epoch"]
    cluster.run("target", "drain", drained_id, no_wait=True)

    def has_move_ended():
        group = get_group(cluster)
        return group["epoch"] > first_epoch and len(group["replicas"]) == 2

    wait_until(has_move_ended, "the end of the move")
    return offset_bytes


def test_block_returns_after_a_transient_fault_during_a_drain(start_cluster):
    cluster, (drained_id, corrupt_id) = start_with_one_group(start_cluster, targets=3)
    expected_block = make_block("data", 100)
    offset_bytes = start_drain_with_damage(cluster, drained_id, corrupt_id, expected_block)
    flip_bit(cluster.get_drive_path(drained_id), offset_bytes)
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, 101) == make_block("data", 101)
        wait_until(lambda: read_block(handle, 100) == expected_block, "the intact block", 20)
    wait_until(lambda: cluster.run("target", "drain", drained_id, check=False).returncode == 0, "the drain")
    cluster.verify_volume("data")


@pytest.mark.parametrize("is_mirror", [False, True], ids=["draining_drive", "mirror"])
def test_block_returns_after_a_transient_fault_and_a_mirror_restart_during_a_drain(start_cluster, is_mirror):
    cluster, (drained_id, corrupt_id) = start_with_one_group(start_cluster, targets=3)
    expected_block = make_block("data", 100)
    path = cluster.get_drive_path(corrupt_id if is_mirror else drained_id)
    offset_bytes = find_offset(path, expected_block)
    start_drain_with_damage(cluster, drained_id, corrupt_id, expected_block)
    cluster.kill(corrupt_id)
    cluster.wait_until_removed(corrupt_id, "data")
    wait_until(lambda: len(list_replicas(cluster, "in_sync")) == 2, "the replacement")
    start_targets(cluster, corrupt_id)
    wait_until(
        lambda: any(replica["target"] == corrupt_id for replica in list_replicas(cluster, "in_sync")),
        "the rejoin",
    )
    wait_until(lambda: len(get_group(cluster)["replicas"]) == 2, "the removal of the surplus replica")
    flip_bit(path, offset_bytes)
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, 101) == make_block("data", 101)
        wait_until(lambda: read_block(handle, 100) == expected_block, "the intact block", 20)

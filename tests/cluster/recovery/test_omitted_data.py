"""Operator commands while full replicas have stored some blocks without their data (E4)."""

import time

import nbd

from drive_support import read_block
from harness.machine import wait_until
from harness.media import erase_cluster
from maintenance_support import list_replicas
from map_damage_support import damage_map_page, find_damage
from operations_support import assert_refused, get_problems
from recovery_support import BLOCK_SIZE, MIB, make_block, make_blocks, open_volume

CHECKED_BLOCK_COUNT = 4096
MAX_SET_UP_COUNT = 8
OPTIONS = {"groups_per_volume": 1, "drive_size": "32M", "overcommit": 100}


def fill_drives(cluster, first_block):
    """Retries for 2 s, because a checkpoint frees further space."""
    with open_volume(cluster, "data") as handle:
        deadline = None
        while deadline is None or time.monotonic() < deadline:
            try:
                handle.pwrite(make_blocks("data", first_block, 8), first_block * BLOCK_SIZE)
                first_block += 8
            except nbd.Error:
                deadline = deadline or time.monotonic() + 2


def try_omit_data(cluster, damaged_leaves_by_target):
    """Returns False if the repairs took the space that the merge had freed before the writer could."""
    cluster.create_volume("data", 64 * MIB, copies=len(damaged_leaves_by_target))
    fill_drives(cluster, 0)
    cluster.kill("manager-1", *damaged_leaves_by_target)
    for target_id, leaf_indexes in damaged_leaves_by_target.items():
        for leaf_index in leaf_indexes:
            damage_map_page(cluster, target_id, leaf_index)
    cluster.erase_commit_counters()
    cluster.start()
    find_damage(cluster)

    def confirm_drives():
        cluster.run("cluster", "confirm-drives", check=False)
        return "rebuild_without_space" in get_problems(cluster)

    wait_until(confirm_drives, "the report of the omitted data")
    fill_drives(cluster, 10000)
    return "rebuild_without_space" in get_problems(cluster)


def start_with_omitted_data(start_cluster, damaged_leaves_by_target):
    """Each target has a replica of the only group, and loses power."""
    target_count = len(damaged_leaves_by_target)
    cluster = start_cluster(targets=target_count, **OPTIONS)
    for _ in range(MAX_SET_UP_COUNT):
        if try_omit_data(cluster, damaged_leaves_by_target):
            break
        # No status may hide a missing copy.
        cluster.run("volume", "verify", "data")
        erase_cluster(cluster)
        cluster.start()
    assert "rebuild_without_space" in get_problems(cluster)
    assert len(list_replicas(cluster, "in_sync")) == target_count
    return cluster


def count_unreadable_blocks(handle):
    return sum(read_block(handle, block) != make_block("data", block) for block in range(CHECKED_BLOCK_COUNT))


def test_lower_copy_count_keeps_the_only_intact_copy(start_cluster):
    first, second, third = range(2, 10), range(12, 20), range(22, 30)
    cluster = start_with_omitted_data(
        start_cluster,
        {"target-1": [*first, *second], "target-2": [*second, *third], "target-3": [*third, *first]},
    )
    with open_volume(cluster, "data") as handle:
        assert count_unreadable_blocks(handle) == 0
        # A refusal or a deferral is correct too.
        cluster.run("volume", "update", "data", copies=2, check=False)
        time.sleep(3)
        unreadable_count = count_unreadable_blocks(handle)
    assert unreadable_count == 0


def test_move_to_a_new_target_ends(start_cluster):
    cluster = start_with_omitted_data(start_cluster, {"target-1": range(2, 14), "target-2": range(22, 34)})
    cluster.start(targets=3, **{**OPTIONS, "drive_size": "256M"})
    wait_until(lambda: len(cluster.get_status()["targets"]) == 3, "target-3")
    cluster.run("cluster", "rebalance", no_wait=True)
    wait_until(lambda: "target-3" in cluster.get_replica_targets("data"), "the start of the move")

    def has_moved():
        return "target-3" in [replica["target"] for replica in list_replicas(cluster, "in_sync")]

    deadline = time.monotonic() + 15
    while not has_moved() and time.monotonic() < deadline:
        time.sleep(0.2)
    assert has_moved()
    with open_volume(cluster, "data") as handle:
        assert count_unreadable_blocks(handle) == 0


def test_holder_of_omitted_data_keeps_it_available_after_a_restart(start_cluster):
    cluster = start_with_omitted_data(start_cluster, {"target-1": range(2, 14), "target-2": range(22, 34)})
    cluster.kill("target-1")
    wait_until(lambda: "lost_blocks" in get_problems(cluster), "the report of the unreadable blocks")
    cluster.start()
    wait_until(lambda: list_replicas(cluster, "syncing"), "the rejoin")
    wait_until(lambda: "lost_blocks" not in get_problems(cluster), "the end of that report", 30)
    assert_refused(cluster.run("target", "stop", "target-1", check=False), "the only copy of some blocks")

    cluster.start(targets=4, **{**OPTIONS, "drive_size": "256M"})
    wait_until(lambda: len(cluster.get_status()["targets"]) == 4, "the new targets")
    cluster.run("cluster", "rebalance", no_wait=True)
    cluster.wait_until_healthy(timeout_seconds=30)
    with open_volume(cluster, "data") as handle:
        assert count_unreadable_blocks(handle) == 0

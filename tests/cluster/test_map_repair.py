"""A damaged map page of the only complete replica destroys no block that another drive can prove."""

import pytest

from drive_support import flip_bit, get_map_page_offset, read_block
from maintenance_support import (
    VOLUME_BYTES,
    start_targets,
    start_with_one_group,
    wait_for_problem,
)
from operations_support import assert_refused
from recovery_support import BLOCK_SIZE, check_volume, make_block, open_volume

LAST_BLOCK = VOLUME_BYTES // BLOCK_SIZE - 1


def start_with_stored_maps(start_cluster, **options):
    """A seal moves all metadata from the log to map pages, few of which the cache holds."""
    cluster, target_ids = start_with_one_group(start_cluster, cache_size="16K", **options)
    cluster.run("cluster", "stop")
    cluster.start()
    cluster.wait_until_healthy()
    return cluster, target_ids


def damage_map_page(cluster, target_id, leaf_index):
    path = cluster.get_drive_path(target_id)
    flip_bit(path, get_map_page_offset(path, leaf_index) + 24)


def find_damage(cluster):
    """Reads every page, without waiting for the group to serve again."""
    cluster.spawn("verify", [cluster.binary_path, "volume", "verify", "data"])


def check_that_only_the_page_is_lost(cluster):
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, 0) is None
        assert read_block(handle, LAST_BLOCK) == make_block("data", LAST_BLOCK)


@pytest.mark.parametrize("leaf_index", [5, 0], ids=["different_pages", "same_page"])
def test_rejoining_mirror_restores_the_page_of_its_source(start_cluster, leaf_index):
    cluster, (first_id, second_id) = start_with_stored_maps(start_cluster, targets=2)
    cluster.run("target", "stop", first_id)
    damage_map_page(cluster, first_id, 0)
    damage_map_page(cluster, second_id, leaf_index)
    start_targets(cluster, first_id)
    cluster.wait_until_healthy()
    if leaf_index == 0:
        check_that_only_the_page_is_lost(cluster)
    else:
        check_volume(cluster, "data", VOLUME_BYTES)
        cluster.verify_volume("data")


@pytest.mark.parametrize("targets, is_lost", [(2, False), (5, False), (5, True)])
def test_last_copy_waits_for_the_stopped_mirror(start_cluster, targets, is_lost):
    cluster, (stopped_id, damaged_id) = start_with_stored_maps(start_cluster, targets=targets)
    cluster.run("target", "stop", stopped_id)
    damage_map_page(cluster, damaged_id, 0)
    find_damage(cluster)
    assert wait_for_problem(cluster, wait_cause="no_current_copy")["targets"] == [stopped_id]
    assert_refused(cluster.run("volume", "salvage", "data", check=False), stopped_id)
    if is_lost:
        cluster.run("volume", "salvage", "data", assume_lost=stopped_id)
        check_that_only_the_page_is_lost(cluster)
    else:
        start_targets(cluster, stopped_id)
        cluster.wait_until_healthy()
        check_volume(cluster, "data", VOLUME_BYTES)

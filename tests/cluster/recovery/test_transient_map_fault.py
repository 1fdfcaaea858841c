"""A map page of the last copy is corrupt for a while."""

import contextlib

import pytest

from drive_support import find_offset, flip_bit, get_map_page_offset, read_block
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from maintenance_support import start_targets, terminate_targets, wait_for_problem
from map_damage_support import (
    LAST_BLOCK,
    VOLUME_BYTES,
    damage_map_page,
    find_damage,
    start_with_stored_maps,
    write_until_checkpoint,
)
from metadata_support import restore_drive_image, save_drive_image
from operations_support import get_problems
from recovery_support import BLOCK_SIZE, MIB, check_volume, fill_volume, make_block, open_volume


def test_salvage_keeps_the_blocks_of_a_page_whose_fault_has_ended(start_cluster):
    cluster, (stopped_id, damaged_id) = start_with_stored_maps(start_cluster, targets=5)
    cluster.run("target", "stop", stopped_id)
    path = cluster.get_drive_path(damaged_id)
    flip_bit(path, offset_bytes := get_map_page_offset(path) + 24)
    find_damage(cluster)
    wait_for_problem(cluster, wait_cause="no_current_copy")
    flip_bit(path, offset_bytes)
    cluster.run("volume", "salvage", "data", assume_lost=stopped_id)
    check_volume(cluster, "data", VOLUME_BYTES)


def lose_first_page(cluster, target_ids):
    """Returns the offset of the flipped bit for each drive path."""
    offsets = {path: get_map_page_offset(path) + 24 for path in map(cluster.get_drive_path, target_ids)}
    for path, offset_bytes in offsets.items():
        flip_bit(path, offset_bytes)
    find_damage(cluster)
    wait_for_problem(cluster, cause="lost_blocks")
    return offsets


def wait_for_first_block(cluster):
    with open_volume(cluster, "data") as handle:
        wait_until(lambda: read_block(handle, 0) is not None, "the restored block", 30)
        assert read_block(handle, 0) == make_block("data", 0)
    wait_until(lambda: "lost_blocks" not in get_problems(cluster), "the other blocks")


@pytest.mark.parametrize("drive_index", [0, 1])
def test_only_copy_keeps_the_blocks_of_a_page_whose_fault_has_ended(start_cluster, drive_index):
    cluster, target_ids = start_with_stored_maps(start_cluster, targets=2)
    offsets = lose_first_page(cluster, target_ids)
    flip_bit(*list(offsets.items())[drive_index])
    wait_for_first_block(cluster)
    check_volume(cluster, "data", VOLUME_BYTES)
    cluster.verify_volume("data")


def test_page_restores_only_the_blocks_that_are_still_lost_after_a_restart(start_cluster):
    cluster, target_ids = start_with_stored_maps(start_cluster, targets=2)
    offsets = lose_first_page(cluster, target_ids)
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_block("new", 1), BLOCK_SIZE)
    cluster.run("cluster", "stop")
    for path, offset_bytes in offsets.items():
        flip_bit(path, offset_bytes)
    cluster.start()
    wait_for_first_block(cluster)
    with open_volume(cluster, "data") as handle:
        assert [read_block(handle, 1), read_block(handle, 2)] == [make_block("new", 1), make_block("data", 2)]


def test_page_restores_its_blocks_beside_an_attached_writer(start_cluster):
    cluster, target_ids = start_with_stored_maps(start_cluster, targets=2)
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_block("data", LAST_BLOCK), LAST_BLOCK * BLOCK_SIZE)
        for path, offset_bytes in lose_first_page(cluster, target_ids).items():
            flip_bit(path, offset_bytes)
        assert wait_until(lambda: read_block(handle, 0), "the restored block", 3) == make_block("data", 0)


def list_page_offsets(cluster, target_ids, page_count):
    paths = map(cluster.get_drive_path, target_ids)
    return [(path, get_map_page_offset(path, index) + 24) for path in paths for index in range(page_count)]


def flip_bits(offsets):
    for path, offset_bytes in offsets:
        flip_bit(path, offset_bytes)


def test_pages_of_a_drive_from_an_image_restore_no_block(start_cluster):
    cluster, (restored_id, mirror_id) = start_with_stored_maps(start_cluster, targets=2)
    handle = connect_nbd((server := cluster.serve("data")).get_uri())
    cluster.kill("manager-1")
    save_drive_image(cluster, restored_id)
    blocks = range(0, MIB // BLOCK_SIZE, 50)
    for block in blocks:
        handle.pwrite(make_block("new", block), block * BLOCK_SIZE)
    for _ in range(2):
        write_until_checkpoint(handle, cluster.get_drive_path(mirror_id))
    server.kill()
    cluster.kill(restored_id, mirror_id)
    restore_drive_image(cluster, restored_id)
    cluster.erase_commit_counters()
    flip_bits(offsets := list_page_offsets(cluster, (restored_id, mirror_id), 4))
    cluster.start()
    wait_for_problem(cluster, wait_cause="unproven_replica")
    cluster.run("cluster", "confirm-drives")
    wait_for_problem(cluster, cause="lost_blocks")
    assert cluster.serve("data", preempt=True).terminate() == 0
    cluster.run("cluster", "stop")
    flip_bits(offsets)
    # Each activation reads the kept pages.
    cluster.start()
    cluster.wait_until_healthy()
    with open_volume(cluster, "data") as handle:
        assert [read_block(handle, block) for block in blocks] == [None] * len(blocks)
    # Both drives have kept their pages, so an operator gets the newer content.
    cluster.run("volume", "salvage", "data", accept_unproven_blocks=True, yes=True)
    with open_volume(cluster, "data") as handle:
        for block in blocks:
            assert read_block(handle, block) == make_block("new", block)


def lose_pages_with_different_ranges(start_cluster, is_merged, has_successor=False):
    """Returns the cluster, and the offsets of the flipped bits for each target."""
    cluster = start_cluster(targets=2, groups_per_volume=1, cache_size="16K")
    fill_volume(cluster, cluster.create_volume("data", "16M"), 15 * MIB, MIB)
    cluster.run("cluster", "stop")
    cluster.start(targets=3)
    fill_volume(cluster, "data", MIB)
    cluster.run("target", "drain", "target-1")
    cluster.run("cluster", "stop")
    offsets = {name: list_page_offsets(cluster, [name], 24) for name in ("target-2", "target-3")}
    if not is_merged:
        cluster.start()
        cluster.wait_until_healthy()
        if has_successor:
            cluster.run("target", "stop", "target-3")
        else:
            cluster.run("target", "stop", "target-1")
            terminate_targets(cluster, "target-3")  # `target stop` would not leave only one target.
    flip_bits(offsets["target-2"] + offsets["target-3"])
    if is_merged:
        cluster.start()
    else:
        start_targets(cluster, "target-3")
    wait_for_problem(cluster, cause="lost_blocks")
    cluster.wait_until_healthy()
    cluster.start()
    # The pages and their proofs must survive a checkpoint and a restart.
    cluster.run("cluster", "stop")
    cluster.start()
    wait_for_problem(cluster, cause="lost_blocks")
    return cluster, offsets


@known_issue("a page that has missed an epoch restores nothing, although a successor saw no write")
def test_page_is_proven_together_with_the_history_of_a_successor(start_cluster):
    cluster, offsets = lose_pages_with_different_ranges(start_cluster, is_merged=False, has_successor=True)
    flip_bits(offsets["target-3"])
    with contextlib.suppress(AssertionError):
        wait_until(lambda: "lost_blocks" not in get_problems(cluster), "the restored blocks", 4)
    problems = get_problems(cluster)
    assert "groups_unavailable" not in problems
    with expect_defect():
        assert "lost_blocks" not in problems


@pytest.mark.parametrize("is_merged", [True, False], ids=["merge", "map_repair"])
@pytest.mark.parametrize("recovered_id", ["target-2", "target-3"])
def test_one_mirror_restores_the_blocks_of_pages_with_different_ranges(
    start_cluster, recovered_id, is_merged
):
    cluster, offsets = lose_pages_with_different_ranges(start_cluster, is_merged)
    flip_bits(offsets[recovered_id])
    wait_until(lambda: "lost_blocks" not in get_problems(cluster), "the restored blocks")
    check_volume(cluster, "data", 16 * MIB)
    cluster.verify_volume("data")


def test_salvage_keeps_a_block_whose_fault_has_ended(start_cluster):
    cluster, (stopped_id, damaged_id) = start_with_stored_maps(start_cluster, targets=2)
    cluster.run("target", "stop", stopped_id)
    path, expected_block = cluster.get_drive_path(damaged_id), make_block("data", LAST_BLOCK)
    flip_bit(path, offset_bytes := find_offset(path, expected_block))
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, LAST_BLOCK) is None
    damage_map_page(cluster, damaged_id, 0)
    find_damage(cluster)
    wait_for_problem(cluster, wait_cause="no_current_copy")
    flip_bit(path, offset_bytes)
    cluster.run("volume", "salvage", "data", assume_lost=stopped_id)
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, LAST_BLOCK - 1) == make_block("data", LAST_BLOCK - 1)
        assert read_block(handle, LAST_BLOCK) == expected_block

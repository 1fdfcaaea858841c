"""A damaged map page of the only complete replica destroys no block that another drive can prove."""

import pytest

from drive_support import flip_bit, get_map_page_offset, read_block
from frontend_support import connect_nbd, run_program
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from maintenance_support import (
    VOLUME_BYTES,
    block_copies,
    get_config_path,
    list_replicas,
    prepare_stop,
    start_targets,
    wait_for_problem,
)
from map_damage_support import (
    LAST_BLOCK,
    damage_map_page,
    find_damage,
    start_with_stored_maps,
    write_until_checkpoint,
)
from metadata_support import restore_drive_image, save_drive_image, start_processes
from operations_support import assert_refused, edit_config, get_problems
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_volume,
    fill_volume,
    make_block,
    open_volume,
    write_pattern,
)
from upgrade_support import restart_processes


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


def lose_page_on_both_mirrors(start_cluster, is_merged):
    cluster, (stopped_id, *damaged_ids) = start_with_stored_maps(start_cluster, targets=3, copies=3)
    cluster.run("target", "stop", stopped_id)
    if is_merged:
        cluster.kill("manager-1", *damaged_ids)
    for target_id in damaged_ids:
        damage_map_page(cluster, target_id, 0)
    if is_merged:
        start_processes(cluster, *damaged_ids, "manager-1")
    else:
        find_damage(cluster)

    def is_damage_reported():
        return any(
            cause == "lost_blocks" or problem.get("wait_cause") == "no_current_copy"
            for cause, problem in get_problems(cluster).items()
        )

    wait_until(is_damage_reported, "the report of the damage")
    start_targets(cluster, stopped_id)
    cluster.wait_until_healthy()
    return cluster


def test_stopped_replica_restores_the_page_that_both_mirrors_have_lost(start_cluster):
    check_volume(lose_page_on_both_mirrors(start_cluster, is_merged=False), "data", VOLUME_BYTES)


def test_stopped_replica_restores_the_page_that_merging_mirrors_have_lost(start_cluster):
    check_volume(lose_page_on_both_mirrors(start_cluster, is_merged=True), "data", VOLUME_BYTES)


def test_stopped_replica_does_not_restore_a_page_that_has_changed(start_cluster):
    cluster, (stopped_id, *damaged_ids) = start_with_stored_maps(start_cluster, targets=3, copies=3)
    cluster.run("target", "stop", stopped_id)
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_block("new", 0), 0)
        for path in map(cluster.get_drive_path, damaged_ids):
            # The second checkpoint began after the write.
            for _ in range(2):
                write_until_checkpoint(handle, path)
    cluster.kill("manager-1", *damaged_ids)
    for target_id in damaged_ids:
        damage_map_page(cluster, target_id, 0)
    cluster.start()
    cluster.wait_until_healthy()
    check_that_only_the_page_is_lost(cluster)


def test_digest_of_a_restored_page_proves_nothing(start_cluster):
    cluster, (stopped_id, restored_id, mirror_id) = start_with_stored_maps(start_cluster, targets=3, copies=3)
    cluster.run("target", "stop", stopped_id)
    handle = connect_nbd((server := cluster.serve("data")).get_uri())
    cluster.kill("manager-1")
    save_drive_image(cluster, restored_id)
    handle.pwrite(make_block("new", 0), 0)
    for _ in range(2):
        write_until_checkpoint(handle, cluster.get_drive_path(mirror_id))
    server.kill()
    cluster.kill(restored_id, mirror_id)
    restore_drive_image(cluster, restored_id)
    cluster.erase_commit_counters()
    for target_id in (restored_id, mirror_id):
        damage_map_page(cluster, target_id, 0)
    cluster.start()
    wait_for_problem(cluster, wait_cause="unproven_replica")
    cluster.run("cluster", "confirm-drives")
    cluster.wait_until_healthy()
    assert read_block(connect_nbd(cluster.serve("data", mode="read-only").get_uri()), 0) is None


@needs_previous_release
def test_repair_waits_for_the_upgrade_of_targets_of_an_earlier_release(start_cluster, stopped_cluster):
    stopped_cluster.binary_path = PREVIOUS_TWINBLOCK
    cluster, (first_id, second_id) = start_with_stored_maps(start_cluster, targets=2)
    cluster.kill("manager-1")
    cluster.binary_path = TWINBLOCK
    cluster.start(only="manager-1")
    cluster.wait_until_healthy()
    cluster.run("target", "stop", first_id)
    damage_map_page(cluster, first_id, 0)
    damage_map_page(cluster, second_id, 0)
    cluster.binary_path = PREVIOUS_TWINBLOCK
    start_targets(cluster, first_id)
    cluster.binary_path = TWINBLOCK
    problem = wait_for_problem(cluster, wait_cause="outdated_target", targets=["target-1", "target-2"])
    assert problem["action"] == "upgrade and restart target-1, target-2"
    for target_id in (first_id, second_id):
        restart_processes(cluster, TWINBLOCK, target_id)
    cluster.wait_until_healthy()
    check_that_only_the_page_is_lost(cluster)


def test_rejoining_mirror_restores_the_pages_of_many_successive_repairs(start_cluster):
    cluster = start_cluster(targets=2, groups_per_volume=1, cache_size="16K")
    fill_volume(cluster, cluster.create_volume("data", "96M"), 32 * MIB)
    cluster.run("cluster", "stop")
    for target_id in ("target-1", "target-2"):
        edit_config(get_config_path(cluster, target_id), max_recovery_mib_per_second=1)
    cluster.start(targets=3)
    cluster.wait_until_healthy()
    cluster.run("target", "stop", "target-2")
    path, blocks_per_page = cluster.get_drive_path("target-1"), 113
    with open_volume(cluster, "data") as handle:
        write_pattern(handle, "data", 64 * MIB, 32 * MIB)
        start_targets(cluster, "target-2")
        wait_until(
            lambda: "target-2" in [replica["target"] for replica in list_replicas(cluster, "syncing")],
            "the rejoin",
        )
        page_offsets = {index: get_map_page_offset(path, index) for index in range(0, 60, 2)}
        for leaf_index, offset_bytes in page_offsets.items():
            flip_bit(path, offset_bytes + 24)
            block_index = leaf_index * blocks_per_page
            assert read_block(handle, block_index) == make_block("data", block_index)


def start_blocked_repair(cluster, stopped_id, damaged_id):
    prepare_stop(cluster, stopped_id)
    block_copies(cluster, stopped_id)
    damage_map_page(cluster, damaged_id, 5)
    find_damage(cluster)

    def is_source_reply_blocked():
        sockets = run_program("ss", "-Htn", "src", cluster.get_host(stopped_id), "dst", "127.3.0.0/16")
        return any(int(line.split()[2]) > BLOCK_SIZE for line in sockets.splitlines())

    wait_until(lambda: cluster.show_volume("data")["groups"][0]["phase"] == "salvaging", "the repair")
    wait_until(is_source_reply_blocked, "the repair to have read its own map")


def test_page_that_is_damaged_during_a_repair_gets_another_repair(start_cluster):
    cluster, (stopped_id, damaged_id) = start_with_stored_maps(start_cluster, targets=2)
    start_blocked_repair(cluster, stopped_id, damaged_id)
    damage_map_page(cluster, damaged_id, 0)
    cluster.network.heal()
    cluster.run("target", "resume", stopped_id)
    cluster.wait_until_healthy()
    check_volume(cluster, "data", VOLUME_BYTES)


def test_interrupted_repair_does_not_continue_on_a_rolled_back_drive(start_cluster):
    cluster, (stopped_id, damaged_id) = start_with_stored_maps(start_cluster, targets=2)
    save_drive_image(cluster, damaged_id)
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_block("new", LAST_BLOCK), LAST_BLOCK * BLOCK_SIZE)
    start_blocked_repair(cluster, stopped_id, damaged_id)
    cluster.kill(damaged_id)
    restore_drive_image(cluster, damaged_id)
    cluster.network.heal()
    start_targets(cluster, damaged_id)
    cluster.run("target", "resume", stopped_id)
    # The image has no damaged page, so the repair would complete at once and serve the old block.
    wait_for_problem(cluster, wait_cause="no_current_copy")
    cluster.run("volume", "salvage", "data")
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, LAST_BLOCK) == make_block("new", LAST_BLOCK)

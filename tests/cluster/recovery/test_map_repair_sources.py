"""The syncing replicas that can prove the blocks of a damaged map page on the last complete copy (R10)."""

from drive_support import read_block
from harness.machine import wait_until
from maintenance_support import block_copies, list_replicas, start_targets
from map_damage_support import damage_map_page, find_damage, start_with_stored_maps, write_until_checkpoint
from recovery_support import make_block, open_volume


def overwrite_first_block(cluster, target_id):
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_block("new", 0), 0)
        # The second checkpoint began after the write.
        for _ in range(2):
            write_until_checkpoint(handle, cluster.get_drive_path(target_id))


def report_damaged_page(cluster, target_id):
    damage_map_page(cluster, target_id, 0)
    find_damage(cluster)
    wait_until(lambda: "has damaged metadata" in cluster.read_log(target_id), "the damage report")


def check_first_block(cluster):
    cluster.wait_until_healthy()
    with open_volume(cluster, "data") as handle:
        block = read_block(handle, 0)
    assert block == make_block("new", 0)


def test_map_repair_uses_a_replacement_that_has_rebooted(start_cluster):
    cluster, (stopped_id, damaged_id) = start_with_stored_maps(start_cluster)
    cluster.run("target", "stop", stopped_id)
    overwrite_first_block(cluster, damaged_id)
    replacement_id = list_replicas(cluster, "syncing")[0]["target"]
    block_copies(cluster, damaged_id)
    cluster.kill(replacement_id)
    cluster.erase_commit_counters()
    cluster.wait_until_removed(replacement_id, "data")
    report_damaged_page(cluster, damaged_id)
    cluster.network.heal()
    start_targets(cluster, replacement_id, stopped_id)
    cluster.run("cluster", "confirm-drives")
    check_first_block(cluster)


def test_map_repair_uses_the_replacement_of_a_removed_target(start_cluster):
    cluster, (lost_id, damaged_id) = start_with_stored_maps(start_cluster)
    block_copies(cluster, damaged_id)
    cluster.kill(lost_id)
    cluster.wait_until_removed(lost_id, "data")
    cluster.run("target", "remove", lost_id, assume_lost=True)
    overwrite_first_block(cluster, damaged_id)
    assert len(list_replicas(cluster, "in_sync")) == 1
    report_damaged_page(cluster, damaged_id)
    cluster.network.heal()
    check_first_block(cluster)

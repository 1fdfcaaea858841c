"""A map page is damaged on both replicas, and their drives are full (R10)."""

import nbd
import pytest

from drive_support import read_block
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from maintenance_support import VOLUME_BYTES, start_targets
from map_damage_support import LAST_BLOCK, damage_map_page, find_damage
from operations_support import edit_config
from recovery_support import BLOCK_SIZE, MIB, fill_volume, make_block, open_volume

DRIVE_BYTES = 32 * MIB


def start_with_full_mirrors(start_cluster, **target_settings):
    """Fills target-1 and target-2, stores their maps, and adds an empty target-3."""
    options = {"groups_per_volume": 1, "drive_size": DRIVE_BYTES, "overcommit": 100, "cache_size": "16K"}
    cluster = start_cluster(targets=2, **options)
    fill_volume(cluster, cluster.create_volume("data", VOLUME_BYTES), VOLUME_BYTES)
    with open_volume(cluster, cluster.create_volume("filler")) as handle, pytest.raises(nbd.Error):
        for offset_bytes in range(0, DRIVE_BYTES, 8 * BLOCK_SIZE):
            handle.pwrite(make_block("filler", 0) * 8, offset_bytes)
    cluster.run("cluster", "stop")
    for target_id in ("target-1", "target-2"):
        edit_config(cluster.directory / target_id / "config.toml", **target_settings)
    cluster.start(targets=3, **options)
    cluster.wait_until_healthy()
    return cluster


def test_other_pages_are_readable_after_an_interrupted_map_repair(start_cluster):
    cluster = start_with_full_mirrors(start_cluster)
    cluster.run("target", "stop", "target-1")
    for target_id in ("target-1", "target-2"):
        damage_map_page(cluster, target_id, 2)
    find_damage(cluster)
    wait_until(lambda: "has damaged metadata" in cluster.read_log("target-2"), "the damage report")
    cluster.network.cut([cluster.get_host("target-1")], [cluster.get_host("target-2")])
    start_targets(cluster, "target-1")
    wait_until(lambda: cluster.show_volume("data")["groups"][0]["phase"] == "salvaging", "the map repair")
    cluster.kill("target-1")
    cluster.network.heal()
    start_targets(cluster, "target-1")
    handle = connect_nbd(cluster.serve("data", mode="read-only").get_uri())
    assert read_block(handle, LAST_BLOCK) == make_block("data", LAST_BLOCK)


@known_issue("a map repair that moves to a drive with space may not mark the blocks without a source")
def test_other_pages_are_readable_if_the_restored_blocks_do_not_fit(start_cluster):
    # Otherwise the filler can move to target-3 before the repair, which is not throttled.
    cluster = start_with_full_mirrors(start_cluster, max_recovery_mib_per_second=1)
    cluster.run("target", "stop", "target-1")
    damage_map_page(cluster, "target-1", 6)
    for leaf_index in range(7):
        damage_map_page(cluster, "target-2", leaf_index)
    find_damage(cluster)
    wait_until(lambda: "has damaged metadata" in cluster.read_log("target-2"), "the damage report")
    start_targets(cluster, "target-1")
    handle = connect_nbd(cluster.serve("data", mode="read-only").get_uri())
    content = read_block(handle, LAST_BLOCK)
    if content is None:
        assert any(
            "no source proves" in cluster.read_log(name) for name in cluster.list_process_ids("target")
        )
    else:
        assert content == make_block("data", LAST_BLOCK)
    with expect_defect():
        assert content is not None

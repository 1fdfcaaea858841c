"""A drain whose own copy finds a block that is damaged on every replica."""

from drive_support import find_offset, flip_bit
from harness.machine import wait_until
from maintenance_support import VOLUME_BYTES, start_with_one_group
from operations_support import assert_refused, get_problems
from recovery_support import check_volume, make_block


def test_drain_that_finds_a_damaged_last_copy_fails_and_ends_after_the_repair(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster)
    paths = [cluster.get_drive_path(target_id) for target_id in target_ids]
    offsets = {path: find_offset(path, make_block("data", 100)) for path in paths}
    for path, offset in offsets.items():
        flip_bit(path, offset)

    result = cluster.run("target", "drain", target_ids[0], timeout=30, check=False)
    assert_refused(result, "may be readable again only on drive")
    assert "drain_blocked" in get_problems(cluster)

    flip_bit(paths[0], offsets[paths[0]])
    wait_until(lambda: cluster.run("volume", "verify", "data", check=False).returncode == 0, "the repair")
    wait_until(lambda: not {"lost_blocks", "drain_blocked"} & set(get_problems(cluster)), "the drain")
    cluster.run("target", "drain", target_ids[0])
    check_volume(cluster, "data", VOLUME_BYTES)

"""`volume verify` tells a missing or unfinished copy from identical copies, and from differing ones."""

import json

from operations_support import assert_refused
from recovery_support import fill_volume, hold_copy_after, start_with_spare_target, wait_for_held_copy

MIB = 1 << 20


def assert_incomplete(cluster):
    result = cluster.run("volume", "verify", "data", "--json", check=False)
    assert_refused(result, "a copy is missing or incomplete")
    report = json.loads(result.stdout)
    assert not report["identical"] and report["incomplete_group_count"] > 0
    assert report["differing_block_count"] == 0 and report["compared_block_count"] > 0


def test_absent_copy_is_not_reported_as_identical(start_cluster):
    cluster = start_cluster(targets=3, groups_per_volume=1)
    cluster.create_volume("data", copies=3)
    cluster.wait_until_healthy()
    cluster.kill("target-3")
    fill_volume(cluster, "data", MIB)
    assert_incomplete(cluster)

    cluster.start(only="target-3")
    cluster.wait_until_healthy()
    assert cluster.run_json("volume", "verify", "data")["identical"]


def test_unfinished_copy_is_not_reported_as_different(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["data"], groups_per_volume=1)
    fill_volume(cluster, "data", 16 * MIB)
    hold_copy_after(cluster, "target-1", "target-3", 4 * MIB)
    cluster.kill("target-2")
    wait_for_held_copy(cluster, "target-3", 4 * MIB)
    assert_incomplete(cluster)

    cluster.network.heal()
    cluster.wait_until_healthy()
    assert cluster.run_json("volume", "verify", "data")["identical"]

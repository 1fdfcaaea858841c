"""Placement on targets with several drives."""

import json
import statistics

import pytest

from harness.media import erase_cluster
from metadata_support import wait_for_running_targets
from recovery_support import MIB, check_volume, fill_volume


def list_provisioned_bytes(cluster):
    targets = cluster.get_status()["targets"]
    drives = [sorted(target["drives"], key=lambda drive: drive["path"]) for target in targets]
    return [sum(target_drives[index]["provisioned_bytes"] for target_drives in drives) for index in range(5)]


def measure_shard_ratio(cluster):
    """Returns the ratio of the two shards' provisioned bytes, after the first volumes of a new cluster."""
    erase_cluster(cluster)
    cluster.start()
    for index in range(12):
        cluster.create_volume(f"small-{index}", size="32M")
    provisioned_bytes = list_provisioned_bytes(cluster)
    # Drives are assigned to the shards in turn. Equal drives would give a ratio of 1.5.
    return sum(provisioned_bytes[0::2]) / sum(provisioned_bytes[1::2])


def test_shards_are_balanced_until_the_drives_fill(start_cluster):
    cluster = start_cluster(targets=2, drives=5, shards=2, drive_size="1G")
    # The random drive UUIDs break ties, so one ratio varies by a few columns of 0.045 each.
    ratios = [measure_shard_ratio(cluster) for _ in range(8)]
    assert statistics.mean(ratios) == pytest.approx(1, abs=0.15)
    assert ratios == pytest.approx([1] * len(ratios), abs=0.3)

    for index in range(15):
        cluster.create_volume(f"large-{index}", size="256M")
    provisioned_bytes = list_provisioned_bytes(cluster)
    assert max(provisioned_bytes) / min(provisioned_bytes) < 1.15


def test_rebalance_fills_new_drives_with_as_many_targets_as_copies(start_cluster):
    cluster = start_cluster(targets=2, drive_size="1G")
    cluster.create_volume("data", size="512M")
    fill_volume(cluster, "data", 32 * MIB)
    for target_id in cluster.list_process_ids("target"):
        cluster.run("drive", "add", target_id, cluster.get_drive_path(target_id, 2), size="1G")
        cluster.run("target", "restart", target_id)
    cluster.run("cluster", "rebalance")
    drives = [drive for target in cluster.get_status()["targets"] for drive in target["drives"]]
    assert len(drives) == 4
    assert all(drive["replica_count"] > 0 for drive in drives)
    provisioned_bytes = [drive["provisioned_bytes"] for drive in drives]
    assert max(provisioned_bytes) / min(provisioned_bytes) < 1.3
    check_volume(cluster, "data", 32 * MIB)
    cluster.run("volume", "verify", "data")


def test_rebalance_follows_its_dry_run_and_keeps_the_stripe_width(start_cluster):
    def list_targets(name):
        groups = cluster.show_volume(name)["groups"]
        return {replica["target"] for group in groups for replica in group["replicas"]}

    cluster = start_cluster(targets=2, drive_size="256M")
    names = [f"data-{index}" for index in range(4)]
    for name in names:
        cluster.run("volume", "create", name, size="24M", stripe_width=1, affinity="node-1")
        fill_volume(cluster, name, MIB)
    volume = cluster.show_volume(names[0])
    assert (volume["stripe_width"], volume["affinity"]) == (1, "node-1")
    assert len(volume["groups"]) > 1
    cluster.start(targets=4, drive_size="256M")
    wait_for_running_targets(cluster, 4)

    assert "would move" in cluster.run("cluster", "rebalance", dry_run=True).stdout
    plan = json.loads(cluster.run("cluster", "rebalance", "--dry-run", "--json").stdout)
    assert {move["destination_target"] for move in plan["moves"]} == {"target-3", "target-4"}
    assert set().union(*map(list_targets, names)) == {"target-1", "target-2"}
    assert "no rebalance is running" in cluster.run("cluster", "rebalance", cancel=True).stdout

    cluster.run("cluster", "rebalance")
    assert len(set().union(*map(list_targets, names))) == 4
    for name in names:
        assert len(list_targets(name)) == 2
        check_volume(cluster, name, MIB)

"""The drives that receive replicas after a restart, a probation, a drive replacement or a drain."""

import os
import signal
import time

import pytest

from harness.history import History
from maintenance_support import start_targets, wait_for_problem
from recovery_support import MIB, fill_volume

RESTART_COUNT = 8
SUPERBLOCK_BYTES = 8192


def get_drives_by_group(cluster, volume_name, target_id):
    return {
        group["group_id"]: replica["drive_uuid"]
        for group in cluster.show_volume(volume_name)["groups"]
        for replica in group["replicas"]
        if replica["target"] == target_id
    }


def list_single_rack_groups(cluster, volume_names):
    rack_by_target = {target["id"]: target["rack"] for target in cluster.get_status()["targets"]}
    return [
        group["group_id"]
        for volume_name in volume_names
        for group in cluster.show_volume(volume_name)["groups"]
        if len({rack_by_target[replica["target"]] for replica in group["replicas"]}) == 1
    ]


@pytest.mark.slow
def test_replicas_rejoin_on_their_drives_after_a_restart_with_two_shards(start_cluster):
    cluster = start_cluster(targets=3, drives=2, shards=2, drive_size="256M")
    cluster.create_volume("data", "64M", copies=3)
    fill_volume(cluster, "data", 64 * MIB)
    expected_drives = get_drives_by_group(cluster, "data", "target-1")
    for _ in range(RESTART_COUNT):
        cluster.run("target", "restart", "target-1")
        cluster.wait_until_healthy()
        drives = get_drives_by_group(cluster, "data", "target-1")
        assert drives == expected_drives


@pytest.mark.slow
def test_replicas_rejoin_on_their_drives_after_a_probation(start_cluster):
    cluster = start_cluster(targets=3, drives=2, shards=1, drive_size="256M")
    history = History(cluster, cluster.create_volume("data", "64M", copies=3))
    expected_drives = get_drives_by_group(cluster, "data", "target-1")
    assert len(set(expected_drives.values())) == 2
    recorder = history.start_recorder("writer", nodes=3)
    cluster.network.cut([cluster.get_host("target-1")], [recorder.host])
    cluster.wait_until_removed("target-1", "data")
    time.sleep(2)
    cluster.network.heal()
    cluster.wait_until_healthy()
    recorder.stop_without_errors()
    drives = get_drives_by_group(cluster, "data", "target-1")
    assert drives == expected_drives


@pytest.mark.slow
def test_blocked_rebuild_continues_on_a_new_drive_of_the_same_target(start_cluster):
    cluster = start_cluster(targets=2, drives=2, shards=1, drive_size="256M")
    cluster.create_volume("data", "300M")
    fill_volume(cluster, "data", 300 * MIB)
    cluster.kill("target-1")
    with open(cluster.get_drive_path("target-1", 1), "r+b") as file:
        file.write(os.urandom(SUPERBLOCK_BYTES))
    start_targets(cluster, "target-1")
    wait_for_problem(cluster, cause="rebuild_without_space")
    cluster.run("drive", "add", "target-1", cluster.get_drive_path("target-1", 3), size="256M")
    os.kill(cluster.get_pid("target-1"), signal.SIGHUP)
    cluster.wait_until_healthy()
    assert len(set(get_drives_by_group(cluster, "data", "target-1").values())) == 2


@pytest.mark.slow
def test_two_copy_volumes_stay_in_two_racks_beside_a_three_copy_volume(start_cluster):
    cluster = start_cluster(targets=7, racks=2, drive_size="1G")
    volume_names = [f"volume{index}" for index in range(6)]
    for volume_name in [*volume_names, "other"]:
        cluster.create_volume(volume_name, "16M", stripe_width=32)
    cluster.run("volume", "update", "other", copies=3)
    cluster.wait_until_healthy()
    assert list_single_rack_groups(cluster, volume_names) == []
    for target_id in ("target-1", "target-2", "target-3"):
        cluster.run("target", "drain", target_id)
        cluster.run("target", "resume", target_id)
        cluster.run("cluster", "rebalance")
    cluster.wait_until_healthy()
    group_ids = list_single_rack_groups(cluster, volume_names)
    assert group_ids == []

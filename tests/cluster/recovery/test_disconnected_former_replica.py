"""Corrupt blocks whose intact copy is on a former replica that one member cannot reach."""

import time

from harness.machine import wait_until
from operations_support import get_problems
from recovery_support import MIB, corrupt_pattern, fill_volume, start_with_spare_target

MIRRORS = ("target-1", "target-2")


def list_complete_targets(cluster):
    group = cluster.run_json("volume", "show", "data")["groups"][0]
    return [replica["target"] for replica in group["replicas"] if replica["state"] == "in_sync"]


def test_block_with_an_intact_former_replica_is_not_listed_as_lost(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["data"])
    fill_volume(cluster, "data", 4 * MIB)
    cluster.run("cluster", "down", cluster.directory)
    for target_id, block in zip(MIRRORS, (1, 3), strict=True):
        assert corrupt_pattern(cluster.get_drive_path(target_id), f"data:{block};".encode()) > 0
    cluster.network.cut([cluster.get_host(MIRRORS[0])], [cluster.get_host(MIRRORS[1])])
    cluster.start()
    wait_until(lambda: "target-3" in list_complete_targets(cluster), "the rebuild")
    # target-3 reaches the former replica throughout.
    deadline = time.monotonic() + 8
    while time.monotonic() < deadline:
        assert "lost_blocks" not in get_problems(cluster)
        time.sleep(0.2)

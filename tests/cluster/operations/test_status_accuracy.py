"""The status and the lists of volumes state only what the leader knows."""

import itertools

from drive_support import read_block
from harness.machine import wait_until
from operations_support import get_problems, wait_for_problem
from recovery_support import BLOCK_SIZE, MIB, corrupt_pattern, fill_volume, open_volume


def list_volumes(cluster, **options):
    return {volume["name"]: volume for volume in cluster.run_json("volume", "list", **options)["volumes"]}


def kill_together(cluster, target_ids):
    cluster.pause(*target_ids)
    cluster.kill(*target_ids)


def create_volumes_in_one_group(cluster):
    names_by_group = {}
    for index in itertools.count():
        name = cluster.create_volume(f"volume-{index}", "1M")
        (group,) = cluster.show_volume(name)["groups"]
        if group["group_id"] in names_by_group:
            return names_by_group[group["group_id"]], name
        names_by_group[group["group_id"]] = name


def test_unreadable_block_counts_beside_many_of_another_volume(start_cluster):
    cluster = start_cluster(targets=2, groups_per_volume=1)
    names = create_volumes_in_one_group(cluster)
    pattern = b"corrupted block"
    with open_volume(cluster, names[0]) as first, open_volume(cluster, names[1]) as second:
        blocks = [*((first, index) for index in range(20)), (second, 0)]
        for handle, index in blocks:
            handle.pwrite(pattern.ljust(BLOCK_SIZE, b"."), index * BLOCK_SIZE)
        # Corruption in the tail of the log would pass for a torn write.
        second.pwrite(b"." * BLOCK_SIZE, MIB - BLOCK_SIZE)
        cluster.kill("target-2")
        assert corrupt_pattern(cluster.get_drive_path("target-1"), pattern) >= len(blocks)
        assert [read_block(handle, index) for handle, index in blocks] == [None] * len(blocks)
        wait_until(
            lambda: get_problems(cluster).get("lost_blocks", {}).get("description", "").startswith("21 "),
            "the report of all blocks",
        )
        assert [list_volumes(cluster)[name]["health"] for name in names] == ["unavailable"] * 2


def test_new_leader_states_no_used_size_without_a_report(start_cluster):
    cluster = start_cluster(targets=5, groups_per_volume=1)
    cluster.create_volume("data", "1M")
    assert cluster.show_volume("data")["used_bytes"] == 0
    fill_volume(cluster, "data", MIB)
    kill_together(cluster, cluster.get_replica_targets("data"))
    cluster.kill("manager-1")
    cluster.start(only="manager-1")
    assert "used_bytes" not in list_volumes(cluster)["data"]
    assert "used_bytes" not in cluster.show_volume("data")
    assert cluster.run("volume", "list").stdout.split()[-1] == "unknown"
    cluster.start()
    wait_until(lambda: list_volumes(cluster)["data"].get("used_bytes") == MIB, "the report")


def test_retained_volume_is_counted_apart_and_listed_for_its_problem(start_cluster):
    cluster = start_cluster(targets=5, groups_per_volume=1)
    target_ids = cluster.get_replica_targets(cluster.create_volume("old", "1M"))
    cluster.run("volume", "delete", "old", retain="1d")
    kill_together(cluster, target_ids)
    problem = wait_for_problem(cluster, "groups_unavailable")
    assert problem["volume_count"] == 1
    assert [*list_volumes(cluster, problem=problem["id"])] == problem["volumes"]
    assert [*list_volumes(cluster, problem=problem["id"], deleted=True)] == ["old"]
    assert list_volumes(cluster) == {}
    assert "0 and 1 deleted but retained" in cluster.run("cluster", "status", check=False).stdout


def test_rebuild_without_a_majority_is_blocked(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", "4M", copies=3)
    kill_together(cluster, ["target-1", "target-2"])
    wait_for_problem(cluster, "no_quorum")
    status = cluster.get_status()
    assert status["degraded_group_count"] > 0
    assert "rebuilding" not in [problem["cause"] for problem in status["problems"]]
    assert status["rebuild"]["state"] == "blocked" and "majority" in status["rebuild"]["reason"]

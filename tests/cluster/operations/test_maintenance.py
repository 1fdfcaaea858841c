"""Planned changes under verified load: what moves where, and what is refused."""

import signal
import statistics
import time

import pytest

from harness.history import History
from harness.machine import get_stall_limit_seconds, wait_until
from recovery_support import MIB, check_volume, fill_volume


def get_replica_counts(cluster):
    return {
        target["id"]: sum(drive["replica_count"] for drive in target["drives"])
        for target in cluster.get_status()["targets"]
    }


def get_used_bytes(cluster):
    return sum(
        drive["used_bytes"] for target in cluster.get_status()["targets"] for drive in target["drives"]
    )


def count_copied_bytes(cluster):
    return sum(target["recovery_bytes_received"] for target in cluster.get_status()["targets"])


def test_added_targets_are_filled_by_rebalance_and_emptied_by_drain(start_cluster):
    cluster = start_cluster(targets=3, drive_size="1G")
    fill_volume(cluster, cluster.create_volume("static", "512M"), 64 * MIB)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("node", nodes=3)

    cluster.start(targets=5, drive_size="1G")
    cluster.run("cluster", "rebalance")
    provisioned_sizes = [
        target["drives"][0]["provisioned_bytes"] for target in cluster.get_status()["targets"]
    ]
    assert max(provisioned_sizes) - min(provisioned_sizes) <= 2 * 32 * MIB

    for target_id in ["target-1", "target-2"]:
        cluster.run("target", "drain", target_id)
        assert get_replica_counts(cluster)[target_id] == 0
        cluster.run("target", "remove", target_id)
        assert cluster.get_status()["health"] == "ok"
    recorder.stop_without_errors(0.5)
    history.check()
    check_volume(cluster, "static", 64 * MIB)


@pytest.mark.sanitizer
def test_planned_stop_starts_no_rebuild_and_never_takes_the_last_copy(cluster):
    fill_volume(cluster, cluster.create_volume("static"), 64 * MIB)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("node", nodes=3)
    stopped_id, survivor_id = cluster.get_replica_targets("data")
    replica_counts = get_replica_counts(cluster)

    cluster.run("target", "stop", stopped_id)
    result = cluster.run("target", "stop", survivor_id, check=False)
    assert result.returncode == 1 and "last in_sync copy" in result.stderr
    assert cluster.is_running(survivor_id)
    time.sleep(3)
    assert cluster.get_status()["health"] == "degraded" and count_copied_bytes(cluster) == 0

    cluster.start()
    cluster.wait_until_healthy()
    assert get_replica_counts(cluster) == replica_counts
    # The stopped target holds half of the static volume, and none of that is copied again.
    assert count_copied_bytes(cluster) < 8 * MIB
    recorder.stop_without_errors(0.5)
    history.check()


@pytest.mark.exclusive
def test_planned_stop_stalls_io_for_less_than_50_ms(cluster):
    """The median, because the host of a virtual machine can delay any one request by as much."""
    history = History(cluster, cluster.create_volume("data"))
    stalls_ms = []
    for index, target_id in enumerate([*cluster.list_process_ids("target"), "target-1"]):
        recorder = history.start_recorder(f"node-{index}", nodes=3)
        time.sleep(0.2)
        cluster.run("target", "stop", target_id)
        time.sleep(0.2)
        stalls_ms.append(recorder.stop_without_errors(0.5)["longest_stall_ms"])
        cluster.start()
        cluster.wait_until_healthy()
    print(f"stalls in ms: {stalls_ms}")
    assert statistics.median(stalls_ms) < 1000 * get_stall_limit_seconds(0.05), stalls_ms
    history.check()


@pytest.mark.parametrize("outcome", ["mirror_returns", "timeout", "interrupt"])
def test_sigterm_delays_the_stop_of_a_last_copy_and_loses_nothing(start_cluster, outcome):
    cluster = start_cluster(targets=2)
    fill_volume(cluster, cluster.create_volume("data"), 4 * MIB)
    cluster.run("target", "stop", "target-1")
    cluster.send_signal(signal.SIGTERM, ["target-2"])
    wait_until(lambda: "delaying the stop" in cluster.read_log("target-2"), "the delay")
    if outcome == "mirror_returns":
        cluster.start(only="target-1")
    elif outcome == "interrupt":
        cluster.send_signal(signal.SIGINT, ["target-2"])
    else:
        check_volume(cluster, "data", 4 * MIB)
    wait_until(lambda: not cluster.is_running("target-2"), "the exit of target-2")
    assert ("stopping with a last in_sync copy" in cluster.read_log("target-2")) == (outcome == "timeout")
    if outcome != "mirror_returns":
        cluster.start()
    check_volume(cluster, "data", 4 * MIB)


def test_rolling_restart_replaces_every_process(start_cluster):
    cluster = start_cluster(managers=3)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("node", nodes=3)
    process_ids = cluster.list_process_ids("manager") + cluster.list_process_ids("target")
    old_pids, replica_counts = set(map(cluster.get_pid, process_ids)), get_replica_counts(cluster)
    cluster.run("cluster", "restart")
    assert old_pids.isdisjoint(map(cluster.get_pid, process_ids))
    assert get_replica_counts(cluster) == replica_counts
    recorder.stop_without_errors(0.5)
    history.check()


def test_drain_is_refused_without_space_for_every_copy(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", copies=3)
    result = cluster.run("target", "drain", "target-1", check=False)
    assert result.returncode == 1 and "add a target" in result.stderr
    assert cluster.get_target_status("target-1")["state"] == "up"


def test_deletion_is_refused_while_attached_and_then_frees_the_space(cluster):
    fill_volume(cluster, cluster.create_volume("data", "4G"), 64 * MIB)
    wait_until(lambda: get_used_bytes(cluster) >= 128 * MIB, "the used space")
    assert "no space" in cluster.run("volume", "create", "other", size="4G", check=False).stderr
    server = cluster.serve("data", node="holder")
    result = cluster.run("volume", "delete", "data", check=False)
    assert result.returncode == 1 and "holder" in result.stderr
    assert server.terminate() == 0
    cluster.run("volume", "delete", "data")
    wait_until(lambda: get_used_bytes(cluster) < 8 * MIB, "the freed space")
    cluster.create_volume("other", "4G")


def test_limit_and_size_change_on_an_attached_volume(cluster):
    history = History(cluster, cluster.create_volume("data"))
    cluster.run("volume", "update", "data", iops_limit=200)
    recorder = history.start_recorder("node", nodes=2, rate=1000)
    cluster.run("volume", "resize", "data", size="1G")
    time.sleep(3)
    # The attachments share the limit. The margin covers the initial burst.
    assert recorder.stop_without_errors()["iops"] < 300
    history.check()
    cluster.run("volume", "update", "data", iops_limit=0)
    fill_volume(cluster, "data", 4 * MIB, 1020 * MIB)
    check_volume(cluster, "data", 4 * MIB, 1020 * MIB)

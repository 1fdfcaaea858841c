"""A target dies, freezes or is cut off under load."""

import time

import pytest

from harness.history import History
from harness.machine import wait_until

MANAGERS = ["127.1.0.0/16"]


class Load:
    """Shared and exclusive writers, each on a volume of their own."""

    def __init__(self, cluster, **volume_options):
        self.shared = History(cluster, cluster.create_volume("shared", **volume_options))
        self.exclusive = History(cluster, cluster.create_volume("exclusive", **volume_options))
        self.recorders = [
            self.shared.start_recorder("early", nodes=2),
            self.shared.start_recorder("late", nodes=2),
            self.exclusive.start_recorder("owner", mode="exclusive", queue_depth=8),
        ]
        for recorder in self.recorders:
            recorder.wait_for_writes()

    def stop_and_check(self, stall_goal_seconds):
        for recorder in self.recorders:
            recorder.stop_without_errors(stall_goal_seconds)
        self.check()

    def check(self):
        self.shared.check()
        self.exclusive.check()


@pytest.mark.parametrize(
    "fault, stall_goal_seconds",
    [pytest.param("kill", 0.5, marks=pytest.mark.sanitizer), ("freeze", 2), ("drop", 2)],
)
def test_target_failure_causes_no_error_and_rebuilt_copy_is_complete(cluster, fault, stall_goal_seconds):
    load = Load(cluster)
    fault_target, survivor = cluster.get_replica_targets("shared")
    if fault == "kill":
        cluster.kill(fault_target)
    elif fault == "freeze":
        cluster.pause(fault_target)
    else:
        cluster.network.cut([cluster.get_host(fault_target)])
    cluster.wait_until_removed(fault_target, "shared")
    cluster.wait_until_healthy()
    load.stop_and_check(stall_goal_seconds)
    cluster.kill(survivor)
    cluster.wait_until_removed(survivor, "shared")
    load.check()


def test_delayed_notification_causes_no_split_brain(cluster):
    load = Load(cluster)
    fault_target = cluster.get_replica_targets("shared")[0]
    # The fault target keeps serving the old epoch to the uninformed nodes, and to them only.
    early, late, owner = (recorder.host for recorder in load.recorders)
    other_targets = [
        cluster.get_host(target) for target in cluster.list_process_ids("target") if target != fault_target
    ]
    cluster.network.cut([cluster.get_host(fault_target)], [*MANAGERS, *other_targets, early])
    cluster.network.cut(MANAGERS, [late, owner], one_way=True)
    cluster.wait_until_removed(fault_target, "shared")
    time.sleep(3)
    cluster.network.heal()
    time.sleep(1)
    load.stop_and_check(2 + 4)


def test_three_copies_survive_two_simultaneous_failures(start_cluster):
    cluster = start_cluster(targets=6)
    load = Load(cluster, copies=3)
    fault_targets = cluster.get_replica_targets("shared")[:2]
    cluster.kill(*fault_targets)
    for fault_target in fault_targets:
        cluster.wait_until_removed(fault_target, "shared")
    cluster.wait_until_healthy()
    assert all(len(group["replicas"]) == 3 for group in cluster.show_volume("shared")["groups"])
    load.stop_and_check(0.5)


def test_copies_are_in_distinct_racks_and_survive_the_loss_of_one(start_cluster):
    cluster = start_cluster(targets=6, racks=3)
    load = Load(cluster)
    racks = {target["id"]: target["rack"] for target in cluster.get_status()["targets"]}

    def assert_distinct_racks():
        for group in cluster.show_volume("shared")["groups"]:
            assert len({racks[replica["target"]] for replica in group["replicas"]}) == 2, group

    assert_distinct_racks()
    fault_targets = [target for target, rack in racks.items() if rack == racks["target-1"]]
    cluster.kill(*fault_targets)
    for fault_target in fault_targets:
        cluster.wait_until_removed(fault_target, "shared")
    cluster.wait_until_healthy()
    assert_distinct_racks()
    load.stop_and_check(0.5)


def test_wrong_survivor_serves_nothing(start_cluster):
    cluster = start_cluster(targets=3)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("writer", nodes=2)
    first, second = cluster.get_replica_targets("data")
    (spare,) = set(cluster.list_process_ids("target")) - {first, second}
    time.sleep(0.5)
    cluster.kill(first)
    cluster.wait_until_removed(first, "data")
    recorder.wait_for_writes()
    recorder.stop_without_errors(0.5)
    cluster.kill(second, spare)
    cluster.start(only=first)
    assert cluster.get_status()["health"] == "unavailable"
    summary = history.read_back(check=False)
    assert summary["reads"] == 0, summary
    cluster.start()
    history.check()


def test_no_write_is_acknowledged_on_one_copy(start_cluster):
    cluster = start_cluster(targets=2)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("before")
    recorder.wait_for_writes()
    recorder.stop_without_errors()
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    assert history.read_back()["reads"] > 0
    only_writes = {f"{kind}_weight": 0 for kind in ("read", "compare_and_write")}
    recorder = history.start_recorder("during", **only_writes)
    time.sleep(1)
    summary = recorder.stop()
    assert summary["writes"] == 0 and summary["error_count"] > 0, summary
    assert summary["longest_stall_ms"] < 11_000, summary
    cluster.start()
    history.check()


@pytest.mark.slow
def test_flapping_target_is_readmitted_without_errors(cluster):
    load = Load(cluster)
    fault_target = cluster.get_replica_targets("shared")[0]
    for _ in range(6):
        cluster.kill(fault_target)
        time.sleep(0.2)
        cluster.start(only=fault_target)
        time.sleep(0.3)
    assert cluster.get_target_status(fault_target)["state"] == "quarantined"
    wait_until(lambda: cluster.get_target_status(fault_target)["state"] == "up", "the readmission", 180, 0.5)
    load.stop_and_check(0.5)

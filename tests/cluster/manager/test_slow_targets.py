"""Targets that are slow or partly reachable while their heartbeats continue."""

import contextlib
import threading
import time

import pytest

from harness.history import History
from harness.machine import get_stall_limit_seconds, wait_until

EVICTION_SECONDS = 5


@contextlib.contextmanager
def stutter_process(cluster, target_id):
    stop_event = threading.Event()

    def pause_repeatedly():
        while not stop_event.wait(0.1):
            cluster.pause(target_id)
            stop_event.wait(0.4)
            cluster.resume(target_id)

    thread = threading.Thread(target=pause_repeatedly)
    thread.start()
    try:
        yield
    finally:
        stop_event.set()
        thread.join()


@contextlib.contextmanager
def drop_packets(cluster, target_id, condition):
    """Spares the managers, so that the heartbeats cannot reveal the fault."""
    host = cluster.get_host(target_id)
    cluster.network.run_nft(
        "add chain ip faults input { type filter hook input priority 0; }",
        f"add rule ip faults input ip saddr != 127.1.0.0/16 ip daddr {host} {condition} drop",
    )
    yield
    cluster.network.heal()


def drop_random_packets(cluster, target_id):
    return drop_packets(cluster, target_id, "numgen random mod 10 == 0")


def drop_large_packets(cluster, target_id):
    return drop_packets(cluster, target_id, "meta length > 1500")


def get_drive_state(cluster, target_id):
    return cluster.get_target_status(target_id)["drives"][0]["state"]


@pytest.mark.parametrize(
    "inject_fault, node_count", [(stutter_process, 1), (drop_random_packets, 3), (drop_large_packets, 1)]
)
def test_gray_target_is_evicted_until_probes_pass(cluster, inject_fault, node_count):
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("writer", nodes=node_count)
    fault_target = cluster.get_replica_targets("data")[0]
    with inject_fault(cluster, fault_target):
        start_time = time.monotonic()
        cluster.wait_until_removed(fault_target, "data")
        eviction_seconds = time.monotonic() - start_time
        print(f"evicted after {eviction_seconds:.1f} s")
        assert eviction_seconds < get_stall_limit_seconds(EVICTION_SECONDS)
        cluster.wait_until_healthy()
        assert get_drive_state(cluster, fault_target) == "slow"
        recorder.stop_without_errors(EVICTION_SECONDS)
    history.check()
    wait_until(lambda: get_drive_state(cluster, fault_target) == "up", "the end of the probation", 30, 0.5)


def test_fence_completes_while_mirrors_are_cut_from_each_other(start_cluster):
    cluster = start_cluster(groups_per_volume=1)
    history = History(cluster, cluster.create_volume("data", "16M"))
    writer = history.start_recorder(
        "writer",
        mode="exclusive",
        queue_depth=8,
        read_weight=0,
        sector_write_weight=0,
        compare_and_write_weight=0,
    )
    first_host, second_host = map(cluster.get_host, cluster.get_replica_targets("data"))
    cluster.network.cut([first_host, writer.host], [second_host])
    wait_until(lambda: cluster.get_status()["problems"], "the report of the half-written blocks' author")
    start_time = time.monotonic()
    history.fence("writer")
    assert time.monotonic() - start_time < 10
    writer.stop()
    history.check()


def test_io_resumes_with_two_of_six_targets_cut_from_all_nodes(start_cluster):
    cluster = start_cluster(targets=6)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("writer", nodes=3, queue_depth=4)
    cluster.network.cut([cluster.get_host("target-1"), cluster.get_host("target-2")], [recorder.host])
    for target_id in ("target-1", "target-2"):
        cluster.wait_until_removed(target_id, "data")
    recorder.stop_without_errors()
    cluster.network.heal()
    history.check()

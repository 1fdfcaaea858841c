"""Descriptors or memory run out for seconds. tests/unit/platform covers threads."""

import contextlib
import resource
import time

import pytest

from harness.history import History
from harness.machine import IS_SANITIZED

SHORTAGE_SECONDS = 3
# A sanitizer reserves its address space in advance.
LIMITS = ["RLIMIT_NOFILE"] if IS_SANITIZED else ["RLIMIT_NOFILE", "RLIMIT_AS"]


@contextlib.contextmanager
def exhaust_resource(pids, limit_name):
    kind = getattr(resource, limit_name)
    limits = {pid: resource.prlimit(pid, kind) for pid in pids}
    for pid, (_, hard_limit) in limits.items():
        resource.prlimit(pid, kind, (3, hard_limit))
    yield
    for pid, limit in limits.items():
        resource.prlimit(pid, kind, limit)


@pytest.mark.parametrize("medium, manager_count", [("tmpfs", 3), ("disk", 1)])
@pytest.mark.parametrize("limit_name", LIMITS)
def test_shortage_in_all_servers_during_a_failover(start_cluster, limit_name, manager_count):
    cluster = start_cluster(targets=4, managers=manager_count)
    history = History(cluster, cluster.create_volume("data", size="16M"))
    recorder = history.start_recorder("node-1", mode="exclusive")
    recorder.wait_for_writes()
    lost_id = cluster.get_replica_targets("data")[0]
    process_ids = {*cluster.list_process_ids("manager"), *cluster.list_process_ids("target")} - {lost_id}
    with exhaust_resource(map(cluster.get_pid, process_ids), limit_name):
        cluster.kill(lost_id)
        time.sleep(SHORTAGE_SECONDS)
        assert [name for name in process_ids if not cluster.is_running(name)] == []
    recorder.wait_for_writes()
    recorder.stop()
    assert [name for name in process_ids if not cluster.is_running(name)] == []
    history.check()
    targets = [target for target in cluster.get_status()["targets"] if target["id"] != lost_id]
    assert [drive["state"] for target in targets for drive in target["drives"]] == ["up"] * 3

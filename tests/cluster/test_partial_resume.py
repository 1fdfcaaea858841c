"""A restarted daemon serves its available volumes while another one is unavailable."""

import time

import nbd
import pytest

from frontend_support import Daemon, connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until

BLOCK = b"x" * 4096


def create_volumes_on_disjoint_targets(cluster):
    names_by_targets = {}
    for index in range(100):
        name = cluster.create_volume(f"volume-{index}", "1M")
        groups = cluster.show_volume(name)["groups"]
        target_ids = frozenset(replica["target"] for group in groups for replica in group["replicas"])
        for other_ids, other_name in names_by_targets.items():
            if target_ids.isdisjoint(other_ids):
                return other_name, name, target_ids
        names_by_targets[target_ids] = name
    pytest.fail("no two volumes have disjoint targets")


@pytest.mark.parametrize("restart_kind", ["planned", "crash"])
def test_unavailable_volume_does_not_delay_the_other_exports(start_cluster, restart_kind):
    cluster = start_cluster(targets=5, groups_per_volume=1)
    available_name, unavailable_name, target_ids = create_volumes_on_disjoint_targets(cluster)
    daemon = Daemon(cluster)
    handles = {}
    for name in (available_name, unavailable_name):
        daemon.attach(name)
        handles[name] = connect_nbd(daemon.get_uri(name))
        handles[name].pwrite(BLOCK, 0)
    cluster.pause(*target_ids)
    if restart_kind == "planned":
        daemon.run("daemon", "restart", timeout_seconds=60)
    else:
        daemon.process.kill()
        daemon.start()

    def check_export(name):
        assert connect_nbd(daemon.get_uri(name)).pread(4096, 0) == BLOCK
        assert restart_kind == "crash" or handles[name].pread(4096, 0) == BLOCK

    check_export(available_name)
    export = daemon.get_exports()[unavailable_name]
    assert export["state"] == "resuming"
    handle = connect_nbd(daemon.get_uri(unavailable_name))
    daemon.run("daemon", "restart")
    start_time = time.monotonic()
    with pytest.raises(nbd.Error, match="EIO"):
        handle.pwrite(bytes(len(BLOCK)), 0)
    assert 9 < time.monotonic() - start_time < 15
    check_export(available_name)

    cluster.resume(*target_ids)
    wait_until(lambda: daemon.get_exports()[unavailable_name]["state"] == "ok", "the resumption")
    assert handle.pread(4096, 0) == BLOCK
    check_export(unavailable_name)


@known_issue("a resuming export fails the IO of its available groups while another group is unavailable")
def test_planned_restart_fails_no_io_of_an_available_group(start_cluster):
    cluster = start_cluster(targets=5, drives=1, groups_per_volume=2)
    name = cluster.create_volume("volume", "256M")
    available_ids, *other_target_sets = (
        {replica["target"] for replica in group["replicas"]} for group in cluster.show_volume(name)["groups"]
    )
    unavailable_ids = next(filter(available_ids.isdisjoint, other_target_sets))
    daemon = Daemon(cluster)
    daemon.attach(name)
    handle = connect_nbd(daemon.get_uri(name))
    cluster.pause(*unavailable_ids)
    handle.pwrite(BLOCK, 0)
    daemon.run("daemon", "restart", timeout_seconds=60)
    try:
        result = handle.pread(len(BLOCK), 0)
    except nbd.Error as error:
        result = error.errno
    cluster.resume(*unavailable_ids)
    assert result in (BLOCK, "EIO")
    with expect_defect():
        assert result == BLOCK

"""A restarted daemon serves its available volumes while another one is unavailable."""

import time

import nbd
import pytest

from frontend_support import Daemon, connect_nbd, create_volumes_on_disjoint_targets
from harness.machine import wait_until

BLOCK = b"x" * 4096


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
    daemon.restart(restart_kind)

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


@pytest.mark.parametrize("restart_kind", ["planned", "crash"])
@pytest.mark.parametrize("outage", ["group", "majority"])
def test_restarts_fail_no_io_of_an_available_group(start_cluster, outage, restart_kind):
    cluster = start_cluster(targets=5, drives=1, groups_per_volume=2 if outage == "group" else 1)
    name = cluster.create_volume("volume", "256M")
    available_ids, *other_target_sets = (
        {replica["target"] for replica in group["replicas"]} for group in cluster.show_volume(name)["groups"]
    )
    if outage == "group":
        unavailable_ids = next(filter(available_ids.isdisjoint, other_target_sets))
    else:
        unavailable_ids = set(cluster.list_process_ids("target")) - available_ids
    daemon = Daemon(cluster)
    daemon.attach(name)
    connect_nbd(daemon.get_uri(name)).pwrite(BLOCK, 0)
    cluster.pause(*unavailable_ids)
    # The fence of the first restart is incomplete at the second.
    for index, kind in enumerate([restart_kind, "planned"]):
        daemon.restart(kind)
        handle = connect_nbd(daemon.get_uri(name))
        assert handle.pread(len(BLOCK), index * len(BLOCK)) == BLOCK
        handle.pwrite(BLOCK, (index + 1) * len(BLOCK))
    assert daemon.get_exports()[name]["state"] == "resuming"
    cluster.resume(*unavailable_ids)
    wait_until(lambda: daemon.get_exports()[name]["state"] == "ok", "the resumption")
    assert handle.pread(1 << 20, 0) == (3 * BLOCK).ljust(1 << 20, b"\0")

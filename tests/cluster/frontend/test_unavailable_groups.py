"""An export of a volume with one available and one unavailable group."""

import subprocess

import nbd
import pytest

from frontend_support import Daemon
from harness.machine import TWINBLOCK
from pipelined_nbd_support import BLOCK_SIZE

STRIPE_UNIT_BYTES = 128 << 10


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(targets=5, drives=1, groups_per_volume=2)
    cluster.create_volume("volume")
    return cluster


def find_later_group(cluster):
    """Returns the targets of a group that shares none with the first one, and an offset in it."""
    first_ids = set(cluster.get_replica_targets("volume"))
    for index, group in enumerate(cluster.show_volume("volume")["groups"]):
        target_ids = {replica["target"] for replica in group["replicas"]}
        if first_ids.isdisjoint(target_ids):
            return target_ids, index * STRIPE_UNIT_BYTES
    pytest.fail("no two groups have disjoint targets")


def test_attach_with_wait_succeeds_only_once_every_group_serves(cluster):
    daemon = Daemon(cluster)
    cluster.kill(*find_later_group(cluster)[0])
    arguments = ["volume", "--wait", "--mode", "read-only", "--state-directory", daemon.state_directory]
    command = cluster.spawn("attach", [TWINBLOCK, "attach", *arguments])
    with pytest.raises(subprocess.TimeoutExpired):
        command.popen.wait(12)  # Longer than one attempt.
    cluster.start()
    assert command.popen.wait(60) == 0
    assert daemon.get_exports()["volume"]["state"] == "ok"


def test_small_block_status_requests_delay_no_read_of_another_group(cluster):
    handle = nbd.NBD()
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(cluster.serve("volume").get_uri())
    target_ids, offset_bytes = find_later_group(cluster)
    cluster.pause(*target_ids)
    for _ in range(100):
        handle.aio_block_status(BLOCK_SIZE, offset_bytes, lambda *_: 0)
    assert handle.pread(BLOCK_SIZE, 0) == bytes(BLOCK_SIZE)
    assert handle.aio_in_flight() == 100
    cluster.resume(*target_ids)

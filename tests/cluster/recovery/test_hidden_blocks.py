"""A replica that has crashed with unsettled writes supplies them after the loss of its mirror (E5, R11)."""

import time

import nbd
import pytest

from drive_support import read_block
from frontend_support import connect_nbd
from harness.machine import wait_until
from maintenance_support import (
    block_copies,
    list_replicas,
    start_targets,
    start_with_one_group,
    wait_for_problem,
)
from recovery_support import BLOCK_SIZE, erase_metadata, make_block, recover_with_all_targets

QUEUED_BLOCKS = range(0, 500, 2)


def salvage_from(cluster, target_id):
    cluster.network.heal()
    start_targets(cluster, target_id)
    cluster.run("cluster", "confirm-metadata")
    return cluster.run_json("volume", "salvage", "data")["lost_ranges"]


@pytest.mark.parametrize("is_cut", [False, True], ids=["copy_blocked", "mirror_cut"])
def test_salvage_keeps_the_last_write_of_a_rejoined_replica(start_cluster, is_cut):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    handle = connect_nbd(cluster.serve("data").get_uri())
    block_copies(cluster, "target-1")
    handle.pwrite(make_block("last", 0), 0)
    cluster.kill("target-2")
    if is_cut:
        cluster.network.cut([cluster.get_host("target-1")], [cluster.get_host("target-2")])
    start_targets(cluster, "target-2")
    # It is acknowledged only in an epoch that target-2 has activated.
    handle.pwrite(make_block("rejoined", 1), BLOCK_SIZE)
    cluster.kill("target-1", "target-2")
    cluster.network.heal()
    start_targets(cluster, "target-2")
    cluster.run("cluster", "confirm-metadata")
    if list_replicas(cluster, "syncing"):
        assert cluster.run_json("volume", "salvage", "data")["lost_ranges"] == []
    assert read_block(handle, 0) == make_block("last", 0)


def write_deep_queue(cluster, mode):
    """Returns the node, whose writes are acknowledged and not yet settled."""
    handle = connect_nbd((server := cluster.serve("data", mode=mode)).get_uri())
    handle.pwrite(make_block("data", 1), BLOCK_SIZE)
    # All writes are sent before the first is acknowledged, so no request carries their settles.
    cluster.pause("target-2")
    for block in QUEUED_BLOCKS:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block("last", block))), block * BLOCK_SIZE)
    deadline = time.monotonic() + 0.05
    while time.monotonic() < deadline:
        handle.poll(1)
    cluster.resume("target-2")
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    return server


def check_deep_queue(cluster):
    reader = connect_nbd(cluster.serve("data", mode="read-only").get_uri())
    assert all(read_block(reader, block) == make_block("last", block) for block in QUEUED_BLOCKS)


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_salvage_keeps_a_deep_queue_of_a_detached_writer(start_cluster, mode):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    server = write_deep_queue(cluster, mode)
    cluster.kill("target-2")
    assert server.terminate() == 0
    cluster.kill("target-1")
    assert salvage_from(cluster, "target-2") == []
    check_deep_queue(cluster)


def test_salvage_keeps_a_deep_queue_after_a_metadata_recovery(start_cluster):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    server = write_deep_queue(cluster, "exclusive")
    cluster.kill("target-2")
    assert server.terminate() == 0
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.network.cut([cluster.get_host("target-1")], [cluster.get_host("target-2")])
    for process_id in ("target-2", "manager-1"):
        cluster.start(only=process_id)
    recover_with_all_targets(cluster)
    wait_until(lambda: list_replicas(cluster, "syncing"), "the rejoin")
    cluster.kill("target-1")
    wait_for_problem(cluster, wait_cause="no_current_copy")
    assert salvage_from(cluster, "target-2") == []
    check_deep_queue(cluster)

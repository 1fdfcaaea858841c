"""Large and small IO of several nodes, with verified data, while faults interrupt waiting transfers."""

import contextlib
import socket
import time

import nbd
import pytest

from frontend_support import connect_nbd
from harness.history import History
from harness.machine import TWINBLOCK
from harness.releases import parametrize_releases
from recovery_support import MIB

pytestmark = pytest.mark.slow

BULK_OPTIONS = {"max_request_blocks": 256, "queue_depth": 8, "rate": 100, "hot_fraction": 0.1}
LINK_RATE_MBIT = 200


@contextlib.contextmanager
def limit_node_link(cluster, recorder):
    with cluster.network.limit_links([f"src {recorder.host}", f"dst {recorder.host}"], LINK_RATE_MBIT):
        yield


@pytest.mark.parametrize("copy_count", [2, 3])
def test_target_faults_behind_a_full_link(start_cluster, copy_count):
    cluster = start_cluster(targets=4, drive_size="256M")
    names = [
        cluster.create_volume(name, "16M", sector_size=512, copies=copy_count) for name in ("shared", "own")
    ]
    shared, own = (History(cluster, name, block_count=4096) for name in names)
    bulk = shared.start_recorder("bulk", **BULK_OPTIONS)
    recorders = [
        bulk,
        shared.start_recorder("small", rate=300),
        own.start_recorder("exclusive", mode="exclusive", **BULK_OPTIONS),
    ]
    first_target, second_target = cluster.get_replica_targets("shared")[:2]
    with limit_node_link(cluster, bulk):
        time.sleep(2)
        cluster.kill(first_target)
        time.sleep(3)
        cluster.start(only=first_target)
        cluster.wait_until_healthy()
        cluster.pause(second_target)
        time.sleep(4)
        cluster.resume(second_target)
        time.sleep(2)
    for recorder in recorders:
        recorder.wait_for_writes()
        recorder.stop_without_errors()
    shared.check()
    own.check()


def test_paused_node_sends_no_waiting_transfer_over_later_writes(cluster):
    history = History(cluster, cluster.create_volume("data", "16M", sector_size=512))
    bulk = history.start_recorder("bulk", **BULK_OPTIONS, reattach=True)
    small = history.start_recorder("small", rate=300)
    with limit_node_link(cluster, bulk):
        time.sleep(2)
        bulk.process.pause()
        time.sleep(12)
        small.wait_for_writes()
        bulk.process.resume()
        time.sleep(2)
        history.fence("bulk")
        time.sleep(2)
    bulk.wait_for_writes()
    print(bulk.stop())
    small.stop_without_errors()
    history.check()


@pytest.mark.parametrize("drops_connections", [False, True])
def test_bulk_io_resumes_after_a_cut(cluster, drops_connections):
    history = History(cluster, cluster.create_volume("data", "16M", sector_size=512))
    bulk = history.start_recorder("bulk", **BULK_OPTIONS, mode="exclusive")
    with limit_node_link(cluster, bulk):
        time.sleep(2)
        cluster.network.cut([bulk.host])
        time.sleep(4)
        cluster.network.allow_new_connections() if drops_connections else cluster.network.heal()
        time.sleep(6)
    bulk.wait_for_writes()
    bulk.stop_without_errors()
    history.check()


@parametrize_releases(["1.3.0"])
@pytest.mark.parametrize("has_previous_targets", [False, True])
def test_bulk_io_of_both_releases(stopped_cluster, release_directory, has_previous_targets):
    cluster, previous_path = stopped_cluster, release_directory / "twinblock"
    cluster.binary_path = previous_path if has_previous_targets else TWINBLOCK
    cluster.start(targets=3, drive_size="256M")
    history = History(cluster, cluster.create_volume("data", "16M", sector_size=512))
    recorders = []
    for node, cluster.binary_path in (("previous", previous_path), ("current", TWINBLOCK)):
        recorders.append(history.start_recorder(node, **BULK_OPTIONS))
    with limit_node_link(cluster, recorders[1]):
        time.sleep(2)
        cluster.run("cluster", "restart")
    for recorder in recorders:
        recorder.wait_for_writes()
        recorder.stop_without_errors()
    history.check()


@pytest.mark.parametrize("ends_export", [False, True])
def test_abandoned_writes_behind_a_full_link_replace_no_later_write(cluster, ends_export):
    node_host, size_bytes = "127.4.200.1", 8 * MIB
    cluster.create_volume("data", "8M", sector_size=512)
    daemon = cluster.serve("data", mode="shared", node="slow", source_host=node_host)
    other_handle = connect_nbd(cluster.serve("data", mode="shared", node="fast").get_uri())
    with cluster.network.limit_links([f"src {node_host}"], 20):
        handle = connect_nbd(daemon.get_uri())
        old_data = nbd.Buffer.from_bytearray(bytearray(b"o" * MIB))
        for offset in range(0, size_bytes, MIB):
            handle.aio_pwrite(old_data, offset)
        deadline = time.monotonic() + 1
        while time.monotonic() < deadline:
            handle.poll(100)
        assert handle.aio_in_flight() > 0
        with socket.fromfd(handle.aio_get_fd(), socket.AF_UNIX, socket.SOCK_STREAM) as connection:
            connection.shutdown(socket.SHUT_RDWR)
        if ends_export:
            assert daemon.terminate() == 0
        other_handle.pwrite(b"n" * size_bytes, 0)
        time.sleep(7)  # The link time of all abandoned writes.
    cluster.verify_volume("data")
    assert other_handle.pread(size_bytes, 0).count(b"n") == size_bytes

"""Partial and one-way network cuts."""

import time

import nbd
import pytest

from harness.history import History
from harness.machine import wait_until
from operations_support import get_epochs

MANAGERS = ["127.1.0.0/16"]
BLOCK_SIZE = 4096


def connect(server):
    handle = nbd.NBD()
    handle.connect_uri(server.get_uri())
    return handle


def test_minority_of_one_client_and_one_target_makes_no_progress(cluster):
    history = History(cluster, cluster.create_volume("data"))
    majority = history.start_recorder("majority", nodes=2)
    minority = history.start_recorder(
        "minority", queue_depth=8, sector_write_weight=0, compare_and_write_weight=0
    )
    minority.wait_for_writes()
    fault_target = cluster.get_replica_targets("data")[0]
    others = [cluster.get_host(process) for process in cluster.list_process_ids() if process != fault_target]
    cluster.network.cut([minority.host, cluster.get_host(fault_target)], [*others, majority.host])
    time.sleep(12)
    cluster.network.heal()
    majority.stop_without_errors(2)
    summary = minority.stop()
    assert summary["error_count"] > 0 and summary["longest_stall_ms"] < 11_000, summary
    history.check()


@pytest.mark.parametrize("one_way", [False, True])
def test_one_client_cut_from_one_target_evicts_nothing(cluster, one_way):
    history = History(cluster, cluster.create_volume("data"))
    healthy = history.start_recorder("healthy", nodes=2)
    impaired = history.start_recorder("impaired", queue_depth=8)
    impaired.wait_for_writes()
    epochs = get_epochs(cluster, "data")
    fault_target = cluster.get_replica_targets("data")[1]
    cluster.network.cut([cluster.get_host(fault_target)], [impaired.host], one_way=one_way)
    time.sleep(12)
    assert get_epochs(cluster, "data") == epochs
    cluster.network.heal()
    # The others may wait for a block lock of the impaired node, until its fence.
    healthy.stop_without_errors(7)
    assert impaired.stop()["error_count"] > 0
    history.check()


def test_target_cut_from_several_clients_is_removed(cluster):
    history = History(cluster, cluster.create_volume("data"))
    recorders = [history.start_recorder(f"writer-{index}") for index in range(4)]
    fault_target = cluster.get_replica_targets("data")[0]
    cluster.network.cut([cluster.get_host(fault_target)], [recorder.host for recorder in recorders])
    cluster.wait_until_removed(fault_target, "data")
    time.sleep(1)
    for recorder in recorders:
        recorder.stop_without_errors(5)
    cluster.network.heal()
    history.check()


@pytest.mark.parametrize("direction", ["to_manager", "from_manager"])
def test_manager_cut_from_one_target(cluster, direction):
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("writer", nodes=3)
    fault_target = cluster.get_replica_targets("data")[0]
    ends = [[cluster.get_host(fault_target)], MANAGERS]
    cluster.network.cut(*(ends if direction == "to_manager" else reversed(ends)), one_way=True)
    cluster.wait_until_removed(fault_target, "data")
    cluster.wait_until_healthy()
    recorder.stop_without_errors(2)
    cluster.network.heal()
    history.check()


@pytest.mark.slow
def test_manager_cut_from_everything_fences_and_evicts_nobody(cluster):
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("writer", nodes=3)
    epochs = get_epochs(cluster, "data")
    cluster.network.cut(MANAGERS)
    time.sleep(12)
    cluster.network.heal()
    cluster.wait_until_healthy()
    time.sleep(12)
    assert get_epochs(cluster, "data") == epochs
    recorder.stop_without_errors(0.5)
    history.check()


def test_node_cut_from_the_manager_alone_is_not_fenced(cluster):
    history = History(cluster, cluster.create_volume("data"))
    busy = history.start_recorder("busy")
    idle = history.start_recorder("idle", rate=0.01)
    cluster.network.cut([busy.host, idle.host], MANAGERS)
    time.sleep(11)
    assert len(cluster.show_volume("data")["attachments"]) == 2
    cluster.network.heal()
    busy.stop_without_errors(0.5)
    history.check()


@pytest.mark.parametrize("reached_replica", [0, 1])
def test_half_written_blocks_converge_and_never_revert(start_cluster, reached_replica):
    cluster = start_cluster(targets=2)
    cluster.create_volume("data", size="16M")
    writer_host, block_count = "127.4.0.200", 16
    writer = cluster.serve("data", node="writer", source_host=writer_host)
    writer_handle = connect(writer)
    reader_handle = connect(cluster.serve("data", node="reader", mode="read-only"))
    old_data, new_data = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE
    writer_handle.pwrite(old_data * block_count, 0)

    reached = cluster.get_replica_targets("data")[reached_replica]
    (missed,) = set(cluster.list_process_ids("target")) - {reached}
    cluster.network.cut([writer_host], [cluster.get_host(missed)])
    writer_handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(new_data * block_count)), 0)
    while writer_handle.aio_get_direction() & nbd.AIO_DIRECTION_WRITE:
        writer_handle.poll(100)
    wait_until(lambda: reader_handle.pread(BLOCK_SIZE, 0) == new_data, "the half-written block")
    writer.kill()

    # Nobody reads the other blocks or fences the writer, so only the targets' own repair can fix them.
    wait_until(lambda: cluster.run("volume", "verify", "data", check=False).returncode == 0, "equal copies")
    time.sleep(3)
    cluster.kill(reached)
    assert reader_handle.pread(BLOCK_SIZE * block_count, 0) == new_data * block_count

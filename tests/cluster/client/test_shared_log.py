"""Logs on fetch-and-add: examples/shared_log.c and its benchmark."""

import json

import pytest

from harness.machine import BINARY_DIRECTORY, scale_load, wait_until
from library_support import LibraryNode, run_program


def start_writer(cluster, name, message_count):
    return cluster.spawn(name, [BINARY_DIRECTORY / "shared_log", "log", name, *range(message_count)])


def read_counter(volume):
    return int.from_bytes(volume.read_block()[:8], "little")


def test_reader_skips_the_index_of_a_stopped_writer_permanently(cluster):
    cluster.create_volume("log")
    with LibraryNode(cluster, "stopped") as node:
        volume = node.attach_volume("log")
        assert volume.fetch_and_add(1) == 0
        assert run_program(cluster, "shared_log", "log", "node-1", "first") == "1 node-1: first\n"
        record = b"\1late".ljust(512, b"\0")
        assert volume.call_function("compare_and_write", 4096, bytes(512), record, 512) == "MISCOMPARE"
    assert run_program(cluster, "shared_log", "log", "reader") == "1 node-1: first\n"


def test_full_log_is_refused_and_stays_readable(cluster):
    cluster.create_volume("log", size="12K")
    writer = start_writer(cluster, "writer", 3)
    assert writer.wait() == 1 and "the log is full" in writer.stderr_path.read_text()
    assert run_program(cluster, "shared_log", "log", "reader") == "0 writer: 0\n1 writer: 1\n"


def test_log_keeps_each_record_once_while_writers_and_the_lock_owner_are_killed(cluster):
    cluster.create_volume("log")
    message_count = 400
    names = [f"writer-{index}" for index in range(scale_load(12, minimum=4))]
    with LibraryNode(cluster, "observer") as node:
        volume = node.attach_volume("log")
        lock_owner = cluster.get_replica_targets("log")[0]
        killed_writers = [start_writer(cluster, name, 20_000) for name in names[:2]]
        writers = [start_writer(cluster, name, message_count) for name in names[2:]]
        wait_until(lambda: read_counter(volume) >= 100, "the writers append", interval_seconds=0.002)
        for writer in killed_writers:
            writer.kill()
        cluster.kill(lock_owner)
    assert [writer.wait() for writer in writers] == [0] * len(writers)
    log = run_program(cluster, "shared_log", "log", "reader")
    assert all(log.startswith(writer.stdout_path.read_text()) for writer in writers)
    for name in names:
        messages = [int(line.split()[2]) for line in log.splitlines() if line.split()[1] == f"{name}:"]
        assert messages == list(range(len(messages) if name in names[:2] else message_count))
    cluster.wait_until_healthy()
    cluster.verify_volume("log")


@pytest.mark.parametrize("method", ["combining", "exact", "compare"])
def test_benchmark_verifies_its_records(cluster, method):
    cluster.create_volume("log", size="1G")
    assert (
        json.loads(run_program(cluster, "append_benchmark", "log", method, "4", "0.3"))["append_count"] >= 4
    )
    cluster.verify_volume("log")

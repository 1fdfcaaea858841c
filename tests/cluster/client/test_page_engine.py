"""examples/page_engine.cpp loses no record and tears no page, although it has no double-write buffer."""

import collections
import struct

import pytest

from harness.filtered_drive import VolatileCacheDrive
from harness.machine import BINARY_DIRECTORY, scale_load, wait_until
from harness.media import erase_cluster
from library_support import READ_ONLY, LibraryNode, run_program

RECORD_WRITTEN, RECORD_SKIPPED = 1, 2
APPEND_INTERVAL_MS = 50


def parse_rows(text):
    return [tuple(map(int, line.split())) for line in text.splitlines()]


def read_counter(volume):
    return int.from_bytes(volume.read_block()[:8], "little")


def read_log_records(volume):
    """Returns (index, page, amount) for each record that is not skipped."""
    records = set()
    for index in range(read_counter(volume)):
        state, page_index, amount = struct.unpack_from("<3Q", volume.read_block((1 + index) * 4096))
        assert state in (RECORD_WRITTEN, RECORD_SKIPPED)
        if state == RECORD_WRITTEN:
            records.add((index, page_index, amount))
    return records


def compute_pages(records):
    amounts = collections.defaultdict(list)
    for _, page_index, amount in records:
        amounts[page_index].append(amount)
    return [(page_index, len(values), sum(values)) for page_index, values in sorted(amounts.items())]


class Engine:
    def __init__(self, cluster):
        self.cluster = cluster
        self.writers, self.flushers = [], []

    def start_process(self, processes, command, *arguments):
        name = f"{command}-{len(processes)}"
        processes.append(
            self.cluster.spawn(name, [BINARY_DIRECTORY / "page_engine", command, name, *arguments])
        )
        return processes[-1]

    def start_writers(self, count):
        writers = [self.start_process(self.writers, "append", APPEND_INTERVAL_MS) for _ in range(count)]
        wait_until(lambda: all(writer.stdout_path.read_text() for writer in writers), "each writer appends")
        return writers

    def start_flusher(self):
        return self.start_process(self.flushers, "follow")

    def wait_for_checkpoint(self):
        """Waits until the pages contain a record that was reserved after this call."""
        with LibraryNode(self.cluster, "observer") as node:
            log, pages = (
                node.attach_volume(name, mode=READ_ONLY, io_timeout_ms=60_000) for name in ("log", "pages")
            )
            end_index = read_counter(log)
            wait_until(lambda: read_counter(pages) > end_index, "the flusher passes the end of the log")

    def kill_processes(self):
        for process in self.writers + self.flushers:
            process.kill()

    def check_recovery(self):
        self.kill_processes()
        pages = parse_rows(run_program(self.cluster, "page_engine", "recover", "recovery"))
        with LibraryNode(self.cluster, "checker") as node:
            records = read_log_records(node.attach_volume("log"))
        acknowledged = [row for writer in self.writers for row in parse_rows(writer.stdout_path.read_text())]
        assert len(set(acknowledged)) == len(acknowledged) and set(acknowledged) <= records
        assert len(records) - len(acknowledged) <= len(self.writers)  # Each had at most one in flight.
        assert pages == compute_pages(records)
        assert not any("torn" in flusher.stderr_path.read_text() for flusher in self.flushers)
        self.cluster.wait_until_healthy()
        for name in ("log", "pages"):
            self.cluster.verify_volume(name)


def create_engine(cluster):
    cluster.create_volume("log", "1G")
    cluster.create_volume("pages", "16M")
    return Engine(cluster)


@pytest.mark.slow
def test_engine_recovers_while_writers_flushers_and_targets_are_killed_and_paused(cluster):
    engine = create_engine(cluster)
    writers = engine.start_writers(scale_load(64, minimum=8))
    flusher = engine.start_flusher()
    engine.wait_for_checkpoint()

    for writer in writers[:2]:
        writer.kill()
    for process in (*writers[2:4], flusher):
        process.pause()
    successor = engine.start_flusher()
    engine.wait_for_checkpoint()
    for process in (*writers[2:4], flusher):
        process.resume()
    assert flusher.wait() == 1 and "fenced" in flusher.stderr_path.read_text()

    target_id = cluster.get_replica_targets("log")[0]
    cluster.kill(target_id)
    successor.kill()
    engine.start_flusher()
    engine.wait_for_checkpoint()
    cluster.start()
    cluster.wait_until_healthy()

    target_id = cluster.get_replica_targets("pages")[0]
    cluster.pause(target_id)
    engine.wait_for_checkpoint()
    cluster.resume(target_id)
    engine.check_recovery()


@pytest.mark.slow
def test_engine_recovers_after_all_drives_lose_power(start_cluster, request):
    cluster = start_cluster(targets=2, drive_size="2G")
    target_ids = cluster.list_process_ids("target")
    erase_cluster(cluster)
    drives = [VolatileCacheDrive(cluster, target_id, 4096) for target_id in target_ids]
    for drive in drives:
        request.addfinalizer(drive.detach_device)
    cluster.start()
    engine = create_engine(cluster)
    for _ in range(2):
        engine.start_writers(scale_load(64, minimum=8))
        engine.start_flusher()
        engine.wait_for_checkpoint()
        cluster.kill(*cluster.list_process_ids())
        engine.kill_processes()
        for drive in drives:
            drive.drop_unsynced_writes()
        cluster.start()
        engine.check_recovery()

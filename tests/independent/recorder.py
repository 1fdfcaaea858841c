"""Runs one client node and records each request and its result as a line of JSON.

Each written sector is a hash of (volume, sector number, tag), and each request has a unique tag. A read is
recorded as one tag per sector: 0 for zeros, and -1 for bytes that no request can have written there.
"""

import argparse
import hashlib
import itertools
import json
import random
import signal
import socket
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

from clients import AttachError, attach_volume, fence_node
from queues import SECTOR_SIZE

VOLUME_SIZE = "1G"
EXTENT_SECTOR_COUNT = 32
# Each extent of 4 blocks crosses a multiple of 2 MiB. Hot extents cause contention; cold ones keep old data.
EXTENT_SECTORS = [index * 4096 - 16 for index in range(1, 512)]
HOT_EXTENT_SECTORS = EXTENT_SECTORS[31::64]
# A long request covers a hot extent and up to this many sectors on each side.
MARGIN_SECTOR_COUNT = 320
# Long reads are more frequent, because from 64 KiB they may choose either replica.
LONG_REQUEST_FRACTIONS = {"read": 0.015, "write": 0.003, "discard": 0.003, "compare_and_write": 0}
# A node that keeps writing one range may take a faster path, which other writers must interrupt.
BURST_FRACTION, BURST_WRITE_COUNT = 0.02, 24
MAX_CONSECUTIVE_ERRORS = 4
TICK_SECONDS, MIN_PAUSE_SECONDS = 0.05, 0.25


class Record:
    def __init__(self, path):
        self.file, self.lock = open(path, "a", buffering=1), threading.Lock()

    def append_event(self, kind, start, **fields):
        event = {"kind": kind, "start": start, "end": time.time(), "host": socket.gethostname(), **fields}
        with self.lock:
            self.file.write(json.dumps(event) + "\n")


class Recorder:
    def __init__(self, options):
        self.options, self.record = options, Record(options.output)
        self.tags = itertools.count(random.getrandbits(36) << 26 | 1)
        self.is_stopping, self.identity = False, None

    def is_resending(self):
        return "," in self.options.interface

    def encode_sectors(self, first_sector, tags):
        return b"".join(
            (
                tag.to_bytes(8, "little")
                + hashlib.shake_128(f"{self.options.volume} {sector} {tag}".encode()).digest(SECTOR_SIZE - 8)
                if tag > 0
                else bytes(SECTOR_SIZE)
            )
            for sector, tag in enumerate(tags, first_sector)
        )

    def decode_sectors(self, first_sector, count, data):
        tags = []
        for index in range(count):
            content = data[index * SECTOR_SIZE : (index + 1) * SECTOR_SIZE]
            tag = int.from_bytes(content[:8], "little")
            tags.append(tag if content == self.encode_sectors(first_sector + index, [tag]) else -1)
        return tags

    def execute_request(self, queue, kind, sector, count, expected=None):
        """Returns (status, tags). The status "disconnected" means that no reply arrived."""
        # The record counts in 512 bytes. A queue with larger sectors gets the enclosing range.
        alignment = queue.sector_size // SECTOR_SIZE
        sector, count = sector - sector % alignment, count + sector % alignment
        count += -count % alignment
        tags = [0 if kind in ("read", "discard") else next(self.tags)] * count
        if kind in ("read", "discard"):
            arguments = [count * SECTOR_SIZE]
        else:
            arguments = [self.encode_sectors(sector, values) for values in (expected, tags) if values]
        start = time.time()
        try:
            status, data = getattr(queue, kind)(sector * SECTOR_SIZE, *arguments)
        except OSError:
            status = "disconnected"
        end = time.time()
        if kind == "read" and status == "ok":
            tags = self.decode_sectors(sector, count, data)
        fields = {"end": end, "status": status, "sector": sector, "tags": tags, "expected": expected}
        self.record.append_event(kind, start, **self.identity, **fields)
        return status, tags

    def execute_write_burst(self, queue, first_sector):
        """Writes two adjacent blocks without a delay, and reads some of the writes back."""
        for _ in range(BURST_WRITE_COUNT):
            sector = first_sector + random.choice([0, 8])
            for kind in ["write", "read"][: random.randint(1, 2)]:
                if (status := self.execute_request(queue, kind, sector, 8)[0]) != "ok":
                    return status
        return "ok"

    def execute_random_request(self, queue, has_compare_and_write):
        kinds = ["read", "write", "discard", "compare_and_write"]
        weights = [1, 0, 0, 0] if self.options.mode == "read-only" else [8, 8, 1, 3 * has_compare_and_write]
        kind = random.choices(kinds, weights)[0]
        extent_sector = random.choice(HOT_EXTENT_SECTORS if random.random() < 0.6 else EXTENT_SECTORS)
        if kind == "write" and random.random() < BURST_FRACTION:
            return self.execute_write_burst(queue, extent_sector + random.choice([0, 16]))
        block_offset, shape = random.randrange(4) * 8, random.random()
        if shape < LONG_REQUEST_FRACTIONS[kind]:
            extent_sector = random.choice(HOT_EXTENT_SECTORS)
            first = -random.randrange(MARGIN_SECTOR_COUNT)
            last = EXTENT_SECTOR_COUNT + random.randrange(MARGIN_SECTOR_COUNT)
        elif shape < 0.5:
            first, last = block_offset, block_offset + 8
        elif shape < 0.8 or kind == "compare_and_write":
            first, last = sorted(random.sample(range(block_offset, block_offset + 9), 2))
        else:
            first, last = sorted(random.sample(range(0, EXTENT_SECTOR_COUNT + 1, random.choice([1, 8])), 2))
        sector, count, expected = extent_sector + first, last - first, None
        if kind == "compare_and_write":
            status, expected = self.execute_request(queue, "read", sector, count)
            if status != "ok":
                return status
        return self.execute_request(queue, kind, sector, count, expected)[0]

    def execute_disjoint_request(self, queue, worker_index):
        """As in a file system, no two requests in flight overlap."""
        sector = EXTENT_SECTORS[worker_index] + random.randrange(3) * 8
        kind = random.choice(["read", "write", "write", "discard"])
        return self.execute_request(queue, kind, sector, random.choice([1, 8, 16]))[0]

    def run_worker(self, attachment, queue, worker_index):
        error_count = 0
        while not self.is_stopping and error_count < MAX_CONSECUTIVE_ERRORS:
            if self.options.disjoint:
                status = self.execute_disjoint_request(queue, worker_index)
            else:
                status = self.execute_random_request(queue, attachment.has_compare_and_write)
            error_count = 0 if status in ("ok", "miscompare") else error_count + 1
            if status == "disconnected":
                return
            time.sleep(random.random() * 2 * self.options.interval_seconds)

    def read_all_extents(self, queue):
        for sector in EXTENT_SECTORS:
            margin = MARGIN_SECTOR_COUNT if sector in HOT_EXTENT_SECTORS else 0
            first, count = sector - margin, EXTENT_SECTOR_COUNT + 2 * margin
            if self.execute_request(queue, "read", first, count)[0] == "ok":
                continue
            if self.options.mode == "read-only":
                print(f"the read of {count} sectors at sector {first} failed", file=sys.stderr)
                return False
            for block_sector in range(first, first + count, 8):
                if self.execute_request(queue, "read", block_sector, 8)[0] != "ok":
                    self.execute_request(queue, "write", block_sector, 8)
        return True

    def run_attachment(self):
        """Returns False if a read of --read-back has failed."""
        options, start = self.options, time.time()
        attachment = attach_volume(
            options.interface, options.volume, options.node, options.mode, options.preempt
        )
        # The reconnect of a resending client is no new attachment, so a fence still applies to it.
        if self.identity is None or not self.is_resending():
            self.identity = {"volume": options.volume, "node": options.node, "attachment": next(self.tags)}
            details = {
                "interface": options.interface.split(",")[0],
                "mode": options.mode,
                "pid": attachment.pid,
            }
            self.record.append_event("attach", start, **self.identity, **details)
        try:
            if options.idle:
                signal.sigwait([signal.SIGCONT])
                options.idle = False
            if options.read_back:
                return self.read_all_extents(attachment.open_queue())
            if options.reserve:
                start = time.time()
                attachment.reserve_volume()
                self.record.append_event("reservation", start, **self.identity)
            queues = [attachment.open_queue() for _ in range(options.threads)]
            with ThreadPoolExecutor(options.threads) as executor:
                workers = [
                    executor.submit(self.run_worker, attachment, queue, index)
                    for index, queue in enumerate(queues)
                ]
                # Python runs no handler for a signal that arrives just before a wait, until that wait ends.
                while wait(workers, TICK_SECONDS).not_done:
                    pass
            for worker in workers:
                worker.result()
            return True
        finally:
            start = time.time()
            if attachment.detach():
                self.record.append_event("detach", start, **self.identity)

    def record_pauses(self):
        """The host of a virtual machine can pause a client too, and the promised 10 s exclude that time."""
        while True:
            wake_time = time.time() + TICK_SECONDS
            time.sleep(TICK_SECONDS)
            if time.time() - wake_time > MIN_PAUSE_SECONDS:
                self.record.append_event("pause", wake_time, node=self.options.node)

    def run_until_stopped(self):
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCONT] if self.options.idle else [])
        threading.Thread(target=self.record_pauses, daemon=True).start()
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "is_stopping", True))
        while not self.is_stopping:
            try:
                is_complete = self.run_attachment()
                if self.options.once or self.options.read_back:
                    return 0 if is_complete else 1
            except (AttachError, OSError) as error:
                print(f"{self.options.node}: {error}", file=sys.stderr)
                time.sleep(0.5)
            if not self.is_stopping and not self.is_resending():
                fence_node(self.record, self.options.volume, self.options.node)
        return 0


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("volume")
    parser.add_argument("node")
    parser.add_argument(
        "interface", help="library, nbd, nvme, a block device, or a ResendingAttachment endpoint"
    )
    parser.add_argument("mode", choices=["exclusive", "shared", "read-only"])
    parser.add_argument("output")
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--interval-seconds", type=float, default=0.008, help="mean delay between requests")
    parser.add_argument("--preempt", action="store_true", help="fence conflicting attachments")
    parser.add_argument("--reserve", action="store_true", help="take a write-exclusive reservation (library)")
    parser.add_argument("--disjoint", action="store_true", help="give each thread its own blocks")
    parser.add_argument("--idle", action="store_true", help="attach, and send no request before SIGCONT")
    parser.add_argument("--once", action="store_true", help="exit when the first attachment has failed")
    parser.add_argument(
        "--read-back", action="store_true", help="read every extent once; a writer replaces unreadable blocks"
    )
    return parser.parse_args()


if __name__ == "__main__":
    sys.exit(Recorder(parse_arguments()).run_until_stopped())

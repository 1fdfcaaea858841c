"""Applies years of routine operations to one cluster under verified load, and compares its speed."""

import argparse
import collections
import concurrent.futures
import contextlib
import ctypes
import json
import random
import statistics
import sys
import time

from harness.cluster import Cluster
from harness.history import History
from harness.machine import TWINBLOCK, create_work_directory, get_memory_mib, wait_until
from harness.network import enter_network_namespace
from operations_support import ApiClient

FULL_COUNTS = {
    "attaches": 300_000,
    "failovers": 1000,
    "resizes": 5000,
    "discards": 10_000_000,
    "revocations": 55_000,
}
THREAD_COUNTS = {"attaches": 4, "resizes": 1, "discards": 8, "revocations": 4}
FAILOVERS_PER_ROUND = 4
BLOCK_BYTES = 4096
RESIZE_STEP_BYTES = 1 << 20
DISCARDED_VOLUME_BYTES = 64 << 30
BENCH_RUN_COUNT = 5
MIN_SPEED_RATIO = 0.9
MODE_SHARED = 1


class AttachOptions(ctypes.Structure):
    _fields_ = [
        ("mode", ctypes.c_int),
        ("preempt", ctypes.c_bool),
        ("io_timeout_ms", ctypes.c_uint32),
        ("attach_timeout_ms", ctypes.c_uint32),
    ]


class NodeOptions(ctypes.Structure):
    _fields_ = [
        ("cluster_path", ctypes.c_char_p),
        ("node_name", ctypes.c_char_p),
        ("threading", ctypes.c_int),
    ]


class LibraryNode:
    """A node of libtwinblock. Threads may share it."""

    def __init__(self, cluster, name):
        self.library, self.handle = (
            ctypes.CDLL(str(TWINBLOCK.parents[1] / "lib/libtwinblock.so")),
            ctypes.c_void_p(),
        )
        options = NodeOptions(bytes(cluster.directory), name.encode())
        self.call_function("open_node", ctypes.byref(options), ctypes.byref(self.handle))

    def call_function(self, name, *arguments):
        if getattr(self.library, f"twinblock_{name}")(*arguments) != 0:
            self.library.twinblock_get_last_error.restype = ctypes.c_char_p
            raise RuntimeError(f"twinblock_{name} failed: {self.library.twinblock_get_last_error().decode()}")

    @contextlib.contextmanager
    def attach_volume(self, name):
        volume = ctypes.c_void_p()
        self.call_function(
            "attach",
            self.handle,
            name.encode(),
            ctypes.byref(AttachOptions(MODE_SHARED)),
            ctypes.byref(volume),
        )
        yield volume
        self.call_function("detach", volume)

    def close(self):
        self.call_function("close_node", self.handle)


class Endurance:
    def __init__(self, cluster, node, seed):
        self.cluster, self.node, self.random = cluster, node, random.Random(seed)
        self.totals = collections.Counter()
        self.size_bytes = RESIZE_STEP_BYTES
        cluster.create_volume("resized", self.size_bytes)
        cluster.create_volume("discarded", DISCARDED_VOLUME_BYTES)

    def send_requests(self, method, path, bodies):
        api = ApiClient(self.cluster, self.cluster.directory / "administrator.pem")
        for body in bodies:
            status, reply = api.send_request(method, path, body)
            assert status == 200, (path, body, reply)

    def run_attaches(self, count):
        for _ in range(count):
            with self.node.attach_volume("resized"):
                pass

    def run_resizes(self, count):
        sizes = [self.size_bytes + (index + 1) * RESIZE_STEP_BYTES for index in range(count)]
        self.send_requests("PATCH", "/v1/volumes/resized", ({"size_bytes": size} for size in sizes))
        self.size_bytes += count * RESIZE_STEP_BYTES

    def run_discards(self, count):
        with self.node.attach_volume("discarded") as volume:
            for _ in range(count):
                offset_bytes = self.random.randrange(0, DISCARDED_VOLUME_BYTES, BLOCK_BYTES)
                self.node.call_function(
                    "discard", volume, ctypes.c_uint64(offset_bytes), ctypes.c_uint64(BLOCK_BYTES)
                )

    def run_revocations(self, count):
        bodies = ({"certificate_serial": self.random.randrange(1, 1 << 63)} for _ in range(count))
        self.send_requests("POST", "/v1/revocations", bodies)

    def run_failovers(self, count):
        """Kills the leader and a target in turn. target-1 stays up, so that a leak accumulates."""
        for index in range(count):
            self.cluster.kill(
                f"target-{self.random.randint(2, 4)}" if index % 2 else self.cluster.get_leader()
            )
            self.cluster.wait_until_healthy(300)
            self.cluster.start()
        self.totals["failovers"] += count

    def run_round(self, counts):
        """Records on a new volume, so that the history stays small."""
        history = History(self.cluster, self.cluster.create_volume("recorded"))
        recorder = history.start_recorder("recorder", nodes=4, rate=500)
        with concurrent.futures.ThreadPoolExecutor(sum(THREAD_COUNTS.values())) as executor:
            futures = [
                executor.submit(getattr(self, f"run_{name}"), split_count(counts[name], thread_count, index))
                for name, thread_count in THREAD_COUNTS.items()
                for index in range(thread_count)
            ]
        for future in futures:
            future.result()
        self.totals.update({name: counts[name] for name in THREAD_COUNTS})
        self.run_failovers(counts["failovers"])
        stall_ms = recorder.stop_without_errors()["longest_stall_ms"]
        self.totals["longest_stall_ms"] = max(self.totals["longest_stall_ms"], stall_ms)
        self.totals["checked_operations"] += history.check()["operations"]
        self.cluster.run("volume", "delete", "recorded")
        for path in history.paths:
            path.unlink()

    def run_rounds(self, counts):
        round_count = max(1, counts["failovers"] // FAILOVERS_PER_ROUND)
        for index in range(round_count):
            start_time = time.monotonic()
            self.run_round({name: split_count(count, round_count, index) for name, count in counts.items()})
            memory = {
                f"{name}_memory_mib": get_memory_mib(self.cluster.get_pid(name))
                for name in ("target-1", "etcd-1")
            }
            print(
                json.dumps({**self.totals, **memory, "round_seconds": round(time.monotonic() - start_time)}),
                flush=True,
            )
        assert self.cluster.show_volume("resized")["size_bytes"] == self.size_bytes
        for name in ("resized", "discarded"):
            self.cluster.verify_volume(name)


def split_count(count, part_count, index):
    return len(range(index, count, part_count))


def measure_iops(clusters, seconds):
    """Returns the median of each cluster. The runs alternate, so that other load affects all alike."""
    rounds = [
        [
            cluster.run_json("bench", clients=2, queue_depth=16, seconds=seconds)["iops"]
            for cluster in clusters
        ]
        for _ in range(BENCH_RUN_COUNT)
    ]
    print(json.dumps({"bench_iops": rounds}), flush=True)
    return [statistics.median(samples) for samples in zip(*rounds)]


@contextlib.contextmanager
def start_cluster(network, drive_size):
    with create_work_directory() as work_directory, contextlib.closing(
        Cluster(work_directory, network)
    ) as cluster:
        cluster.start(managers=3, targets=4, drive_size=drive_size, overcommit=100)
        yield cluster


def parse_options():
    parser = argparse.ArgumentParser(prog="scripts/test-endurance", description=__doc__)
    for name, count in FULL_COUNTS.items():
        parser.add_argument(f"--{name}", type=int, default=count, help="default: %(default)s")
    parser.add_argument("--percent", type=float, default=100, help="scales all counts")
    parser.add_argument("--bench-seconds", type=int, default=20, help="of each benchmark run")
    parser.add_argument("--drive-size", default="4G")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    for name in (*FULL_COUNTS, "percent"):
        if getattr(options, name) < 0:
            parser.error(f"--{name} must not be negative")
    return options


def main():
    options = parse_options()
    counts = {name: round(getattr(options, name) * options.percent / 100) for name in FULL_COUNTS}
    with contextlib.ExitStack() as stack:
        network = stack.enter_context(enter_network_namespace())
        cluster = stack.enter_context(start_cluster(network, options.drive_size))
        with contextlib.closing(LibraryNode(cluster, "endurance")) as node:
            endurance = Endurance(cluster, node, options.seed)
            endurance.run_rounds(counts)
        # Failovers have moved replicas to the target that stayed up.
        cluster.run("cluster", "rebalance")
        wait_until(lambda: cluster.get_status()["pending_move_count"] == 0, "the rebalance", 600)
        new_cluster = stack.enter_context(start_cluster(network, options.drive_size))
        iops, new_cluster_iops = measure_iops([cluster, new_cluster], options.bench_seconds)
    print(json.dumps({**endurance.totals, "iops": iops, "new_cluster_iops": new_cluster_iops}))
    return 0 if iops >= MIN_SPEED_RATIO * new_cluster_iops else 1


if __name__ == "__main__":
    sys.exit(main())

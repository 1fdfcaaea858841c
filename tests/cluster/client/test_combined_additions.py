"""Additions with TWINBLOCK_IO_ALLOW_GAPS, which the holder of a block lock writes together (L10)."""

import ctypes
import struct
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor

from harness.machine import wait_until
from library_support import ACQUIRE, PREEMPT_AND_ABORT, REGISTER
from operations_support import scrape_metrics

ALLOW_GAPS = 1
WRITE_EXCLUSIVE_REGISTRANTS_ONLY = 3
BLOCKER_HOST, HOLDER_HOST, TARGET_SUBNET = "127.4.0.1", "127.4.0.2", "127.3.0.0/16"
QUEUING_SECONDS = 0.3


def add_with_gaps(volume, addend):
    return volume.call_function("fetch_and_add", 0, addend, ALLOW_GAPS, ctypes.byref(ctypes.c_uint64()))


def read_counter(volume):
    return int.from_bytes(volume.read_block()[:8], "little")


def change_shared_reservation(volume, action, current_key, other_key=0):
    change = struct.pack("iiQQ8x", action, WRITE_EXCLUSIVE_REGISTRANTS_ONLY, current_key, other_key)
    assert volume.call_function("change_reservation", change) == "OK"


def count_block_locks(cluster):
    configs = [cluster.directory / name / "config.toml" for name in cluster.list_process_ids("target")]
    metrics = [scrape_metrics(tomllib.loads(path.read_text())["metrics_listen"]) for path in configs]
    return sum(sample.value for samples in metrics for sample in samples["twinblock_target_block_locks"])


def test_addition_of_a_preempted_node_takes_no_effect_after_the_preemption(start_cluster, open_node):
    cluster = start_cluster(targets=2)
    cluster.create_volume("data", "16M")
    hosts = {"blocker": BLOCKER_HOST, "holder": HOLDER_HOST, "victim": None, "successor": None}
    volumes = [open_node(name, host).attach_volume("data") for name, host in hosts.items()]
    blocker, holder, victim, successor = volumes
    for key, volume in enumerate(volumes, 1):
        volume.change_reservation(REGISTER, other_key=key)
    change_shared_reservation(successor, ACQUIRE, current_key=4)

    with ThreadPoolExecutor() as executor:
        cluster.network.cut([TARGET_SUBNET], [BLOCKER_HOST], one_way=True)
        blocking_statuses = blocker.submit_write(b"b" * 512, 512)
        wait_until(lambda: count_block_locks(cluster) == 2, "both replicas grant the lock")
        holder_addition = executor.submit(add_with_gaps, holder, 1)
        time.sleep(QUEUING_SECONDS)
        executor.submit(add_with_gaps, victim, 1 << 32)
        time.sleep(QUEUING_SECONDS)
        # One transaction moves the cut, so the holder does not receive its grant with the victim's addend.
        cluster.network.run_nft(
            "flush chain ip faults input",
            f"add rule ip faults input ip saddr {TARGET_SUBNET} ip daddr {HOLDER_HOST} drop",
        )
        assert blocking_statuses.get(timeout=10) == "OK"
        time.sleep(QUEUING_SECONDS)
        change_shared_reservation(successor, PREEMPT_AND_ABORT, current_key=4, other_key=3)
        victim_sum = read_counter(successor) >> 32
        cluster.network.heal()
        assert holder_addition.result() == "OK"
    counter = read_counter(successor)
    assert counter >> 32 == victim_sum


def test_planned_layout_change_repeats_no_addition(start_cluster, open_node):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", "16M", stripe_width=1)
    volumes = [open_node(name).attach_volume("data") for name in ("a", "b")]
    stop_event = threading.Event()

    def run_additions(volume):
        addition_count = 0
        while not stop_event.is_set():
            assert add_with_gaps(volume, 1) == "OK"
            addition_count += 1
        return addition_count

    with ThreadPoolExecutor(8) as executor:
        addition_counts = executor.map(run_additions, 4 * volumes)
        try:
            for copy_count in 15 * [3, 2]:
                cluster.run("volume", "update", "data", copies=copy_count)
                cluster.wait_until_healthy()
        finally:
            stop_event.set()
    expected_counter, counter = sum(addition_counts), read_counter(volumes[0])
    assert counter == expected_counter

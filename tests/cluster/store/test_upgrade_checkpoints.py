"""The targets crash in each of the first checkpoints after an upgrade, which convert earlier log zones."""

import concurrent.futures
import contextlib
import random
import re
import threading
import urllib.request

import nbd

from harness.filtered_drive import FilteredDrive
from harness.machine import TWINBLOCK, wait_until
from harness.media import erase_cluster
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release, supported_releases
from recovery_support import BLOCK_SIZE, MIB, fill_volume, make_block, open_volume
from upgrade_support import install_binary, wait_for_highest_feature_level

VOLUME_MIB = 88
BLOCK_COUNT = VOLUME_MIB * MIB // BLOCK_SIZE
QUEUE_DEPTH = 64
CRASH_COUNT = 6


class OverwriteLoad:
    """Knows the labels that each block may have."""

    def __init__(self, handle):
        self.handle = handle
        self.labels = [{"data"} for _ in range(BLOCK_COUNT)]
        self.should_stop = threading.Event()
        self.random = random.Random(1)
        self.batch_count = 0

    def write_batch(self):
        self.batch_count += 1
        label = f"batch-{self.batch_count}"
        cookies = {
            block: self.handle.aio_pwrite(make_block(label, block), block * BLOCK_SIZE)
            for block in self.random.sample(range(BLOCK_COUNT), QUEUE_DEPTH)
        }
        while self.handle.aio_in_flight() > 0:
            self.handle.poll(-1)
        for block, cookie in cookies.items():
            try:
                self.handle.aio_command_completed(cookie)
                self.labels[block] = {label}
            except nbd.Error:  # The outage has exceeded the IO timeout.
                self.labels[block].add(label)

    def write_until_stopped(self):
        while not self.should_stop.is_set():
            self.write_batch()

    def check_content(self):
        for offset in range(0, VOLUME_MIB * MIB, MIB):
            data = self.handle.pread(MIB, offset)
            for start in range(0, MIB, BLOCK_SIZE):
                block = (offset + start) // BLOCK_SIZE
                expected_contents = [make_block(label, block) for label in self.labels[block]]
                assert data[start : start + BLOCK_SIZE] in expected_contents, block


def read_store_counters(address):
    """Faster than scrape_metrics(), which can take longer than a checkpoint."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=60) as response:
        samples = re.findall(r"^twinblock_store_(\w+)\S* (\S+)$", response.read().decode(), re.MULTILINE)
    return {name: float(value) for name, value in samples}


def wait_for_checkpoint(address):
    """Returns once writes have run beside the evacuation of a checkpoint, or else after two checkpoints."""
    first = previous = read_store_counters(address)

    def is_evacuating():
        nonlocal previous
        current = read_store_counters(address)
        if current["checkpoints_total"] != previous["checkpoints_total"]:
            previous = current
        has_evacuated = current["evacuated_bytes_total"] > previous["evacuated_bytes_total"]
        has_tail = current["log_tail_bytes"] > 100 * BLOCK_SIZE
        return (has_evacuated and has_tail) or current["checkpoints_total"] >= first["checkpoints_total"] + 2

    wait_until(is_evacuating, "a checkpoint", interval_seconds=0.001)


def restart_cluster(cluster, binary_path):
    cluster.kill(*cluster.list_process_ids())
    install_binary(cluster, binary_path)
    cluster.start()
    cluster.wait_until_healthy()


def start_with_earlier_log_zones(cluster, request, release_directory):
    """Fills the volume under release 1.1.0, and restarts the cluster from `release_directory`."""
    install_binary(cluster, PREVIOUS_TWINBLOCK)
    cluster.start(targets=2, drive_size="128M", log_size="24M", overcommit=2)
    target_ids = cluster.list_process_ids("target")
    erase_cluster(cluster)
    # Only aligned log zones are converted, and slow reads prolong the checkpoints.
    for target_id in target_ids:
        drive = FilteredDrive(cluster, target_id, ["delay"], ["rdelay=2ms"], sector_bytes=BLOCK_SIZE)
        request.addfinalizer(drive.detach_device)
    cluster.start()
    fill_volume(cluster, cluster.create_volume("data", f"{VOLUME_MIB}M"), VOLUME_MIB * MIB)
    restart_cluster(cluster, release_directory / "twinblock")


@contextlib.contextmanager
def run_checked_load(cluster):
    """Overwrites the volume during the body, and then checks its content and each copy."""
    with open_volume(cluster, "data") as handle, concurrent.futures.ThreadPoolExecutor() as executor:
        load = OverwriteLoad(handle)
        writer = executor.submit(load.write_until_stopped)
        try:
            yield
        finally:
            load.should_stop.set()
        writer.result()
        cluster.wait_until_healthy()
        # It reads each copy alone, and repairs nothing. The logs would show an earlier repair.
        cluster.verify_volume("data")
        for target_id in cluster.list_process_ids("target"):
            assert not re.search("checksum|cannot verify|is damaged|were shared", cluster.read_log(target_id))
        load.check_content()


def crash_in_checkpoints(cluster, target_ids):
    for _ in range(CRASH_COUNT):
        wait_for_checkpoint(cluster.get_target_status(target_ids[0])["metrics_address"])
        cluster.kill(*target_ids)
        cluster.start()
    wait_for_checkpoint(cluster.get_target_status(target_ids[0])["metrics_address"])


@needs_previous_release
@supported_releases
def test_crashes_in_the_first_checkpoints_leave_each_copy_intact(stopped_cluster, request, release_directory):
    cluster = stopped_cluster
    start_with_earlier_log_zones(cluster, request, release_directory)
    restart_cluster(cluster, TWINBLOCK)
    with run_checked_load(cluster):
        crash_in_checkpoints(cluster, cluster.list_process_ids("target"))


@needs_previous_release
@supported_releases
def test_serving_cluster_upgrades_despite_crashes_in_the_first_checkpoints(
    stopped_cluster, request, release_directory
):
    cluster = stopped_cluster
    start_with_earlier_log_zones(cluster, request, release_directory)
    with run_checked_load(cluster):
        install_binary(cluster, TWINBLOCK)
        for process_id in ("manager-1", *cluster.list_process_ids("target")):
            cluster.kill(process_id)
            cluster.start()
            if process_id.startswith("target"):
                crash_in_checkpoints(cluster, [process_id])
            cluster.wait_until_healthy()
        wait_for_highest_feature_level(cluster)

"""Every target loses power under load, on drives that drop what was not synced."""

import os
import time

import pytest

from drive_support import read_bytes
from harness.filtered_drive import VolatileCacheDrive
from harness.history import History
from harness.machine import wait_until
from harness.media import erase_cluster
from maintenance_support import get_config_path
from operations_support import edit_config, scrape_metrics
from recovery_support import MIB

SINGLE_UNIT_FLAG_OFFSET = 46


@pytest.mark.parametrize("is_buffered, sector_bytes", [(False, 512), (False, 4096), (True, 4096)])
def test_acknowledged_writes_survive_a_site_power_loss(start_cluster, request, is_buffered, sector_bytes):
    cluster = start_cluster(targets=2, drive_size="128M", buffered_io=is_buffered)
    target_ids = cluster.list_process_ids("target")
    erase_cluster(cluster)
    drives = [VolatileCacheDrive(cluster, target_id, sector_bytes) for target_id in target_ids]
    for drive in drives:
        request.addfinalizer(drive.detach_device)
    cluster.start()
    history = History(cluster, cluster.create_volume("volume", "4M"))
    for round_index in range(3):
        cluster.wait_until_healthy()
        node = f"writer-{round_index}"
        recorder = history.start_recorder(node, mode="exclusive", queue_depth=8)
        time.sleep(1)
        recorder.process.kill()
        cluster.kill(*cluster.list_process_ids())
        for drive in drives:
            drive.drop_unsynced_writes()
        cluster.start()
        history.fence(node)
        report = history.check()
        assert report["operations"] > (round_index + 1) * (history.block_count + 8)


@pytest.mark.parametrize("has_ordered_commits, has_single_unit_records", [(False, True), (True, False)])
def test_small_commits_survive_a_site_reboot(
    start_cluster, request, has_ordered_commits, has_single_unit_records
):
    cluster = start_cluster(targets=2, drive_size="32M")
    target_ids = cluster.list_process_ids("target")
    erase_cluster(cluster)
    drives = [VolatileCacheDrive(cluster, target_id, 4096) for target_id in target_ids]
    for target_id, drive in zip(target_ids, drives):
        request.addfinalizer(drive.detach_device)
        edit_config(
            get_config_path(cluster, target_id),
            ordered_commits=has_ordered_commits,
            single_unit_records=has_single_unit_records,
        )
        # A write over zeros is always ordered.
        with open(cluster.get_drive_path(target_id), "r+b") as file:
            file.seek(MIB // 4)
            file.write(os.urandom(30 * MIB))
            os.fsync(file.fileno())
    cluster.start()
    history = History(cluster, cluster.create_volume("volume", "4M"))

    def read_counter(name):
        metrics = scrape_metrics(cluster.get_target_status(target_ids[0])["metrics_address"])
        return metrics[f"twinblock_store_{name}"][0].value

    for round_index in range(3):
        cluster.wait_until_healthy()
        node = f"writer-{round_index}"
        recorder = history.start_recorder(node, mode="exclusive", queue_depth=1)
        wait_until(lambda: read_counter("commit_seconds_count") > 300, "300 commits")
        assert (read_counter("unordered_commits_total") == 0) == has_ordered_commits
        cluster.kill(*cluster.list_process_ids())
        recorder.process.kill()
        cluster.erase_commit_counters()
        for drive in drives:
            drive.drop_unsynced_writes()
        cluster.start()
        history.fence(node)
        history.check()
    flag_bytes = read_bytes(cluster.get_drive_path(target_ids[0]), SINGLE_UNIT_FLAG_OFFSET, 1)
    assert flag_bytes == bytes([has_single_unit_records])

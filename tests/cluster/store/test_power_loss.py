"""Every target loses power under load, on drives that drop what was not synced."""

import time

import pytest

from drive_support import read_bytes
from harness.filtered_drive import VolatileCacheDrive
from harness.history import History
from harness.machine import wait_until
from harness.media import erase_cluster
from maintenance_support import get_config_path
from operations_support import edit_config, scrape_metrics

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


@pytest.mark.parametrize("has_retired_options", [True, False])
def test_small_commits_survive_a_site_reboot(start_cluster, request, has_retired_options):
    cluster = start_cluster(targets=2, drive_size="32M")
    target_ids = cluster.list_process_ids("target")
    erase_cluster(cluster)
    drives = [VolatileCacheDrive(cluster, target_id, 4096) for target_id in target_ids]
    for target_id, drive in zip(target_ids, drives):
        request.addfinalizer(drive.detach_device)
        if has_retired_options:
            edit_config(get_config_path(cluster, target_id), ordered_commits=False, single_unit_records=True)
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
        cluster.kill(*cluster.list_process_ids())
        recorder.process.kill()
        cluster.erase_commit_counters()
        for drive in drives:
            drive.drop_unsynced_writes()
        cluster.start()
        history.fence(node)
        history.check()
    flag_bytes = read_bytes(cluster.get_drive_path(target_ids[0]), SINGLE_UNIT_FLAG_OFFSET, 1)
    assert flag_bytes == bytes([0])
    warning_count = cluster.read_log(target_ids[0]).count("has no effect since release 1.3.0")
    assert (warning_count >= 2) == has_retired_options

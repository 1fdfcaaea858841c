"""Every target loses power under load, on drives that drop what was not synced."""

import time

import pytest

from harness.filtered_drive import VolatileCacheDrive
from harness.history import History
from harness.media import erase_cluster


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

"""Writes that a crashed host has submitted, and that reach the drive after the next process has opened it.

Not promised: no lease can stop them, so they damage that copy. No read returns the damaged data.
"""

import os

import pytest

from drive_support import find_offset
from half_write_support import write_to_one_mirror
from lease_support import list_changed_sectors
from recovery_support import MIB, check_pattern, copy_sparse_file, make_block, open_volume, write_pattern


@pytest.mark.parametrize("restarts_target", [False, True])
def test_delayed_write_of_a_crashed_host_is_detected_and_repaired(start_cluster, restarts_target):
    cluster = start_cluster(targets=3, drive_size="256M", groups_per_volume=1)
    cluster.create_volume("data", "4M")
    target_id, mirror_id = cluster.get_replica_targets("data")
    drive_path, image_path = cluster.get_drive_path(target_id), cluster.work_directory / "image"
    delayed_block = make_block("delayed", 0)

    def save_image():
        cluster.pause("manager-1")  # It must not learn of the next commit.
        copy_sparse_file(drive_path, image_path)

    server = write_to_one_mirror(cluster, target_id, mirror_id, delayed_block, before_write=save_image)
    cluster.kill(target_id, "manager-1")
    server.kill()
    delayed_sectors = list_changed_sectors(image_path, drive_path)
    copy_sparse_file(image_path, drive_path)
    cluster.erase_commit_counters()
    cluster.network.heal()
    cluster.start()
    cluster.run("volume", "fence", "data", node=cluster.show_volume("data")["attachments"][0]["node"])
    cluster.wait_until_healthy()

    assert target_id in cluster.get_replica_targets("data")
    with open_volume(cluster, "data") as handle:
        write_pattern(handle, "new", MIB)
        with open(drive_path, "r+b") as drive:
            for offset, data in delayed_sectors:
                os.pwrite(drive.fileno(), data, offset)
        assert find_offset(drive_path, delayed_block)
        if restarts_target:  # It finds a damaged log, so the third target gets the copy.
            cluster.kill(target_id)
            cluster.start()
        check_pattern(handle, "new", MIB)
    cluster.wait_until_healthy()
    cluster.verify_volume("data")
    cluster.kill(mirror_id)
    cluster.start()
    with open_volume(cluster, "data") as handle:
        check_pattern(handle, "new", MIB)

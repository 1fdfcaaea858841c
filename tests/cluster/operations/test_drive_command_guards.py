"""The drive commands after misread superblocks, and after an interruption."""

import os

from harness.machine import TWINBLOCK, wait_until
from harness.releases import supported_releases
from maintenance_support import format_drive, start_with_one_group
from metadata_support import force_recovery_with_unknown_volume
from operations_support import assert_refused


def zero_superblocks(path):
    with open(path, "r+b") as drive:
        os.pwrite(drive.fileno(), bytes(8192), 0)


def test_unreadable_drive_is_not_formatted_while_the_metadata_may_lack_volumes(start_cluster):
    cluster, mirror_ids = start_with_one_group(start_cluster)
    force_recovery_with_unknown_volume(cluster, mirror_ids)
    zero_superblocks(cluster.get_drive_path(mirror_ids[0]))
    assert_refused(format_drive(cluster, mirror_ids[0]), "the metadata may lack volumes")
    cluster.run("cluster", "confirm-metadata")
    wait_until(lambda: format_drive(cluster, mirror_ids[0]).returncode == 0, "the format")


@supported_releases
def test_used_disk_is_formatted_under_an_earlier_release(stopped_cluster, release_directory):
    cluster = stopped_cluster
    cluster.binary_path = release_directory / "twinblock"
    cluster.start(targets=2, drive_size="64M")
    cluster.create_volume("data", "4M")
    cluster.wait_until_healthy()
    cluster.binary_path = TWINBLOCK
    path = cluster.work_directory / "used.img"
    path.write_bytes(b"used" * (1 << 18))
    os.truncate(path, 64 << 20)
    cluster.run("drive", "add", "target-1", path, force=True)


def test_repeated_removal_reloads_the_target(start_cluster):
    cluster = start_cluster(targets=3, drives=2, drive_size="64M")
    cluster.create_volume("data", "8M")
    drive = ("target-1", cluster.get_drive_path("target-1", 2))
    cluster.run("drive", "drain", *drive)
    assert_refused(
        cluster.run("drive", "remove", *drive, reload_exec="false", check=False),
        "the --reload-exec command failed",
    )
    cluster.run("drive", "remove", *drive, reload_exec=f"kill -HUP {cluster.get_pid('target-1')}")
    assert len(cluster.get_target_status("target-1")["drives"]) == 1

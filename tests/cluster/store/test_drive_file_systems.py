"""Drive files on file systems that become full or stall."""

import errno
import fcntl
import signal

import nbd
import pytest

from drive_support import (
    link_blank_drive,
    list_drive_states,
    mount_new_file_system,
    move_to_small_file_system,
)
from harness.filtered_drive import FilteredDrive
from harness.history import History
from harness.machine import wait_until
from harness.media import erase_cluster
from operations_support import edit_config
from recovery_support import MIB, check_volume, fill_volume, open_volume, write_pattern

TARGET = "target-1"


@pytest.mark.parametrize("file_system", ["xfs", "btrfs"])
def test_drive_that_fills_its_file_system_serves_and_restarts(start_cluster, exit_stack, file_system):
    cluster = start_cluster(targets=2)
    erase_cluster(cluster)
    move_to_small_file_system(cluster, TARGET, file_system, exit_stack)
    cluster.start()
    with open_volume(cluster, cluster.create_volume("data", "400M")) as handle:
        for _ in range(2):
            write_pattern(handle, "data", 32 * MIB)
        with pytest.raises(nbd.Error) as failure:
            write_pattern(handle, "data", 400 * MIB)
        assert failure.value.errnum == errno.ENOSPC
    assert list_drive_states(cluster, TARGET) == ["up"]
    cluster.run("cluster", "down", cluster.directory)
    cluster.start()
    cluster.wait_until_healthy(20)
    check_volume(cluster, "data", 32 * MIB)


def start_with_stallable_drive(start_cluster, exit_stack, file_system=None, **settings):
    """Returns the cluster, and the process whose pause stalls the first of the two drives of TARGET."""
    cluster = start_cluster(drives=2, shards=1, drive_size="512M")
    erase_cluster(cluster)
    drive = FilteredDrive(cluster, TARGET, [], [])
    exit_stack.callback(drive.detach_device)
    if file_system:
        mount_path = cluster.work_directory / "mount"
        exit_stack.enter_context(mount_new_file_system(drive.device, mount_path, file_system))
        link_blank_drive(drive.drive_path, mount_path, 256 * MIB)
    edit_config(cluster.directory / TARGET / "config.toml", **settings)
    cluster.start()
    wait_for_states(cluster, "up", "up")
    History(cluster, cluster.create_volume("data")).start_recorder("writer", rate=1000).wait_for_writes()
    return cluster, drive.nbdkit


def wait_for_states(cluster, *states):
    wait_until(lambda: list_drive_states(cluster, TARGET) == list(states), f"the drive states {states}", 30)


@pytest.mark.parametrize("file_system, is_buffered", [("ext4", False), ("btrfs", True)])
def test_stalled_file_system_blocks_neither_the_shard_nor_its_reload(
    start_cluster, exit_stack, file_system, is_buffered
):
    cluster, device_server = start_with_stallable_drive(
        start_cluster, exit_stack, file_system, buffered_io=is_buffered
    )
    device_server.pause()
    try:
        wait_for_states(cluster, "hung", "up")
        edit_config(
            cluster.directory / TARGET / "config.toml", drives=["drive-1.img", "drive-2.img", "absent.img"]
        )
        cluster.send_signal(signal.SIGHUP, [TARGET])
        wait_for_states(cluster, "failed", "hung", "up")
    finally:
        device_server.resume()


def test_drive_that_is_busy_at_the_start_opens_later(start_cluster):
    cluster = start_cluster(targets=2)
    fill_volume(cluster, cluster.create_volume("data"), MIB)
    cluster.kill(TARGET)
    # The requests of a killed target hold the lock in the same way while its drive is stalled.
    with open(cluster.get_drive_path(TARGET), "rb") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        cluster.start()
        wait_for_states(cluster, "failed")
    wait_for_states(cluster, "up")
    cluster.wait_until_healthy()
    check_volume(cluster, "data", MIB)

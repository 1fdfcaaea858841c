"""Requests that fail for lack of space although they add no data."""

import errno

import nbd

from drive_support import move_to_small_file_system
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.media import erase_cluster
from recovery_support import MIB, write_pattern

GIB = 1 << 30


def get_error_number(send_requests):
    try:
        send_requests()
    except nbd.Error as error:
        return error.errnum
    return 0


@known_issue("discards of unwritten ranges take space")
def test_discard_of_an_empty_thin_volume_fits(start_cluster):
    cluster = start_cluster(targets=2, drive_size="32M", overcommit=1_000_000)
    handle = connect_nbd(cluster.serve(cluster.create_volume("thin", "16T")).get_uri())
    offsets = range(0, handle.get_size(), 2 * GIB)
    error_number = get_error_number(lambda: [handle.trim(2 * GIB, offset) for offset in offsets])
    assert error_number in (0, errno.ENOSPC)
    with expect_defect():
        assert error_number == 0


@known_issue("overwrites fail if the surviving targets lack the space for a second copy")
def test_nearly_full_pool_accepts_overwrites_after_the_loss_of_a_target(start_cluster):
    cluster = start_cluster(targets=3, drive_size="128M", overcommit=3)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    write_pattern(handle, "old", 132 * MIB)
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    error_number = get_error_number(lambda: write_pattern(handle, "new", 132 * MIB))
    assert error_number in (0, errno.ENOSPC)
    with expect_defect():
        assert error_number == 0


@known_issue("a full file system fails a drive file that is subject to copy-on-write", is_strict=False)
def test_full_file_system_does_not_fail_a_copy_on_write_file(start_cluster, exit_stack):
    cluster = start_cluster(targets=2)
    erase_cluster(cluster)
    move_to_small_file_system(cluster, "target-1", "btrfs", exit_stack)
    with open(cluster.get_drive_path("target-1"), "r+b") as file:
        file.write(bytes(MIB))  # A file with data cannot become NOCOW.
    cluster.start()
    handle = connect_nbd(cluster.serve(cluster.create_volume("data", "400M")).get_uri())
    error_number = get_error_number(
        lambda: [write_pattern(handle, "data", size * MIB) for size in (32, 32, 400)]
    )
    with expect_defect():
        assert error_number == errno.ENOSPC

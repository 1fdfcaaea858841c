"""Drive files whose overwrites need new file system space."""

import subprocess
import time

import pytest

from drive_support import list_drive_states, move_to_small_file_system
from frontend_support import run_program
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from harness.media import erase_cluster
from recovery_support import MIB, check_pattern, open_volume, write_pattern

TARGET = "target-1"


@pytest.fixture
def cluster_on_xfs(start_cluster, exit_stack):
    cluster = start_cluster(targets=3)
    erase_cluster(cluster)
    move_to_small_file_system(cluster, TARGET, "xfs", exit_stack)
    cluster.start()
    return cluster


def write_until_a_write_is_refused(cluster, handle, is_restarted):
    """Makes a reflink of the drive of TARGET, and fills its file system. Returns the path of the filler."""
    path = cluster.get_drive_path(TARGET).resolve()
    write_pattern(handle, "old", 32 * MIB)
    cluster.pause(TARGET)
    run_program("cp", "--reflink=always", path, path.with_name("snapshot"))
    subprocess.run(["cp", "/dev/zero", path.with_name("filler")], capture_output=True)
    cluster.resume(TARGET)
    if is_restarted:
        cluster.kill(TARGET)
        cluster.start()

    def write_and_check_log():
        write_pattern(handle, "new", 32 * MIB)
        return "free some space" in cluster.read_log(TARGET)

    wait_until(write_and_check_log, "a refused write", 30)
    return path.with_name("filler")


@pytest.mark.parametrize("is_restarted", [False, True])
def test_drive_with_a_reflink_survives_a_full_file_system(cluster_on_xfs, is_restarted):
    cluster = cluster_on_xfs
    with open_volume(cluster, cluster.create_volume("data")) as handle:
        write_until_a_write_is_refused(cluster, handle, is_restarted).unlink()
        # The stall can cause an eviction, which lasts until the probes clear it.
        wait_until(lambda: list_drive_states(cluster, TARGET) in (["up"], ["slow"]), "the drive", 30)
        write_pattern(handle, "last", 32 * MIB)
        check_pattern(handle, "last", 32 * MIB)
    assert "has failed" not in cluster.read_log(TARGET)


@known_issue("a drive is hung while its file system has no space for an overwrite")
def test_drive_with_a_reflink_is_not_hung_on_a_full_file_system(cluster_on_xfs):
    cluster = cluster_on_xfs
    with open_volume(cluster, cluster.create_volume("data")) as handle:
        filler_path = write_until_a_write_is_refused(cluster, handle, is_restarted=False)
        # XFS can release some space later, which lets the refused write succeed.
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline:
            log = cluster.read_log(TARGET)
            with expect_defect():
                assert "does not complete IO" not in log
            append_arguments = [f"of={filler_path}", "bs=4K", "oflag=append", "conv=notrunc"]
            subprocess.run(["dd", "if=/dev/zero", *append_arguments], capture_output=True)
            write_pattern(handle, "new", 32 * MIB)

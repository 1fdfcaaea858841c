"""The lease of a drive with slow reads, a bad sector, or a second process of its target."""

import contextlib
import re

import pytest

from drive_support import list_drive_states
from harness.filtered_drive import FilteredDrive
from harness.machine import wait_until
from harness.media import attach_loop_device
from operations_support import edit_config
from recovery_support import BLOCK_SIZE, MIB, check_volume, fill_volume, open_volume

TARGET = "target-1"
OWNER_OFFSET = 2 * BLOCK_SIZE
REQUEST_OFFSET = 5 * BLOCK_SIZE
# For nbdkit's eval plugin, which passes the size as $3 and the offset as $4.
READ_SCRIPT = """
if [ -e {faults}/unreadable-$4 ] || [ -e {faults}/defective-$4 ]; then echo EIO >&2; exit 1; fi
if [ -e {faults}/slow ]; then sleep 0.3; echo $4 >> {faults}/slow; fi
dd if={image} skip=$4 count=$3 bs=1M iflag=skip_bytes,count_bytes status=none
"""
WRITE_SCRIPT = """
dd of={image} seek=$4 bs=1M oflag=seek_bytes conv=notrunc status=none && rm -f {faults}/unreadable-$4
"""


@contextlib.contextmanager
def inject_read_faults(cluster):
    """Restarts TARGET on a drive with READ_SCRIPT, and yields the directory of its fault files."""
    fault_directory = cluster.work_directory / "faults"
    fault_directory.mkdir()
    cluster.kill(TARGET)
    drive = FilteredDrive(cluster, TARGET, [], [])
    drive.detach_device()
    paths = {"faults": fault_directory, "image": cluster.work_directory / f"{TARGET}.img"}
    drive.nbdkit_arguments = [
        "eval",
        "thread_model=echo parallel",
        f"get_size=stat -c %s {paths['image']}",
        "flush=true",
        "pread=" + READ_SCRIPT.format(**paths),
        "pwrite=" + WRITE_SCRIPT.format(**paths),
    ]
    drive.attach_device()
    try:
        cluster.start()
        wait_until(lambda: not cluster.get_status()["problems"], "the restart")
        yield fault_directory
    finally:
        drive.detach_device()


def test_slow_drive_renews_its_lease_with_one_read(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M", groups_per_volume=1)
    with inject_read_faults(cluster) as fault_directory:
        with open_volume(cluster, cluster.create_volume("data", "4M")) as handle:
            handle.pwrite(b"a" * BLOCK_SIZE, 0)
            read_log_path = fault_directory / "slow"
            read_log_path.touch()

            def write_and_count_single_reads():
                """Counts the reads of the request slot since the last read of the owner slot."""
                handle.pwrite(b"b" * BLOCK_SIZE, 0)
                offsets = read_log_path.read_text().rpartition(f"\n{OWNER_OFFSET}\n")[2].split()
                return offsets.count(str(REQUEST_OFFSET))

            wait_until(lambda: write_and_count_single_reads() >= 4, "four renewals with one read", 45)
        assert "does not complete IO" not in cluster.read_log(TARGET)


@pytest.mark.parametrize("offset_bytes", [OWNER_OFFSET, REQUEST_OFFSET])
def test_unreadable_lease_sector_is_rewritten(start_cluster, offset_bytes):
    cluster = start_cluster(targets=2, drive_size="256M", groups_per_volume=1)
    with inject_read_faults(cluster) as fault_directory:
        fill_volume(cluster, cluster.create_volume("data", "4M"), BLOCK_SIZE)
        fault_path = fault_directory / f"unreadable-{offset_bytes}"
        fault_path.touch()
        wait_until(lambda: not fault_path.exists(), "a write to the sector", 30)
        fill_volume(cluster, "data", BLOCK_SIZE)
        assert list_drive_states(cluster, TARGET) == ["up"]


def test_drive_with_a_defective_lease_sector_opens_after_a_reboot(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M", groups_per_volume=1)
    with inject_read_faults(cluster) as fault_directory:
        cluster.kill(TARGET)
        wait_until(lambda: cluster.get_status()["problems"], "the end of the target")
        (fault_directory / f"defective-{REQUEST_OFFSET}").touch()
        runtime_directory = cluster.work_directory / "next-boot"
        runtime_directory.mkdir()
        config_path = cluster.directory / TARGET / "config.toml"
        command = [cluster.binary_path, "target", "run", "--config", config_path]
        process = cluster.spawn("rebooted", ["env", f"RUNTIME_DIRECTORY={runtime_directory}", *command])
        refusal = "cannot determine whether another target"
        wait_until(
            lambda: refusal in process.stderr_path.read_text() or not cluster.get_status()["problems"],
            "the result of the open",
            30,
        )
        assert refusal not in process.stderr_path.read_text()
        fill_volume(cluster, cluster.create_volume("data", "16M"), MIB)
        assert list_drive_states(cluster, TARGET) == ["up"]


def test_second_process_of_a_target_with_other_host_locks_is_refused(start_cluster, exit_stack):
    cluster = start_cluster(targets=2, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", "16M"), MIB)
    device_path = exit_stack.enter_context(attach_loop_device(cluster.get_drive_path(TARGET)))
    config_path = cluster.directory / TARGET / "second.toml"
    config_text = config_path.with_name("config.toml").read_text()
    config_path.write_text(re.sub(r"127\.3\.0\.\d+", "127.3.0.99", config_text))
    edit_config(config_path, drives=[str(device_path)])
    runtime_directory = cluster.work_directory / "second"
    runtime_directory.mkdir()
    command = [cluster.binary_path, "target", "run", "--config", config_path]
    process = cluster.spawn("second", ["env", f"RUNTIME_DIRECTORY={runtime_directory}", *command])
    wait_until(
        lambda: "another target process has open" in process.stderr_path.read_text(), "the refusal", 30
    )
    assert list_drive_states(cluster, TARGET) == ["up"]
    cluster.verify_volume("data")
    check_volume(cluster, "data", MIB)

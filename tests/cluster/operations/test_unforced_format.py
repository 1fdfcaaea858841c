"""A format without --force, and that of a target with `format_blank_drives`."""

import os
import signal

import pytest

from drive_support import list_drive_states, read_bytes
from harness.machine import wait_until
from harness.media import attach_loop_device, create_sparse_file
from maintenance_support import get_config_path, start_with_one_group
from operations_support import assert_refused
from recovery_support import MIB


def format_without_force(cluster, path, **options):
    return cluster.run(
        "drive", "format", path, config=get_config_path(cluster, "target-1"), check=False, **options
    )


def test_last_copy_with_a_zeroed_start_is_not_formatted(start_cluster):
    cluster, mirror_ids = start_with_one_group(start_cluster)
    cluster.send_signal(signal.SIGKILL, mirror_ids)
    cluster.wait_for_exit(mirror_ids)
    path = cluster.get_drive_path(mirror_ids[0])
    with open(path, "r+b") as drive:
        drive.write(bytes(MIB))
    content = path.read_bytes()
    assert_refused(format_without_force(cluster, path), "is not blank")
    cluster.start(only=mirror_ids[0])
    wait_until(lambda: list_drive_states(cluster, mirror_ids[0]) == ["failed"], "the refusal by the target")
    assert path.read_bytes() == content


@pytest.mark.parametrize(
    "offset_bytes, size_bytes",
    [(2 * MIB, 1), (255 * MIB + 12345, 1), (700 * MIB, 1), (20 * 10**9, 32 * MIB), (4 * 10**12 - 1, 1)],
)
def test_foreign_data_on_a_large_device_is_not_formatted(start_cluster, offset_bytes, size_bytes):
    cluster = start_cluster(targets=2, drive_size="64M")
    with create_sparse_file(cluster.work_directory, 4 * 10**12) as path, open(path, "r+b") as file:
        os.pwrite(file.fileno(), b"x" * size_bytes, offset_bytes)
        with attach_loop_device(path) as device_path:
            assert_refused(format_without_force(cluster, device_path), "is not blank: it has data at offset")
        assert read_bytes(path, offset_bytes, 1) == b"x"


def test_format_of_a_large_device_reads_a_bounded_part(start_cluster):
    cluster = start_cluster(targets=2, drive_size="64M")
    with create_sparse_file(cluster.work_directory, 4 * 10**12) as path, attach_loop_device(
        path
    ) as device_path:

        def get_read_bytes():
            with open(f"/sys/block/{device_path.name}/stat") as statistics:
                return int(statistics.read().split()[2]) * 512

        initial_bytes = get_read_bytes()
        assert format_without_force(cluster, device_path).returncode == 0
        assert get_read_bytes() - initial_bytes < 512 * MIB


def test_encryption_needs_a_hardware_id(start_cluster):
    cluster = start_cluster(targets=2, drive_size="64M")
    with create_sparse_file(cluster.work_directory, 64 * MIB) as path, attach_loop_device(
        path
    ) as device_path:
        path.write_bytes(b"x" * 64 * MIB)
        result = format_without_force(cluster, device_path, encrypt=True, force=True)
        assert_refused(result, "has no WWID, serial number or device-mapper UUID")
        assert path.read_bytes() == b"x" * 64 * MIB
        result = format_without_force(cluster, device_path, encrypt=True, allow_missing_hardware_id=True)
        assert_refused(result, "is not blank")

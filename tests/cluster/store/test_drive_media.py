"""Formatting, locking and freeing space on block devices and sparse files."""

import fcntl
import os
import struct
import subprocess
import tempfile
from pathlib import Path

import pytest

from frontend_support import connect_nbd, run_program
from harness.machine import wait_until
from harness.media import attach_loop_device, create_sparse_file

MIB = 1 << 20
DRIVE_BYTES = 64 * MIB
SUPERBLOCK_WRITE_UNIT_OFFSET = 44


@pytest.fixture
def format_drive(stopped_cluster):
    stopped_cluster.start(targets=2, drive_size="64M")
    config_path = stopped_cluster.directory / "target-1/config.toml"
    return lambda path, **options: stopped_cluster.run("drive", "format", path, config=config_path, **options)


@pytest.fixture
def image_path(work_directory):
    with create_sparse_file(work_directory, DRIVE_BYTES) as path:
        yield path


def get_discarded_bytes(device_path):
    """The kernel counts Write Zeroes as a write, not as a discard."""
    return int(Path("/sys/block", device_path.name, "stat").read_text().split()[13]) * 512


def read_write_unit(path):
    with open(path, "rb") as drive:
        return struct.unpack_from("<I", drive.read(512), SUPERBLOCK_WRITE_UNIT_OFFSET)[0]


def list_signatures(path):
    return set(run_program("wipefs", "--no-act", "--noheadings", "--output=TYPE", path).split())


def test_format_skips_the_holes_of_a_large_file_in_memory(format_drive):
    with tempfile.NamedTemporaryFile(dir="/dev/shm") as file:
        file.truncate(400 * 10**12)
        os.pwrite(file.fileno(), b"old", 10**12)
        assert "it has data at offset 1000000000000" in format_drive(file.name, check=False).stderr
        format_drive(file.name, force=True, skip_last_copy_check=True)
        assert os.pread(file.fileno(), 3, 10**12) == bytes(3)


def test_format_discards_the_device(format_drive, image_path):
    with attach_loop_device(image_path) as device_path:
        initial_bytes = get_discarded_bytes(device_path)
        format_drive(device_path)
        assert get_discarded_bytes(device_path) - initial_bytes == DRIVE_BYTES
        assert "not blank" in format_drive(device_path, check=False).stderr
        assert get_discarded_bytes(device_path) - initial_bytes == DRIVE_BYTES


@pytest.mark.parametrize(
    "sector_bytes, preferred_bytes, option, expected_bytes",
    [
        (512, 512, None, 512),
        (512, 512, "4K", 4096),
        (512, 16384, None, 4096),
        (512, 4096, 512, 512),
        (4096, 4096, None, 4096),
    ],
)
def test_write_unit_follows_the_device_or_the_option(
    format_drive, image_path, sector_bytes, preferred_bytes, option, expected_bytes
):
    mock_path = image_path.with_name("minimum_io_size")
    mock_path.write_text(f"{preferred_bytes}\n")
    with attach_loop_device(image_path, sector_bytes) as device_path:
        # The mount exists only in the namespace of this process.
        attribute_path = Path("/sys/block", device_path.name, "queue", mock_path.name)
        run_program("mount", "--bind", mock_path, attribute_path)
        try:
            result = format_drive(device_path, write_unit=option)
        finally:
            run_program("umount", attribute_path)
    assert read_write_unit(image_path) == expected_bytes
    assert ("indirection unit (minimum_io_size) of 16 KiB" in result.stderr) == (preferred_bytes == 16384)


def test_invalid_write_unit_destroys_nothing(format_drive, image_path):
    with attach_loop_device(image_path, 4096) as device_path:
        format_drive(device_path)
        content = image_path.read_bytes()
        for write_unit in (512, 5000, "16K", "4G"):
            result = format_drive(
                device_path, write_unit=write_unit, force=True, skip_last_copy_check=True, check=False
            )
            assert result.returncode == 1 and "write unit" in result.stderr
        assert image_path.read_bytes() == content


def test_forced_format_erases_signatures(format_drive, image_path):
    run_program("mkfs.ext4", "-q", image_path)
    with open(image_path, "r+b") as image:
        # A preallocated file is not deallocated, like a device that ignores discards.
        os.posix_fallocate(image.fileno(), 0, DRIVE_BYTES)
        os.pwrite(image.fileno(), struct.pack("<III", 0xA92B4EFC, 0, 90), DRIVE_BYTES - 65536)
    assert list_signatures(image_path) == {"ext4", "linux_raid_member"}
    format_drive(image_path, force=True, skip_last_copy_check=True)
    assert list_signatures(image_path) == set()


@pytest.mark.parametrize("medium", ["loop512"])
def test_target_holds_a_device_exclusively_without_blocking_udev(start_cluster):
    cluster = start_cluster(targets=2, drive_size="64M")
    device_path = cluster.get_drive_path("target-1").resolve()
    with open(device_path, "rb") as device:
        fcntl.flock(device, fcntl.LOCK_SH | fcntl.LOCK_NB)  # As udev does.
    config_path = cluster.directory / "target-1/config.toml"
    result = cluster.run("drive", "format", device_path, config=config_path, force=True, check=False)
    assert result.returncode == 1 and "in use" in result.stderr
    result = subprocess.run(["mkfs.ext4", "-q", device_path], capture_output=True, text=True)
    assert result.returncode != 0 and "in use" in result.stderr


@pytest.mark.parametrize("medium", ["loop512", "loop4096"])
def test_deleted_volume_reaches_the_device_as_discards(start_cluster):
    cluster = start_cluster(targets=2, drive_size="1G")
    server = cluster.serve(cluster.create_volume("data", "128M"))
    client = connect_nbd(server.get_uri())
    for offset in range(0, 128 * MIB, MIB):
        client.pwrite(b"x" * MIB, offset)
    assert server.terminate() == 0
    device_path = cluster.get_drive_path("target-1").resolve()
    initial_bytes = get_discarded_bytes(device_path)
    cluster.run("volume", "delete", "data")
    wait_until(lambda: get_discarded_bytes(device_path) - initial_bytes > 64 * MIB, "the discards")


@pytest.mark.parametrize("medium", ["tmpfs", "disk"])
def test_sparse_file_shrinks_after_scattered_discards(start_cluster):
    cluster = start_cluster(targets=2, drive_size="2G")
    client = connect_nbd(cluster.serve(cluster.create_volume("data", "256M")).get_uri())
    offsets, discarded_bytes, content = range(0, 256 * MIB, MIB), MIB - 16384, os.urandom(MIB)
    for offset in offsets:
        client.pwrite(content, offset)
    for offset in offsets:
        client.trim(discarded_bytes, offset)
    drive_path = cluster.get_drive_path("target-1")
    wait_until(lambda: drive_path.stat().st_blocks * 512 < 96 * MIB, "the drive file to shrink")
    for offset in offsets:
        assert client.pread(MIB, offset) == bytes(discarded_bytes) + content[discarded_bytes:]

"""Bit rot, full drives, wrong drives and leftover data on real processes."""

import errno
import os
import re
import struct
import subprocess
import time
import tomllib
import zlib

import nbd
import pytest

from drive_support import flip_bit, read_header_salts
from harness.history import History
from harness.machine import wait_until
from operations_support import get_problems, scrape_metrics
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_pattern,
    check_volume,
    copy_sparse_file,
    corrupt_pattern,
    fill_volume,
    make_block,
    open_volume,
    start_with_spare_target,
    write_pattern,
)

FILL_BYTES = 16 * MIB


def start_loaded_cluster(start_cluster, **options):
    """Returns a cluster with a filled volume, and a recorder that keeps another one busy."""
    cluster = start_with_spare_target(start_cluster, ["recorded", "filled"], **options)
    fill_volume(cluster, "filled", FILL_BYTES)
    history = History(cluster, "recorded")
    return cluster, history, history.start_recorder("writer", nodes=3)


def check_cluster(cluster, history):
    history.check()
    cluster.verify_volume("filled")
    check_volume(cluster, "filled", FILL_BYTES)


def corrupt_block(cluster, target_id, block):
    assert corrupt_pattern(cluster.get_drive_path(target_id), f"filled:{block};".encode()) > 0


def get_scrubbed_bytes(cluster, target_id):
    address = tomllib.loads((cluster.directory / target_id / "config.toml").read_text())["metrics_listen"]
    return sum(sample.value for sample in scrape_metrics(address)["twinblock_target_scrubbed_bytes_total"])


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ (0x82F63B78 if checksum & 1 else 0)
    return checksum ^ 0xFFFFFFFF


def corrupt_metadata(cluster, target_id, block):
    """The checksum of a block is in its log entry and in its map page."""
    pattern = struct.pack("<I", compute_crc32c(make_block("filled", block)))
    assert corrupt_pattern(cluster.get_drive_path(target_id), pattern) > 0


@pytest.mark.sanitizer
def test_corrupt_data_is_restored_or_reported(start_cluster):
    cluster, history, recorder = start_loaded_cluster(start_cluster)
    for block in range(0, 1024, 32):
        corrupt_block(cluster, "target-1", block)
        corrupt_block(cluster, "target-2", block + 1)
    check_volume(cluster, "filled", FILL_BYTES)
    wait_until(lambda: cluster.run("volume", "verify", "filled", check=False).returncode == 0, "the restore")
    # So much damage starts a scrub, which could repair block 7 between its two corruptions.
    for target_id in ("target-1", "target-2"):
        wait_until(lambda: get_scrubbed_bytes(cluster, target_id) > FILL_BYTES, "a scrub pass")
    wait_until(lambda: "drive_corrupted" not in get_problems(cluster), "the end of the scrub")

    for target_id in ("target-1", "target-2"):
        corrupt_block(cluster, target_id, 7)
    with open_volume(cluster, "filled") as handle:
        with pytest.raises(nbd.Error) as failure:
            handle.pread(BLOCK_SIZE, 7 * BLOCK_SIZE)
        assert failure.value.errnum == errno.EIO
        assert handle.pread(BLOCK_SIZE, 8 * BLOCK_SIZE) == make_block("filled", 8)
        handle.pwrite(make_block("filled", 7), 7 * BLOCK_SIZE)
    recorder.stop_without_errors()
    check_cluster(cluster, history)


def test_scrub_restores_data_that_nobody_reads(start_cluster):
    cluster, history, recorder = start_loaded_cluster(start_cluster, scrub_period=2)
    corrupt_block(cluster, "target-1", 100)
    wait_until(lambda: "restored from another replica" in cluster.read_log("target-1"), "the scrub")
    recorder.stop_without_errors()
    check_cluster(cluster, history)


@pytest.mark.parametrize("target_ids", [["target-1"], ["target-1", "target-2"]], ids=["one", "both"])
def test_corrupt_map_page_is_restored_or_reported(start_cluster, target_ids):
    cluster = start_with_spare_target(start_cluster, ["filled"])
    fill_volume(cluster, "filled", FILL_BYTES)
    time.sleep(3)  # An idle store moves the metadata from its log to map pages.
    cluster.kill(*target_ids)
    for target_id in target_ids:
        corrupt_metadata(cluster, target_id, 0)
    cluster.start()
    cluster.wait_until_healthy()
    with open_volume(cluster, "filled") as handle:
        if len(target_ids) == 2:
            with pytest.raises(nbd.Error):
                handle.pread(BLOCK_SIZE, 0)
            write_pattern(handle, "filled", FILL_BYTES)
        check_pattern(handle, "filled", FILL_BYTES)
    cluster.wait_until_healthy()
    cluster.verify_volume("filled")


def corrupt_first_log_record(drive_path):
    """Damages both headers of the first record that a restart replays, and returns its sequence.

    Changes nothing and returns None if a recent checkpoint left it without two successors.
    """
    with open(drive_path, "r+b") as file:
        superblocks = [file.read(BLOCK_SIZE), file.read(BLOCK_SIZE)]
        superblock = max(superblocks, key=lambda content: struct.unpack_from("<Q", content, 48))
        salt, zone_size_bytes = struct.unpack_from("<QI", superblock, 24)
        sequence, _, zone, _, next_zone = struct.unpack_from("<QQIII", superblock, 64)
        for index in (zone, next_zone):
            content = os.pread(file.fileno(), zone_size_bytes, index * zone_size_bytes)
            offsets = [content.find(struct.pack("<QQ", salt, sequence + count)) for count in range(3)]
            if min(offsets) >= 0:
                for header_salt in read_header_salts(drive_path):
                    commit_sequence_offset = content.index(header_salt + struct.pack("<Q", sequence)) + 16
                    flip_bit(drive_path, index * zone_size_bytes + commit_sequence_offset)
                return sequence
    return None


def test_corrupt_log_is_detected_and_loses_nothing(start_cluster):
    cluster, history, recorder = start_loaded_cluster(start_cluster)

    def restart_with_corrupt_log():
        with open_volume(cluster, "filled") as handle:
            write_pattern(handle, "filled", MIB)
            cluster.kill("target-1")
        sequence = corrupt_first_log_record(cluster.get_drive_path("target-1"))
        cluster.start()
        cluster.wait_until_healthy()
        return sequence

    sequence = wait_until(restart_with_corrupt_log, "a log tail of three records")
    message = f"log record {sequence} is damaged"
    wait_until(
        lambda: message in str(cluster.get_target_status("target-1")["drives"]), "the report of the damage"
    )
    recorder.stop_without_errors()
    check_cluster(cluster, history)


def write_until_full(handle, label):
    """Returns the number of bytes written."""
    for offset in range(0, handle.get_size(), MIB):
        try:
            write_pattern(handle, label, MIB, offset)
        except nbd.Error as error:
            assert error.errnum == errno.ENOSPC
            return offset
    raise AssertionError("the drive did not become full")


def check_full_volume_recovers(cluster, free_space):
    """`free_space` takes the NBD handle and the number of bytes written."""
    cluster.create_volume("filled", "256M")
    with open_volume(cluster, "filled") as handle:
        written_bytes = write_until_full(handle, "filled")
        assert written_bytes >= 8 * MIB
        check_pattern(handle, "filled", written_bytes)
        status = cluster.get_status()
        assert status["health"] == "ok" and all(target["state"] == "up" for target in status["targets"])
        free_space(handle, written_bytes)

        def write_more():
            try:
                return write_pattern(handle, "more", 2 * MIB, written_bytes) or True
            except nbd.Error:
                return False

        wait_until(write_more, "free space")
        check_pattern(handle, "more", 2 * MIB, written_bytes)
        check_pattern(handle, "filled", written_bytes // MIB // 4 * MIB)
    cluster.verify_volume("filled")


def discard_second_half(handle, written_bytes):
    handle.trim(written_bytes // 2, written_bytes // 2)


def test_both_drives_become_full(start_cluster):
    check_full_volume_recovers(start_cluster(targets=2, drive_size="64M", overcommit=20), discard_second_half)


def test_one_drive_becomes_full(start_cluster):
    cluster = start_cluster(targets=1, drive_size="64M", overcommit=20)
    cluster.start(targets=2, drive_size="1G")
    wait_until(lambda: len(cluster.get_status()["targets"]) == 2, "target-2")
    check_full_volume_recovers(cluster, discard_second_half)


def test_file_system_under_a_sparse_drive_becomes_full(start_cluster, work_directory):
    cluster = start_cluster(targets=2)
    drive_path, mount_path = cluster.get_drive_path("target-1"), work_directory / "small"
    mount_path.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128M", "tmpfs", mount_path], check=True)
    try:
        cluster.kill("target-1")
        copy_sparse_file(drive_path, mount_path / "drive.img")
        drive_path.unlink()
        drive_path.symlink_to(mount_path / "drive.img")
        (mount_path / "other-file").write_bytes(bytes(48 * MIB))
        cluster.start()
        wait_until(lambda: cluster.get_target_status("target-1")["state"] == "up", "target-1")
        check_full_volume_recovers(cluster, lambda *_: (mount_path / "other-file").unlink())
    finally:
        subprocess.run(["umount", "--lazy", mount_path], check=True)


def swap_files(first_path, second_path):
    temporary_path = first_path.with_suffix(".swap")
    first_path.rename(temporary_path)
    second_path.rename(first_path)
    temporary_path.rename(second_path)


def swap_own_drives(cluster):
    swap_files(cluster.get_drive_path("target-1", 1), cluster.get_drive_path("target-1", 2))


def swap_with_another_target(cluster):
    cluster.kill("target-3")
    swap_files(cluster.get_drive_path("target-1"), cluster.get_drive_path("target-3"))


def blank_drive(cluster):
    path = cluster.get_drive_path("target-1")
    size_bytes = path.stat().st_size
    os.truncate(path, 0)
    os.truncate(path, size_bytes)


def clone_own_drive(cluster):
    copy_sparse_file(cluster.get_drive_path("target-1", 1), cluster.get_drive_path("target-1", 2))


def clone_drive_of_mirror(cluster):
    cluster.pause("target-2")
    copy_sparse_file(cluster.get_drive_path("target-2"), cluster.get_drive_path("target-1"))
    cluster.resume("target-2")


def take_address_of_another_target(cluster):
    cluster.kill("target-3")
    paths = [cluster.directory / target_id / "config.toml" for target_id in ("target-1", "target-3")]
    texts = [path.read_text() for path in paths]
    lines = [re.search(r"^listen.*$", text, re.MULTILINE).group() for text in texts]
    for path, text, own_line, other_line in zip(paths, texts, lines, reversed(lines)):
        path.write_text(text.replace(own_line, other_line))


@pytest.mark.parametrize(
    "change_drives",
    [
        swap_own_drives,
        swap_with_another_target,
        blank_drive,
        clone_own_drive,
        clone_drive_of_mirror,
        take_address_of_another_target,
    ],
)
def test_restart_with_changed_drives(start_cluster, change_drives):
    cluster, history, recorder = start_loaded_cluster(start_cluster, drives=2, shards=2)
    cluster.kill("target-1")
    change_drives(cluster)
    cluster.start()
    cluster.wait_until_healthy()
    recorder.wait_for_writes()
    recorder.stop_without_errors()
    check_cluster(cluster, history)


def test_rolled_back_drive_is_never_the_source(start_cluster, work_directory):
    cluster, history, recorder = start_loaded_cluster(start_cluster)
    drive_path, snapshot_path = cluster.get_drive_path("target-1"), work_directory / "snapshot.img"
    cluster.pause("target-1")
    copy_sparse_file(drive_path, snapshot_path)
    cluster.resume("target-1")
    cluster.wait_until_healthy()
    time.sleep(3)
    recorder.process.kill()
    cluster.kill("manager-1", "target-1", "target-2", "target-3")
    copy_sparse_file(snapshot_path, drive_path)
    for process_id in ("manager-1", "target-1"):
        cluster.start(only=process_id)
    time.sleep(2)
    assert cluster.get_status()["health"] == "unavailable"
    cluster.start()
    check_cluster(cluster, history)


def test_space_of_a_deleted_volume_reads_as_zeros(start_cluster):
    cluster = start_cluster(targets=2, drive_size="128M", overcommit=4)
    size_bytes = 80 * MIB
    fill_volume(cluster, cluster.create_volume("deleted", size_bytes), size_bytes)
    cluster.run("volume", "delete", "deleted")
    cluster.create_volume("new", size_bytes)
    expected = bytearray(size_bytes)
    with open_volume(cluster, "new") as handle:
        # This fits only if the space is reused.
        write_pattern(handle, "new", 64 * MIB)
        handle.trim(64 * MIB, 0)
        for offset in range(512, size_bytes, MIB):
            expected[offset : offset + 512] = b"s" * 512
            handle.pwrite(b"s" * 512, offset)
    for _ in range(2):
        with open_volume(cluster, "new") as handle:
            content = b"".join(handle.pread(MIB, offset) for offset in range(0, size_bytes, MIB))
        assert zlib.crc32(content) == zlib.crc32(expected)
        cluster.kill("target-1", "target-2")
        cluster.start()
        cluster.wait_until_healthy()
    cluster.verify_volume("new")

"""Drive images, aliases and file systems under drives, for the tests of the block store."""

import contextlib
import os
import struct
import subprocess
from typing import NamedTuple

import nbd

from frontend_support import run_program
from harness.media import attach_loop_device, create_sparse_file
from recovery_support import BLOCK_SIZE, MIB

SECTOR_SIZE = 512
WRITE_ENTRY_KINDS = (1, 8, 10, 11)


def list_drive_states(cluster, target_id):
    return sorted(drive["state"] for drive in cluster.get_target_status(target_id)["drives"])


def read_block(handle, block):
    """Returns None if the read fails."""
    try:
        return handle.pread(BLOCK_SIZE, block * BLOCK_SIZE)
    except nbd.Error:
        return None


def read_bytes(path, offset_bytes, size_bytes):
    with open(path, "rb") as file:
        return os.pread(file.fileno(), size_bytes, offset_bytes)


def flip_bit(path, offset_bytes):
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes([read_bytes(path, offset_bytes, 1)[0] ^ 1]), offset_bytes)


def find_offset(path, content):
    """Returns the first offset of `content` in the first 16 MiB of the drive, or None."""
    offset_bytes = read_bytes(path, 0, 16 * MIB).find(content)
    return offset_bytes if offset_bytes >= 0 else None


def read_header_salts(path):
    """Returns bytes 8 to 15 of each log record's header, and of the copy of that header."""
    salt = read_bytes(path, 24, 8)
    return salt, bytes(byte ^ 0x55 for byte in salt)


class LogHeader(NamedTuple):
    offset_bytes: int
    record_sequence: int
    commit_sequence: int


def list_log_headers(path):
    """Returns the headers of the log records in the first 16 MiB of the drive, and their copies."""
    content, salts = read_bytes(path, 0, 16 * MIB), read_header_salts(path)
    return [
        LogHeader(offset, *struct.unpack_from("<QQ", content, offset + 16))
        for offset in range(0, len(content), SECTOR_SIZE)
        if content[offset + 8 : offset + 16] in salts
    ]


def find_log_header(path, block):
    """Returns the first header of the record that has written `block`, or None before that record."""
    if (data_offset := find_offset(path, block)) is None:
        return None
    data_sector = data_offset // SECTOR_SIZE

    def has_write_entry(header):
        sector = read_bytes(path, header.offset_bytes, SECTOR_SIZE)
        words = (struct.unpack_from("<Q", sector, offset)[0] for offset in range(40, SECTOR_SIZE - 4, 4))
        return any(word >> 20 in (kind << 40 | data_sector for kind in WRITE_ENTRY_KINDS) for word in words)

    headers = filter(has_write_entry, list_log_headers(path))
    return max(headers, key=lambda header: header.record_sequence, default=None)


def zero_sectors(path, offsets):
    with open(path, "r+b") as file:
        for offset_bytes in offsets:
            os.pwrite(file.fileno(), bytes(SECTOR_SIZE), offset_bytes)


def zero_log_headers(path, first_sequence):
    """Zeroes both headers of each record from `first_sequence` on."""
    headers = list_log_headers(path)
    zero_sectors(
        path, [header.offset_bytes for header in headers if header.record_sequence >= first_sequence]
    )


def get_checkpoint_offset(path):
    """Returns 0 before the first checkpoint (docs/internals/store-format.md)."""
    return struct.unpack("<Q", read_bytes(path, 56, 8))[0] * SECTOR_SIZE


def get_map_page_offset(path, leaf_index=0):
    """The leaves follow the headers of the checkpoint page and of its first segment."""
    entry_offset = get_checkpoint_offset(path) + 48 + 32 * leaf_index
    return int.from_bytes(read_bytes(path, entry_offset, 5), "little") * SECTOR_SIZE


@contextlib.contextmanager
def mount_new_file_system(device_path, mount_path, file_system):
    run_program(f"mkfs.{file_system}", "-q", device_path)
    mount_path.mkdir()
    run_program("mount", device_path, mount_path)
    try:
        yield mount_path
    finally:
        subprocess.run(["umount", "--lazy", mount_path], check=True)


def link_blank_drive(drive_path, directory, size_bytes):
    """Replaces `drive_path` by a link to a sparse file in `directory`."""
    path = directory / "drive.img"
    path.touch()
    os.truncate(path, size_bytes)
    drive_path.unlink()
    drive_path.symlink_to(path)


def move_to_small_file_system(cluster, target_id, file_system, exit_stack):
    image_path = exit_stack.enter_context(create_sparse_file(cluster.work_directory, 320 * MIB))
    device_path = exit_stack.enter_context(attach_loop_device(image_path))
    mount_path = cluster.work_directory / f"{target_id}-mount"
    exit_stack.enter_context(mount_new_file_system(device_path, mount_path, file_system))
    link_blank_drive(cluster.get_drive_path(target_id), mount_path, 4096 * MIB)

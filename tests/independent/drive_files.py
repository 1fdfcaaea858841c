"""Damages drive files without knowledge of their format."""

import os
import subprocess

from queues import SECTOR_SIZE


def copy_sparse_files(source_path, destination_path):
    subprocess.run(["cp", "-aT", "--sparse=always", source_path, destination_path], check=True)


def read_allocated_chunks(drive):
    """Yields (offset, data)."""
    offset = 0
    while True:
        try:
            offset = drive.seek(offset, os.SEEK_DATA)
        except OSError:  # Only a hole remains.
            return
        data = drive.read(1 << 20)
        yield offset, data
        offset += len(data)


def corrupt_sectors(drive_path, tags):
    """Flips one bit of each sector in the file that begins with one of `tags`. Returns their number."""
    prefixes, sector_count = {tag.to_bytes(8, "little") for tag in tags if tag > 0}, 0
    with open(drive_path, "r+b", buffering=0) as drive:
        for offset, data in read_allocated_chunks(drive):
            for position in range(0, len(data), SECTOR_SIZE):
                if data[position : position + 8] in prefixes:
                    os.pwrite(drive.fileno(), bytes([data[position + 8] ^ 1]), offset + position + 8)
                    sector_count += 1
    return sector_count


def list_changed_sector_offsets(drive_path, image_path):
    offsets = []
    with open(drive_path, "rb", buffering=0) as drive, open(image_path, "rb") as image:
        for offset, data in read_allocated_chunks(drive):
            if data != (old_data := os.pread(image.fileno(), len(data), offset)):
                offsets += [
                    offset + position
                    for position in range(0, len(data), SECTOR_SIZE)
                    if data[position : position + SECTOR_SIZE] != old_data[position : position + SECTOR_SIZE]
                ]
    return offsets


# Each function below damages what was written to `drive_path` after it was copied to `image_path`.


def restore_image(drive_path, image_path, _generator):
    copy_sparse_files(image_path, drive_path)


def zero_recent_sectors(drive_path, image_path, generator):
    offsets = list_changed_sector_offsets(drive_path, image_path)
    with open(drive_path, "r+b") as drive:
        for offset in offsets[-generator.choice([1, 9, 40, 400]) :]:
            os.pwrite(drive.fileno(), bytes(SECTOR_SIZE), offset)


def flip_recent_bits(drive_path, image_path, generator):
    offsets = list_changed_sector_offsets(drive_path, image_path)[-generator.choice([9, 40, 400]) :]
    with open(drive_path, "r+b") as drive:
        for offset in generator.sample(offsets, min(3, len(offsets))):
            offset += generator.randrange(64)
            value = os.pread(drive.fileno(), 1, offset)[0] ^ 1 << generator.randrange(8)
            os.pwrite(drive.fileno(), bytes([value]), offset)


DAMAGE_FUNCTIONS = (restore_image, zero_recent_sectors, flip_recent_bits)

"""A drive of release 1.1.0 whose last commit and watermark are both corrupt (R7)."""

import struct

from drive_support import find_offset, flip_bit
from frontend_support import connect_nbd
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from metadata_support import attempt_read, restore_drive_image, save_drive_image
from recovery_support import BLOCK_SIZE, make_block

OLD_BLOCK, NEW_BLOCK = make_block("old", 0), make_block("new", 0)
WATERMARK_OFFSET = 4 * BLOCK_SIZE


def has_watermark(cluster, target_id):
    with open(cluster.get_drive_path(target_id), "rb") as file:
        file.seek(WATERMARK_OFFSET)
        return struct.unpack("<Q", file.read(8))[0] > 0


@needs_previous_release
def test_restored_mirror_does_not_undo_the_write(stopped_cluster, open_node):
    cluster = stopped_cluster
    cluster.binary_path = PREVIOUS_TWINBLOCK
    cluster.start(targets=2, groups_per_volume=1)
    handle = connect_nbd((server := cluster.serve(cluster.create_volume("data", "4M"))).get_uri())
    wait_until(lambda: handle.pwrite(OLD_BLOCK, 0) or has_watermark(cluster, "target-1"), "the watermark")
    cluster.kill("manager-1")
    save_drive_image(cluster, "target-2")
    handle.pwrite(NEW_BLOCK, 0)
    server.kill()
    cluster.kill("target-1", "target-2")
    path = cluster.get_drive_path("target-1")
    flip_bit(path, find_offset(path, NEW_BLOCK) + 100)
    flip_bit(path, WATERMARK_OFFSET)
    restore_drive_image(cluster, "target-2")
    cluster.erase_commit_counters()
    cluster.binary_path = TWINBLOCK
    cluster.start()
    assert isinstance(attempt_read(open_node("reader")), str)

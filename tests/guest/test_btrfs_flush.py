"""A stop of the daemon flushes Btrfs, which the flush of its block device does not reach."""

import pytest

from frontend_support import run_program
from guest_image import build_guest_image
from test_shutdown import CONTENT, copy_volume

pytestmark = pytest.mark.extended


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return build_guest_image(tmp_path_factory.mktemp("image"), "6.1", ("btrfs",))


def test_stop_flushes_btrfs_although_another_file_system_blocks_sync(cluster, node, tmp_path):
    (node.exchange_directory / "content").write_bytes(CONTENT)
    device = node.attach_device(cluster.create_volume("data", "128M"), "nbd-device")
    # sync() takes the file systems in the order of their mounts.
    node.run_script(
        f"""
        echo 0 >/proc/sys/vm/dirty_writeback_centisecs
        truncate -s 16M other.img
        dmsetup create other --noudevsync --table "0 32768 linear $(losetup --find --show other.img) 0"
        mkfs.ext4 -q /dev/dm-0; mount /dev/dm-0 /media; cp /mnt/content /media/file
        mkfs.btrfs -q {device}; mount -o commit=300 {device} /srv; cp /mnt/content /srv/file
        dmsetup suspend --nolockfs --noudevsync other
        pid=$(cat daemon.pid)
        kill -TERM $pid
        while kill -0 $pid; do sleep 0.1; done
        dmsetup resume --noudevsync other
        """
    )
    run_program("btrfs", "restore", copy_volume(cluster, "data"), tmp_path)
    assert (tmp_path / "file").read_bytes() == CONTENT

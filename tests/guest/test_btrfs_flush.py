"""A stop of the daemon flushes Btrfs, which the flush of its block device does not reach, and images."""

import pytest

from frontend_support import run_program
from guest_image import build_guest_image
from test_shutdown import CONTENT, copy_volume, read_file

pytestmark = pytest.mark.extended


@pytest.fixture(scope="module", params=["6.1", "6.12"])
def image(request, tmp_path_factory):
    return build_guest_image(tmp_path_factory.mktemp("image"), request.param, ("btrfs",))


def stop_daemon_while_sync_is_blocked(node, write_script):
    (node.exchange_directory / "content").write_bytes(CONTENT)
    # sync() takes the file systems in the order of their mounts.
    node.run_script(
        f"""
        echo 0 >/proc/sys/vm/dirty_writeback_centisecs
        truncate -s 16M other.img
        dmsetup create other --noudevsync --table "0 32768 linear $(losetup --find --show other.img) 0"
        mkfs.ext4 -q /dev/dm-0; mount /dev/dm-0 /media; cp /mnt/content /media/file
        {write_script}
        dmsetup suspend --nolockfs --noudevsync other
        pid=$(cat daemon.pid)
        kill -TERM $pid
        while kill -0 $pid; do sleep 0.1; done
        dmsetup resume --noudevsync other
        """
    )


@pytest.mark.parametrize("prefix", ["", "unshare --mount"], ids=["same-namespace", "other-namespace"])
def test_stop_flushes_btrfs_although_another_file_system_blocks_sync(image, cluster, node, tmp_path, prefix):
    device = node.attach_device(cluster.create_volume("data", "128M"), "nbd-device")
    stop_daemon_while_sync_is_blocked(
        node,
        f"""
        mkfs.btrfs -q {device}
        {prefix} sh -ec 'mount -o commit=300 {device} /srv; cp /mnt/content /srv/file
          sleep infinity </srv/file >/dev/null 2>&1 &'
        """,
    )
    run_program("btrfs", "restore", copy_volume(cluster, "data"), tmp_path)
    assert (tmp_path / "file").read_bytes() == CONTENT


def test_stop_flushes_an_image_in_a_file_although_another_file_system_blocks_sync(image, cluster, node):
    device = node.attach_device(cluster.create_volume("data", "32M"), "nbd-device")
    stop_daemon_while_sync_is_blocked(
        node,
        f"""
        mkfs.ext4 -q {device}; mount -o commit=300 {device} /srv
        mkfs.ext4 -q /srv/file 8M; mount -o loop,commit=300 /srv/file /opt; cp /mnt/content /opt/file
        """,
    )
    inner_path = cluster.work_directory / "inner.img"
    inner_path.write_bytes(read_file(copy_volume(cluster, "data")))
    assert read_file(inner_path) == CONTENT

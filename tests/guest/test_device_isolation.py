"""One kernel device's failure, resize or user beside the daemon's commands."""

import shutil
import struct

import pytest

from frontend_support import connect_nbd
from harness.machine import wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release


def test_restart_beside_a_failed_nbd_device_keeps_the_others_working(cluster, node):
    failed, healthy = (
        node.attach_device(cluster.create_volume(name), "nbd-device") for name in ("failed", "healthy")
    )
    node.awaited_write_count = 10
    # The queued writes exceed the buffer of the device's socket.
    node.start_endless_writer(failed, 32 << 20, "retries", "--bs=1M --iodepth=4 --ignore_error=,EIO")
    cluster.run("volume", "fence", "failed", node=node.name)
    wait_until(lambda: "fenced" in node.run_script("twinblock daemon status"), "the failure")
    node.run_script("twinblock daemon restart")
    wait_until(
        lambda: node.run_script("twinblock detach failed --force && echo detached || true") == "detached",
        "the detach",
    )
    node.run_script(f"dd if={healthy} of=/dev/null bs=4k count=1 iflag=direct")

    # A loop device, as of `mount -o offset=N`, does not claim its backing device.
    node.run_script(
        f"""
        loop_device=$(losetup --find --show --offset 1048576 {healthy})
        if twinblock detach healthy; then exit 1; fi
        losetup --detach $loop_device
        twinblock detach healthy
        """
    )


@pytest.mark.extended
def test_pending_resize_of_one_device_does_not_delay_the_detach_of_another(cluster, node):
    device = node.attach_device(cluster.create_volume("limited"), "nbd-device")
    node.attach_device(cluster.create_volume("other"), "ublk")
    cluster.run("volume", "update", "limited", bandwidth_limit="1M")
    options = "--direct=1 --ioengine=libaio --rw=randread --bs=1M --iodepth=16 --time_based --runtime=1h"
    node.start_job("load", f"fio --name=load --filename={device} {options}")
    wait_until(lambda: node.read_block_statistics(device)[1] >= 15, "the requests")
    cluster.run("volume", "resize", "limited", size="512M")
    wait_until(lambda: "512 MiB" in node.run_script("twinblock daemon status"), "the resize")
    node.run_script("timeout 45 twinblock detach other")
    assert int(node.run_script(f"cat /sys/block/$(basename {device})/size")) == 256 << 11


@pytest.mark.extended
@needs_previous_release
def test_upgrade_keeps_a_shared_ublk_device_whose_volume_was_once_reserved(cluster, start_nodes):
    node, other = start_nodes(2)
    shutil.copy(PREVIOUS_TWINBLOCK, node.exchange_directory / "previous")
    node.run_script(
        """
        kill $(cat daemon.pid)
        flock /run/twinblock rm -r /run/twinblock
        install /mnt/previous /run/bin/twinblock
        """
    )
    node.start_daemon()
    device = node.attach_device(cluster.create_volume("volume"), "ublk", "shared")
    other_device = other.attach_device("volume", "nvme-tcp", "shared")
    other.run_script(
        f"""
        nvme resv-register {other_device} --nrkey 2
        nvme resv-acquire {other_device} --crkey 2 --rtype 1
        nvme resv-release {other_device} --crkey 2 --rtype 1
        """
    )
    write_command = f"dd if=/dev/urandom of={device} bs=4k count=4 oflag=direct conv=nocreat"
    node.run_script(f"until {write_command}; do sleep 0.1; done")
    node.run_script(f"install /mnt/twinblock /run/bin/twinblock; twinblock daemon restart; {write_command}")


def create_partitioned_volume(cluster, name, sector_count):
    server = cluster.serve(cluster.create_volume(name))
    cluster.run("volume", "update", name, sector_size=512)  # As for an imported image.
    partition_entry = struct.pack("<4xB3xII", 0x83, 2048, sector_count)
    connect_nbd(server.get_uri()).pwrite(bytes(446) + partition_entry + bytes(48) + b"\x55\xaa", 0)
    assert server.terminate() == 0
    return name


def test_new_ublk_device_has_its_partitions(cluster, node):
    device = node.attach_device(create_partitioned_volume(cluster, "volume", 4096), "ublk")
    assert node.run_script(f"blockdev --getsz {device}p1") == "4096"


def read_first_partition_size(node, device):
    """Opens the whole device, which makes Linux read its table, only if it has no partition yet."""
    return node.run_script(f"[ -b {device}p1 ] || head -c 1 {device} >/dev/null; blockdev --getsz {device}p1")


def leave_partitioned_nbd_device(cluster, node):
    device = node.attach_device(create_partitioned_volume(cluster, "old", 4096), "nbd-device")
    assert node.run_script(f"blockdev --rereadpt {device}; blockdev --getsz {device}p1") == "4096"
    node.run_script("twinblock detach old")
    backend_path = f"/sys/block/$(basename {device})/backend"
    node.run_script(f"while [ -e {backend_path} ]; do sleep 0.1; done")
    return device


@pytest.mark.parametrize("image", ["6.1", "6.12"], indirect=True)
def test_reused_nbd_device_has_no_partition_of_its_previous_volume(cluster, node):
    device = leave_partitioned_nbd_device(cluster, node)
    assert node.attach_device(create_partitioned_volume(cluster, "new", 8192), "nbd-device") == device
    assert read_first_partition_size(node, device) == "8192"


def test_attach_of_an_unavailable_volume_to_a_reused_nbd_device_returns(cluster, node):
    device = leave_partitioned_nbd_device(cluster, node)
    cluster.kill(*cluster.get_replica_targets(cluster.create_volume("new")))
    output = node.run_script("timeout 30 twinblock attach new --mode read-only --frontend nbd-device")
    assert [line for line in output.splitlines() if "O_DIRECT" not in line] == [device]
    assert node.run_script(f"ls {device}p* 2>/dev/null || true") == ""


def test_crash_during_the_attach_of_an_nbd_device_leaves_no_device_after_the_detach(cluster, node):
    assert leave_partitioned_nbd_device(cluster, node) == "/dev/nbd0"
    create_partitioned_volume(cluster, "volume", 8192)
    node.run_script(
        """
        read daemon_pid <daemon.pid
        twinblock attach volume --frontend nbd-device &
        until [ -e /sys/block/nbd0/backend ]; do :; done
        kill -KILL $daemon_pid
        wait"""
    )
    node.start_daemon()
    wait_until(lambda: "resumed volume" in node.read_daemon_log(), "the resumption")
    assert node.run_script("ls /sys/block/nbd*/backend") == "/sys/block/nbd0/backend"
    assert read_first_partition_size(node, "/dev/nbd0") == "8192"
    node.run_script("head -c 1 /dev/nbd0 >/dev/null; twinblock detach volume")
    wait_until(lambda: not node.run_script("ls /sys/block/nbd*/backend 2>/dev/null || true"), "the removal")

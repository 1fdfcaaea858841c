"""A volume has an unavailable group, while another volume of its node overloads the drives."""

import time

import nbd

from frontend_support import Daemon, connect_nbd
from harness.filtered_drive import FilteredDrive
from harness.media import erase_cluster
from pipelined_nbd_support import BLOCK_SIZE

STRIPE_UNIT_BYTES = 128 << 10
BUSY_WRITE_BYTES, BUSY_QUEUE_DEPTH, STALLED_WRITE_COUNT = 64 << 10, 256, 256


def list_group_targets(cluster, volume_name):
    """Returns a set of targets for each stripe unit of the first stripe."""
    volume = cluster.show_volume(volume_name)
    groups = {group["group_id"]: group for group in volume["groups"]}
    return [
        {replica["target"] for replica in groups[group_id]["replicas"]}
        for group_id in volume["extents"][0]["group_ids"]
    ]


def find_disjoint_offset(group_targets, target_ids):
    return STRIPE_UNIT_BYTES * next(
        index for index, targets in enumerate(group_targets) if targets.isdisjoint(target_ids)
    )


def test_unavailable_group_blocks_no_read_of_another_group(request, start_cluster):
    cluster = start_cluster(targets=6, drives=1, drive_size="256M", groups_per_volume=3)
    target_ids = cluster.list_process_ids("target")
    erase_cluster(cluster)
    for target_id in target_ids:
        drive = FilteredDrive(cluster, target_id, ["delay"], ["wdelay=20ms"], sector_bytes=BLOCK_SIZE)
        request.addfinalizer(drive.detach_device)
    cluster.start()
    daemon = Daemon(cluster)
    for name in ("volume", "busy"):
        daemon.attach(cluster.create_volume(name, "16M"), frontend="nbd", io_timeout="never")
    handle, busy_handle = connect_nbd(daemon.get_uri("volume")), connect_nbd(daemon.get_uri("busy"))
    group_targets = list_group_targets(cluster, "volume")
    read_offset_bytes = find_disjoint_offset(group_targets, group_targets[0])
    busy_offset_bytes = find_disjoint_offset(list_group_targets(cluster, "busy"), group_targets[0])
    busy_data = nbd.Buffer.from_bytearray(bytearray(b"b" * BUSY_WRITE_BYTES))

    def run_overload(duration_seconds):
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            while busy_handle.aio_in_flight() < BUSY_QUEUE_DEPTH:
                busy_handle.aio_pwrite(busy_data, busy_offset_bytes)
            busy_handle.poll(1)
            handle.poll(0)

    run_overload(2)
    cookie = handle.aio_pread(nbd.Buffer(BLOCK_SIZE), read_offset_bytes)
    run_overload(5)
    assert handle.aio_command_completed(cookie)
    cluster.kill(*group_targets[0])
    for _ in range(STALLED_WRITE_COUNT):
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"w" * BLOCK_SIZE)), 0)
    run_overload(1)
    cookie = handle.aio_pread(nbd.Buffer(BLOCK_SIZE), read_offset_bytes)
    run_overload(10)
    assert handle.aio_command_completed(cookie)

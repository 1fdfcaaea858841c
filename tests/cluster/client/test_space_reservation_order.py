"""Writes that need a space reservation (C7) on several nearly full drives."""

import time

from library_support import EXCLUSIVE
from recovery_support import BLOCK_SIZE, MIB

SMALL_WRITE_BYTES, LARGE_WRITE_BYTES = 8 * BLOCK_SIZE, 32 * BLOCK_SIZE
IO_TIMEOUT_MS = 2800  # Below the lifetime of a reservation.
WINDOW_CLOSED_SECONDS = 10


def compute_crc32c(data):
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum ^= byte
        for _ in range(8):
            checksum = checksum >> 1 ^ 0x82F63B78 * (checksum & 1)
    return checksum ^ 0xFFFFFFFF


def list_targets_in_reservation_order(cluster):
    targets = cluster.get_status()["targets"]
    targets.sort(key=lambda target: compute_crc32c(target["drives"][0]["uuid"].encode()))
    return [target["id"] for target in targets]


def fill_drive(cluster, volume, target_id, free_bytes):
    drive = cluster.get_target_status(target_id)["drives"][0]
    for offset in range(0, int(drive["capacity_bytes"]) - free_bytes, LARGE_WRITE_BYTES):
        assert volume.write_data(b"x" * LARGE_WRITE_BYTES, offset) == "OK"


def test_writes_on_nearly_full_drives_succeed_or_get_no_space(start_cluster, open_node):
    cluster = start_cluster(targets=3, drive_size="64M", overcommit=100, groups_per_volume=1, shards=1)
    first_target, second_target, _ = list_targets_in_reservation_order(cluster)
    cluster.run("target", "drain", first_target)
    cluster.create_volume("other", "16M")
    cluster.run("target", "resume", first_target)
    cluster.create_volume("data", "256M", copies=3)
    names = [cluster.create_volume(f"data-{index}", "64M", copies=3) for index in range(12)]
    node = open_node("filler")
    assert node.attach_volume("other").write_data(b"x" * 4 * MIB) == "OK"
    # The first drive keeps 5 MiB and a window, and the others 1 MiB and none.
    fill_drive(cluster, node.attach_volume("data"), first_target, 5 * MIB)
    volumes = [
        open_node(name).attach_volume(name, mode=EXCLUSIVE, io_timeout_ms=IO_TIMEOUT_MS) for name in names
    ]
    time.sleep(WINDOW_CLOSED_SECONDS + 1)
    for volume in volumes:  # A window then fits only small writes.
        assert volume.write_data(b"x" * BLOCK_SIZE) == "OK"

    cluster.pause("manager-1", second_target)
    small_writes = [volumes[0].submit_write(b"s" * SMALL_WRITE_BYTES, index * MIB) for index in range(1, 49)]
    time.sleep(0.2)
    large_writes = [
        volume.submit_write(b"l" * LARGE_WRITE_BYTES, index * MIB)
        for volume in volumes[1:]
        for index in range(1, 9)
    ]
    time.sleep(1.2)  # They close the window of the first drive, and reserve all of its space.
    cluster.resume(second_target, "manager-1")
    statuses = [result.get() for result in small_writes + large_writes]
    assert set(statuses) <= {"OK", "NO_SPACE"}

"""Damaged last commits, and blocks whose only intact copy is on a former replica."""

import errno
import json
import os

import nbd
import pytest

from drive_support import (
    find_log_header,
    list_log_headers,
    read_block,
    read_bytes,
    zero_log_headers,
)
from frontend_support import connect_nbd
from harness.machine import wait_until
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    corrupt_pattern,
    make_block,
    make_blocks,
    open_volume,
    start_with_spare_target,
)

MIRRORS = ("target-1", "target-2")
SECTOR_SIZE = 512


def erase_records_after(drive_path, pattern):
    """Erases the records without data that an idle store appends, as if it had crashed before them."""
    zero_log_headers(drive_path, find_log_header(drive_path, pattern).record_sequence + 1)


def tear_last_write(cluster, handle, target_ids):
    """Acknowledges a write of blocks 0 and 1, kills both mirrors, and damages block 0 on `target_ids`."""
    handle.pwrite(make_blocks("old", 0, 2), 0)
    handle.pwrite(make_blocks("new", 0, 2), 0)
    cluster.pause(*MIRRORS)
    cluster.kill(*MIRRORS)
    for target_id in target_ids:
        erase_records_after(cluster.get_drive_path(target_id), b"new:0;")
        assert corrupt_pattern(cluster.get_drive_path(target_id), b"new:0;") == 1


def assert_unreadable(handle, block):
    with pytest.raises(nbd.Error) as failure:
        handle.pread(BLOCK_SIZE, block * BLOCK_SIZE)
    assert failure.value.errnum == errno.EIO


def list_block_problems(cluster):
    return [problem for problem in cluster.get_status()["problems"] if "fail reads" in problem["description"]]


@pytest.mark.parametrize("remedy", ["accept", "overwrite"])
def test_block_torn_on_both_mirrors_fails_reads_and_is_listed(start_cluster, remedy):
    cluster = start_with_spare_target(start_cluster, ["data"])
    with open_volume(cluster, "data") as handle:
        tear_last_write(cluster, handle, MIRRORS)
        cluster.start()
        assert handle.pread(BLOCK_SIZE, BLOCK_SIZE) == make_block("new", 1)
        assert_unreadable(handle, 0)
        cluster.wait_until_healthy()
        wait_until(lambda: list_block_problems(cluster), "the torn block in the status")
        (problem,) = list_block_problems(cluster)
        assert problem["volumes"] == ["data"] and "--accept-torn-blocks" in problem["action"]
        report = json.loads(cluster.run("volume", "verify", "data", "--json", check=False).stdout)
        assert [(entry["offset_bytes"], entry["size_bytes"]) for entry in report["lost_ranges"]] == [
            (0, BLOCK_SIZE)
        ]

        if remedy == "accept":
            cluster.run("cluster", "confirm-drives", "--accept-torn-blocks")
        else:
            handle.pwrite(make_block("newer", 0), 0)
        wait_until(lambda: not list_block_problems(cluster), "a status without torn blocks")
        assert handle.pread(BLOCK_SIZE, 0) == make_block("old" if remedy == "accept" else "newer", 0)
    cluster.verify_volume("data")


def test_unacknowledged_write_torn_on_both_mirrors_leaves_a_readable_block(start_cluster):
    cluster = start_cluster(targets=2)
    server = cluster.serve(cluster.create_volume("data"), source_host="127.5.0.1")
    handle = connect_nbd(server.get_uri())
    handle.pwrite(make_block("old", 0), 0)
    cluster.kill("manager-1")
    cluster.network.cut(list(map(cluster.get_host, MIRRORS)), one_way=True)
    paths = list(map(cluster.get_drive_path, MIRRORS))
    images = [read_bytes(path, 0, 16 * MIB) for path in paths]
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(make_block("new", 0))), 0)
    wait_until(lambda: all(find_log_header(path, b"new:0;") for path in paths), "the write on both mirrors")
    server.kill()
    cluster.kill(*MIRRORS)
    cluster.erase_commit_counters()
    for path, image in zip(paths, images):
        # A power loss that tears data precedes the write of its log record.
        with open(path, "r+b") as drive:
            for offset_bytes, *_ in list_log_headers(path):
                os.pwrite(drive.fileno(), image[offset_bytes : offset_bytes + SECTOR_SIZE], offset_bytes)
        assert corrupt_pattern(path, b"new:0;") == 1
    cluster.network.heal()
    cluster.start()
    block = read_block(connect_nbd(cluster.serve("data", preempt=True).get_uri()), 0)
    assert block == make_block("old", 0)


def test_late_mirror_repairs_a_torn_block_after_the_rebuild(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["data"])
    with open_volume(cluster, "data") as handle:
        tear_last_write(cluster, handle, ["target-1"])
        cluster.start(only="target-1")
        # Ends the wait of a cold start.
        cluster.run("target", "drain", "target-2", no_wait=True)
        cluster.wait_until_healthy()
        cluster.run("volume", "salvage", "data", check=False)
        assert_unreadable(handle, 0)
        assert handle.pread(BLOCK_SIZE, BLOCK_SIZE) == make_block("new", 1)
        assert list_block_problems(cluster)

        cluster.start(only="target-2")
        wait_until(lambda: not list_block_problems(cluster), "the repair from target-2")
        assert handle.pread(BLOCK_SIZE, 0) == make_block("new", 0)


def test_former_replica_repairs_a_block_that_was_corrupted_during_its_outage(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["data"])
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_blocks("data", 0, 2), 0)
        cluster.kill("target-2")
        assert corrupt_pattern(cluster.get_drive_path("target-1"), b"data:0;") == 1
        cluster.wait_until_removed("target-2", "data")
        cluster.wait_until_healthy()
        assert_unreadable(handle, 0)

        # The new leader learns of the block from the targets.
        cluster.kill("manager-1")
        cluster.start(only="manager-1")
        wait_until(lambda: list_block_problems(cluster), "the damaged block in the status")
        cluster.start(only="target-2")
        wait_until(lambda: not list_block_problems(cluster), "the repair from target-2")
        assert handle.pread(2 * BLOCK_SIZE, 0) == make_blocks("data", 0, 2)
    cluster.verify_volume("data")

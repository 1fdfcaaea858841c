"""NBD structured replies and block status."""

import errno
import json
import random
import subprocess

import nbd
import pytest

from frontend_support import Daemon, connect_nbd, run_program
from harness.machine import wait_until
from map_damage_support import damage_map_page, start_with_stored_maps

BLOCK_SIZE, MIB, GIB = 4096, 1 << 20, 1 << 30


def connect_with_block_status(uri):
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.add_meta_context("other:context")
    handle.add_meta_context(nbd.CONTEXT_BASE_ALLOCATION)
    handle.connect_uri(uri)
    return handle


def get_extents(handle, size_bytes, offset_bytes, flags=0):
    """Returns each extent's size, and whether it has data."""
    entries = []
    handle.block_status(size_bytes, offset_bytes, lambda *arguments: entries.extend(arguments[2]), flags)
    return [(size, state == 0) for size, state in zip(entries[::2], entries[1::2], strict=True)]


def list_data_blocks(program, uri):
    if program == "nbdinfo":
        extents = json.loads(run_program("nbdinfo", "--map", "--json", uri))
        ranges = [(extent["offset"], extent["length"]) for extent in extents if extent["type"] == 0]
    else:
        extents = json.loads(run_program("qemu-img", "map", "--output=json", "-f", "raw", uri))
        ranges = [(extent["start"], extent["length"]) for extent in extents if not extent["zero"]]
    return {
        offset // BLOCK_SIZE for start, size in ranges for offset in range(start, start + size, BLOCK_SIZE)
    }


@pytest.mark.parametrize("program", ["nbdinfo", "qemu-img"])
def test_map_lists_exactly_the_written_blocks(start_cluster, program):
    cluster = start_cluster(overcommit=100)
    cluster.create_volume("volume", size="5G")
    cluster.run("volume", "resize", "volume", size="9G")
    uri = cluster.serve("volume").get_uri()
    handle, generator, expected = connect_nbd(uri), random.Random(1), set()
    # The first range has more runs in each group than one reply holds.
    ranges = [(index * 8192, 8192) for index in range(3)] + [(9 * GIB // BLOCK_SIZE - 1, 1)]
    ranges += [
        (generator.randrange(9 * GIB // BLOCK_SIZE - 80), generator.randint(1, 80)) for _ in range(200)
    ]
    for first_block, block_count in ranges:
        handle.pwrite(b"x" * block_count * BLOCK_SIZE, first_block * BLOCK_SIZE)
        expected.update(range(first_block, first_block + block_count))
    for first_block in generator.sample(sorted(expected)[:-50], 50):
        handle.trim(40 * BLOCK_SIZE, first_block * BLOCK_SIZE)
        expected.difference_update(range(first_block, first_block + 40))
    assert list_data_blocks(program, uri) >= expected
    wait_until(lambda: list_data_blocks(program, uri) == expected, "the settling of the discards")


def test_sparse_copy_has_the_data_and_allocates_nothing_else(start_cluster):
    cluster = start_cluster(overcommit=1000)
    uri = cluster.serve(cluster.create_volume("volume", size="200G")).get_uri()
    connect_nbd(uri).pwrite(b"x" * 512, 150 * GIB + 512)
    image_path = cluster.work_directory / "image"
    run_program("nbdcopy", uri, image_path, timeout=60)
    assert image_path.stat().st_size == 200 * GIB
    assert image_path.stat().st_blocks * 512 <= 4 * MIB
    with image_path.open("rb") as image:
        image.seek(150 * GIB)
        assert image.read(1536) == bytes(512) + b"x" * 512 + bytes(512)


def test_negotiation_outlasts_a_planned_restart(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    handle = connect_with_block_status(daemon.get_uri("volume"))
    handle.pwrite(b"x" * BLOCK_SIZE, BLOCK_SIZE)
    daemon.restart("planned")
    assert handle.pread(BLOCK_SIZE, BLOCK_SIZE) == b"x" * BLOCK_SIZE
    assert get_extents(handle, 8192, 512) == [(3584, False), (4096, True), (512, False)]
    assert get_extents(handle, MIB, 4608, nbd.CMD_FLAG_REQ_ONE) == [(3584, True)]


def test_invalid_requests_fail_and_keep_the_connection(cluster):
    uri = cluster.serve(cluster.create_volume("volume")).get_uri()
    handle = connect_with_block_status(uri)
    for size_bytes, offset_bytes in [(0, 0), (512, 1), (1024, handle.get_size() - 512)]:
        with pytest.raises(nbd.Error) as error:
            get_extents(handle, size_bytes, offset_bytes)
        assert error.value.errnum == errno.EINVAL
    assert get_extents(handle, MIB, 0) == [(MIB, False)]
    assert "base:allocation" in run_program("nbdinfo", uri)


def test_blocks_of_a_lost_map_page_are_no_hole(start_cluster):
    cluster, target_ids = start_with_stored_maps(start_cluster)
    uri = cluster.serve("data").get_uri()
    written_blocks = list_data_blocks("nbdinfo", uri)
    assert written_blocks
    for target_id in target_ids:
        damage_map_page(cluster, target_id, 1)
    assert list_data_blocks("nbdinfo", uri) >= written_blocks
    copy = subprocess.run(["nbdcopy", uri, "null:"], capture_output=True, text=True)
    assert "Input/output error" in copy.stderr

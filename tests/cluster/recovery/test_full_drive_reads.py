"""Reads of the blocks of a write that a full drive refuses."""

import errno

import nbd
import pytest

from drive_support import link_blank_drive
from frontend_support import connect_nbd
from harness.machine import TWINBLOCK, wait_until
from harness.media import erase_cluster
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from recovery_support import BLOCK_SIZE, MIB, check_pattern, open_volume, write_pattern

WRITTEN_BYTES = 24 * MIB
REFUSED_BYTES = 16 * MIB

# An earlier node reserves no space (C7), so its write needs repairs that do not fit (C6, F8).
both_writers = pytest.mark.parametrize(
    "writer_path",
    [
        pytest.param(TWINBLOCK, id="current"),
        pytest.param(PREVIOUS_TWINBLOCK, id="previous", marks=needs_previous_release),
    ],
)


def serve_with_program(cluster, program_path, **options):
    cluster.binary_path = program_path
    server = cluster.serve("data", **options)
    cluster.binary_path = TWINBLOCK
    return server


def send_refused_write(handle):
    with pytest.raises(nbd.Error) as error:
        handle.pwrite(b"x" * REFUSED_BYTES, WRITTEN_BYTES)
    assert error.value.errnum == errno.ENOSPC


def fill_smaller_mirror(start_cluster, writer_path, **serve_options):
    """Sends a write that fits on target-1, and exceeds the repair reserve of target-2."""
    cluster = start_cluster(targets=2, drive_size="32M", overcommit=10)
    erase_cluster(cluster)
    link_blank_drive(cluster.get_drive_path("target-1"), cluster.work_directory, 256 * MIB)
    cluster.start()
    cluster.create_volume("data", "64M")
    server = serve_with_program(cluster, writer_path, **serve_options)
    handle = connect_nbd(server.get_uri())
    write_pattern(handle, "data", WRITTEN_BYTES)
    send_refused_write(handle)
    return cluster, server, handle


def list_applied_blocks(handle):
    data = bytes(handle.pread(REFUSED_BYTES, WRITTEN_BYTES))
    blocks = [data[offset : offset + BLOCK_SIZE] for offset in range(0, REFUSED_BYTES, BLOCK_SIZE)]
    assert set(blocks) <= {bytes(BLOCK_SIZE), b"x" * BLOCK_SIZE}
    return {index for index, block in enumerate(blocks) if any(block)}


def check_that_free_space_applies_no_block(handle):
    applied_blocks = list_applied_blocks(handle)
    handle.trim(WRITTEN_BYTES, 0)
    assert list_applied_blocks(handle) == applied_blocks


@pytest.mark.parametrize("target_id", ["target-1", "target-2"])
@both_writers
def test_refused_write_is_readable_and_no_block_reverts_after_a_restart(
    start_cluster, writer_path, target_id
):
    cluster, _, handle = fill_smaller_mirror(start_cluster, writer_path)
    applied_blocks = list_applied_blocks(handle)
    cluster.kill(target_id)
    cluster.wait_until_removed(target_id, "data")
    degraded_blocks = list_applied_blocks(handle)
    cluster.start()
    wait_until(lambda: target_id in cluster.get_replica_targets("data"), "the replica rejoins")
    assert applied_blocks <= degraded_blocks <= list_applied_blocks(handle)
    check_pattern(handle, "data", WRITTEN_BYTES)


@both_writers
def test_refused_write_is_readable_and_has_no_effect_after_a_detach(start_cluster, writer_path):
    cluster, server, handle = fill_smaller_mirror(start_cluster, writer_path)
    attached_blocks = list_applied_blocks(handle)
    handle.shutdown()
    assert server.terminate() == 0
    handle = connect_nbd(cluster.serve("data").get_uri())
    detached_blocks = list_applied_blocks(handle)
    handle.trim(WRITTEN_BYTES, 0)
    assert attached_blocks <= detached_blocks == list_applied_blocks(handle)


@both_writers
def test_refused_write_is_readable_after_a_preemption(start_cluster, writer_path):
    cluster, _, _ = fill_smaller_mirror(start_cluster, writer_path)
    handle = connect_nbd(cluster.serve("data", preempt=True).get_uri())
    check_that_free_space_applies_no_block(handle)


@both_writers
def test_refused_write_of_a_second_writer_is_readable_and_is_reverted_too(start_cluster, writer_path):
    cluster, server, handle = fill_smaller_mirror(start_cluster, writer_path)
    handle.shutdown()
    assert server.terminate() == 0
    server = serve_with_program(cluster, writer_path)
    handle = connect_nbd(server.get_uri())
    send_refused_write(handle)
    list_applied_blocks(handle)
    handle.shutdown()
    assert server.terminate() == 0
    with open_volume(cluster, "data") as handle:
        check_that_free_space_applies_no_block(handle)


@both_writers
def test_fence_completes_between_cut_mirrors_of_which_one_is_full(start_cluster, writer_path):
    cluster, _, _ = fill_smaller_mirror(start_cluster, writer_path)
    cluster.network.cut([cluster.get_host("target-1")], [cluster.get_host("target-2")])
    handle = connect_nbd(cluster.serve("data", preempt=True).get_uri())
    check_pattern(handle, "data", WRITTEN_BYTES)


@both_writers
def test_refused_write_is_readable_beside_a_remaining_writer(start_cluster, writer_path):
    cluster, server, handle = fill_smaller_mirror(start_cluster, writer_path, mode="shared")
    other_handle = connect_nbd(cluster.serve("data", mode="shared").get_uri())
    write_pattern(other_handle, "data", MIB)
    handle.shutdown()
    assert server.terminate() == 0
    applied_blocks = list_applied_blocks(other_handle)
    cluster.wait_until_healthy()
    cluster.verify_volume("data")
    other_handle.trim(WRITTEN_BYTES, 0)
    assert list_applied_blocks(other_handle) == applied_blocks


@needs_previous_release
def test_copies_become_equal_while_the_earlier_writer_stays_attached(start_cluster):
    cluster, _, handle = fill_smaller_mirror(start_cluster, PREVIOUS_TWINBLOCK)
    wait_until(lambda: cluster.run("volume", "verify", "data", check=False).returncode == 0, "equal copies")
    cluster.wait_until_healthy()
    check_pattern(handle, "data", WRITTEN_BYTES)
    check_that_free_space_applies_no_block(handle)

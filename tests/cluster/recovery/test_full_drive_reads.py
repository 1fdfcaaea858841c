"""Reads of blocks whose repair a full drive refuses."""

import errno

import nbd
import pytest

from drive_support import link_blank_drive
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from harness.media import erase_cluster
from recovery_support import BLOCK_SIZE, MIB, check_pattern, get_error_number, open_volume, write_pattern

WRITTEN_BYTES = 24 * MIB
REFUSED_BYTES = 16 * MIB


def send_refused_write(handle):
    with pytest.raises(nbd.Error) as error:
        handle.pwrite(b"x" * REFUSED_BYTES, WRITTEN_BYTES)
    assert error.value.errnum == errno.ENOSPC


def fill_smaller_mirror(start_cluster, **serve_options):
    """Leaves more blocks of a failed write on target-1 than fit in the repair reserve of target-2."""
    cluster = start_cluster(targets=2, drive_size="32M", overcommit=10)
    erase_cluster(cluster)
    link_blank_drive(cluster.get_drive_path("target-1"), cluster.work_directory, 256 * MIB)
    cluster.start()
    server = cluster.serve(cluster.create_volume("data", "64M"), **serve_options)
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
def test_refused_write_is_readable_and_no_block_reverts_after_a_restart(start_cluster, target_id):
    cluster, _, handle = fill_smaller_mirror(start_cluster)
    applied_blocks = list_applied_blocks(handle)
    cluster.kill(target_id)
    cluster.wait_until_removed(target_id, "data")
    degraded_blocks = list_applied_blocks(handle)
    cluster.start()
    wait_until(lambda: target_id in cluster.get_replica_targets("data"), "the replica rejoins")
    assert applied_blocks <= degraded_blocks <= list_applied_blocks(handle)
    check_pattern(handle, "data", WRITTEN_BYTES)


def test_refused_write_is_readable_and_has_no_effect_after_a_detach(start_cluster):
    cluster, server, handle = fill_smaller_mirror(start_cluster)
    attached_blocks = list_applied_blocks(handle)
    handle.shutdown()
    assert server.terminate() == 0
    handle = connect_nbd(cluster.serve("data").get_uri())
    detached_blocks = list_applied_blocks(handle)
    handle.trim(WRITTEN_BYTES, 0)
    assert attached_blocks <= detached_blocks == list_applied_blocks(handle)


def test_refused_write_is_readable_after_a_preemption(start_cluster):
    cluster, _, _ = fill_smaller_mirror(start_cluster)
    handle = connect_nbd(cluster.serve("data", preempt=True).get_uri())
    check_that_free_space_applies_no_block(handle)


def test_refused_write_of_a_second_writer_is_readable_and_is_reverted_too(start_cluster):
    cluster, server, handle = fill_smaller_mirror(start_cluster)
    handle.shutdown()
    assert server.terminate() == 0
    with open_volume(cluster, "data") as handle:
        send_refused_write(handle)
        list_applied_blocks(handle)
    with open_volume(cluster, "data") as handle:
        check_that_free_space_applies_no_block(handle)


def test_fence_completes_between_cut_mirrors_of_which_one_is_full(start_cluster):
    cluster, _, _ = fill_smaller_mirror(start_cluster)
    cluster.network.cut([cluster.get_host("target-1")], [cluster.get_host("target-2")])
    handle = connect_nbd(cluster.serve("data", preempt=True).get_uri())
    check_pattern(handle, "data", WRITTEN_BYTES)


# In about 1% of runs, target-1 keeps no more of the write than fits in the reserve of target-2.
@known_issue(
    "a fenced write that a full drive has refused is not reverted beside another writer", is_strict=False
)
def test_refused_write_is_readable_beside_a_remaining_writer(start_cluster):
    cluster, server, handle = fill_smaller_mirror(start_cluster, mode="shared")
    other_handle = connect_nbd(cluster.serve("data", mode="shared").get_uri())
    write_pattern(other_handle, "data", MIB)
    handle.shutdown()
    assert server.terminate() == 0
    error_number = get_error_number(lambda: list_applied_blocks(other_handle))
    assert error_number in (0, errno.ENOSPC)
    with expect_defect():
        assert error_number == 0

"""Reads of blocks whose repair a full drive refuses."""

import errno

import nbd
import pytest

from drive_support import link_blank_drive
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from harness.media import erase_cluster
from recovery_support import BLOCK_SIZE, MIB, check_pattern, write_pattern

WRITTEN_BYTES = 24 * MIB
REFUSED_BYTES = 16 * MIB


def fill_smaller_mirror(start_cluster):
    """Leaves more blocks of a failed write on target-1 than fit in the repair reserve of target-2."""
    cluster = start_cluster(targets=2, drive_size="32M", overcommit=10)
    erase_cluster(cluster)
    link_blank_drive(cluster.get_drive_path("target-1"), cluster.work_directory, 256 * MIB)
    cluster.start()
    server = cluster.serve(cluster.create_volume("data", "64M"))
    handle = connect_nbd(server.get_uri())
    write_pattern(handle, "data", WRITTEN_BYTES)
    with pytest.raises(nbd.Error) as error:
        handle.pwrite(b"x" * REFUSED_BYTES, WRITTEN_BYTES)
    assert error.value.errnum == errno.ENOSPC
    return cluster, server, handle


def list_applied_blocks(handle):
    data = bytes(handle.pread(REFUSED_BYTES, WRITTEN_BYTES))
    blocks = [data[offset : offset + BLOCK_SIZE] for offset in range(0, REFUSED_BYTES, BLOCK_SIZE)]
    assert set(blocks) <= {bytes(BLOCK_SIZE), b"x" * BLOCK_SIZE}
    return {index for index, block in enumerate(blocks) if any(block)}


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


@known_issue("reads of a fenced write fail if a full drive refuses its repair", is_strict=False)
def test_refused_write_is_readable_after_a_preemption(start_cluster):
    cluster, _, _ = fill_smaller_mirror(start_cluster)
    handle = connect_nbd(cluster.serve("data", preempt=True).get_uri())
    error_number = 0
    try:
        list_applied_blocks(handle)
    except nbd.Error as error:
        error_number = error.errnum
    assert error_number in (0, errno.ENOSPC)
    with expect_defect():
        assert error_number == 0

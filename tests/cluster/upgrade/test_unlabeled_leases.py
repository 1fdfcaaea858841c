"""Release 1.1.0 stores no owner name in a drive lease, and never releases one."""

import pytest

from drive_support import list_drive_states
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from lease_support import (
    TARGET,
    format_second_path,
    hash_drive,
    hide_host_locks,
    start_with_second_path,
    wait_for_second_state,
)
from metadata_support import kill_simultaneously
from operations_support import assert_refused
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_volume,
    erase_metadata,
    fill_volume,
    recover_with_all_targets,
)
from upgrade_support import restart_processes

FORMAT_NONCE_OFFSET = 3 * BLOCK_SIZE

pytestmark = needs_previous_release


def start_previous_release(cluster, has_volume=True, **options):
    cluster.binary_path = PREVIOUS_TWINBLOCK
    cluster.start(targets=3, drive_size="128M", **options)
    if has_volume:
        fill_volume(cluster, cluster.create_volume("data", "4M", copies=3), MIB)
    cluster.binary_path = TWINBLOCK


def pause_owner(cluster):
    """Upgrades the manager, and pauses TARGET as on another host."""
    restart_processes(cluster, TWINBLOCK, "manager-1")
    cluster.wait_until_healthy()
    log_size = len(cluster.read_log("manager-1"))
    cluster.pause(TARGET)
    message = f"{TARGET} shard 0 disconnected"
    wait_until(lambda: message in cluster.read_log("manager-1")[log_size:], "the session timeout")
    hide_host_locks(cluster)


def resume_owner(cluster):
    cluster.resume(TARGET)
    wait_until(lambda: list_drive_states(cluster, TARGET) == ["up"], "the return of the drive")


@pytest.mark.parametrize("has_volume", [True, False])
def test_second_target_does_not_write_to_the_drive_of_a_paused_owner(stopped_cluster, exit_stack, has_volume):
    cluster = stopped_cluster
    start_previous_release(cluster, has_volume)
    pause_owner(cluster)
    digest = hash_drive(cluster)
    start_with_second_path(cluster, exit_stack)
    wait_for_second_state(cluster, "moved")
    assert hash_drive(cluster) == digest
    resume_owner(cluster)
    wait_for_second_state(cluster, "duplicate")
    if has_volume:
        cluster.wait_until_healthy()
        cluster.verify_volume("data")
        check_volume(cluster, "data", MIB)


def read_without_format_nonce(cluster):
    content = bytearray(cluster.get_drive_path(TARGET).read_bytes())
    del content[FORMAT_NONCE_OFFSET : FORMAT_NONCE_OFFSET + BLOCK_SIZE]
    return content


def test_format_refuses_the_drive_of_a_paused_owner(stopped_cluster):
    """It writes only its own nonce block, by which it detects second paths, and which no target uses."""
    cluster = stopped_cluster
    start_previous_release(cluster)
    pause_owner(cluster)
    content = read_without_format_nonce(cluster)
    assert_refused(format_second_path(cluster), "has the lease of an unknown target")
    is_unchanged = read_without_format_nonce(cluster) == content
    assert is_unchanged
    resume_owner(cluster)


def test_drive_of_a_crashed_owner_opens_after_a_confirmed_move(stopped_cluster, exit_stack):
    cluster = stopped_cluster
    start_previous_release(cluster)
    pause_owner(cluster)
    cluster.kill(TARGET)
    start_with_second_path(cluster, exit_stack)
    wait_for_second_state(cluster, "moved")
    assert "confirmed the move of 1 " in cluster.run("cluster", "confirm-drives").stdout
    wait_for_second_state(cluster, "up")
    check_volume(cluster, "data", MIB)


@pytest.mark.parametrize("is_metadata_lost", [False, True])
@pytest.mark.parametrize("is_clean_stop", [False, True])
def test_rebooted_owner_opens_its_drives_without_a_manager(stopped_cluster, is_clean_stop, is_metadata_lost):
    """With four drives for each target, some have neither a replica nor a target list."""
    cluster = stopped_cluster
    start_previous_release(cluster, drives=4, shards=1)
    if is_clean_stop:
        cluster.run("cluster", "down", cluster.directory)
    else:
        kill_simultaneously(cluster, *cluster.list_process_ids())
    hide_host_locks(cluster)
    if is_metadata_lost:
        erase_metadata(cluster)
    cluster.start()
    if is_metadata_lost:
        recover_with_all_targets(cluster)
    cluster.wait_until_healthy()
    check_volume(cluster, "data", MIB)
    target_ids = cluster.list_process_ids("target")
    wait_until(
        lambda: all(list_drive_states(cluster, target_id) == ["up"] * 4 for target_id in target_ids),
        "all drives",
    )
    for target_id in target_ids:
        assert "has the lease of" not in cluster.read_log(target_id)

"""Release 1.1.0 stores no owner name in a drive lease, and never releases one."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from drive_support import list_drive_states
from harness.machine import TWINBLOCK, wait_until
from harness.media import attach_loop_device
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from lease_support import (
    TARGET,
    format_second_path,
    hash_drive,
    hash_file,
    hide_host_locks,
    list_changed_sectors,
    start_with_second_path,
    wait_for_second_state,
)
from maintenance_support import get_config_path
from metadata_support import kill_simultaneously
from operations_support import assert_refused, edit_config
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_volume,
    copy_sparse_file,
    erase_metadata,
    fill_volume,
    recover_with_all_targets,
)
from upgrade_support import restart_processes

OWNER_NONCE_OFFSET = 2 * BLOCK_SIZE
REQUEST_NONCE_OFFSET = 5 * BLOCK_SIZE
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


def wait_for_all_drives(cluster, drive_count):
    target_ids = cluster.list_process_ids("target")
    wait_until(
        lambda: all(
            list_drive_states(cluster, target_id) == ["up"] * drive_count for target_id in target_ids
        ),
        "all drives",
    )


@pytest.mark.parametrize("is_metadata_lost", [False, True])
@pytest.mark.parametrize("is_clean_stop", [False, True])
def test_rebooted_owner_opens_its_drives_without_a_manager(stopped_cluster, is_clean_stop, is_metadata_lost):
    """Each drive has a replica, whose record names the owner."""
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
    wait_for_all_drives(cluster, 4)
    for target_id in cluster.list_process_ids("target"):
        assert "has the lease of" not in cluster.read_log(target_id)


def test_second_target_does_not_write_to_a_drive_without_a_recorded_owner(stopped_cluster, exit_stack):
    """Only two drives of a shard store the target list, and the targets have one host id."""
    cluster = stopped_cluster
    start_previous_release(cluster, has_volume=False, drives=3, shards=1)
    pause_owner(cluster)
    paths = sorted((cluster.directory / TARGET).glob("drive-*.img"))
    digests = [hash_file(path) for path in paths]
    devices = [str(exit_stack.enter_context(attach_loop_device(path))) for path in paths]
    cluster.kill("target-2")
    edit_config(get_config_path(cluster, "target-2"), drives=[*(path.name for path in paths), *devices])
    cluster.start(only="target-2")
    wait_until(lambda: list_drive_states(cluster, "target-2").count("up") >= 3, "the drives of target-2")
    assert [hash_file(path) for path in paths] == digests
    cluster.resume(TARGET)
    wait_until(lambda: list_drive_states(cluster, TARGET) == ["up"] * 3, "the return of the drives")


@pytest.mark.parametrize("has_volume", [True, False])
def test_drives_without_a_recorded_owner_open_after_a_site_reboot(stopped_cluster, has_volume):
    cluster = stopped_cluster
    start_previous_release(cluster, has_volume, drives=4, shards=2, groups_per_volume=1)
    kill_simultaneously(cluster, *cluster.list_process_ids())
    hide_host_locks(cluster)
    cluster.start()
    wait_for_all_drives(cluster, 4)
    assert "the manager has accepted" in cluster.read_log(TARGET)
    cluster.wait_until_healthy()
    if has_volume:
        check_volume(cluster, "data", MIB)


def test_replicas_without_a_recorded_start_open_after_a_site_reboot(stopped_cluster):
    cluster = stopped_cluster
    start_previous_release(cluster)
    kill_simultaneously(cluster, *cluster.list_process_ids())
    counters = set(cluster.list_commit_counters())
    processes = [
        cluster.spawn(name, [PREVIOUS_TWINBLOCK, "target", "run", "--config", get_config_path(cluster, name)])
        for name in cluster.list_process_ids("target")
    ]
    wait_until(lambda: len(set(cluster.list_commit_counters()) - counters) == 3, "the open of each drive")
    for process in processes:
        process.kill()
    hide_host_locks(cluster)
    cluster.start()
    wait_for_all_drives(cluster, 1)
    assert "the manager has accepted" in cluster.read_log(TARGET)
    cluster.wait_until_healthy()
    check_volume(cluster, "data", MIB)


def test_drives_without_a_recorded_owner_open_once_the_manager_is_upgraded(stopped_cluster):
    cluster = stopped_cluster
    start_previous_release(cluster, drives=4, shards=2, groups_per_volume=1)
    cluster.kill(TARGET)
    hide_host_locks(cluster)
    cluster.start(only=TARGET)
    wait_until(lambda: "up" in list_drive_states(cluster, TARGET), "the drive with the replica")
    assert "has the lease of" in cluster.read_log(TARGET)
    check_volume(cluster, "data", MIB)
    restart_processes(cluster, TWINBLOCK, "manager-1")
    wait_for_all_drives(cluster, 4)


def test_drives_without_a_recorded_owner_need_a_statement_if_the_metadata_is_lost(stopped_cluster):
    cluster = stopped_cluster
    start_previous_release(cluster, drives=4, shards=2, groups_per_volume=1)
    kill_simultaneously(cluster, *cluster.list_process_ids())
    hide_host_locks(cluster)
    erase_metadata(cluster)
    cluster.start()
    wait_until(lambda: "refuses to lead" in cluster.read_log("manager-1"), "the detection of the loss")
    assert cluster.run("cluster", "recover-metadata", check=False).returncode != 0
    target_ids = cluster.list_process_ids("target")
    cluster.kill(*target_ids)
    with ThreadPoolExecutor(12) as executor:
        releases = [
            executor.submit(
                cluster.run, "drive", "release-lease", path, config=get_config_path(cluster, name)
            )
            for name in target_ids
            for path in (cluster.directory / name).glob("drive-*.img")
        ]
    for release in releases:
        release.result()
    cluster.start()
    recover_with_all_targets(cluster)
    wait_for_all_drives(cluster, 4)
    check_volume(cluster, "data", MIB)


def write_sectors(path, sectors):
    with open(path, "r+b") as drive:
        for offset, data in sectors:
            os.pwrite(drive.fileno(), data, offset)


def test_takeover_that_no_record_shows_damages_only_that_copy(stopped_cluster):
    """Not promised: a 1.1.0 target takes the lease from a rebooting owner, and stalls in its first commit."""
    cluster = stopped_cluster
    start_previous_release(cluster, groups_per_volume=1)
    restart_processes(cluster, TWINBLOCK, "manager-1")
    cluster.wait_until_healthy()
    kill_simultaneously(cluster, *cluster.list_process_ids())

    # The takeover runs on a copy, so that its writes can reach the drive at chosen times.
    drive_path, copy_path = cluster.get_drive_path(TARGET), cluster.work_directory / "copy.img"
    copy_sparse_file(drive_path, copy_path)
    config_path = get_config_path(cluster, "target-2").with_name("takeover.toml")
    config_path.write_text(get_config_path(cluster, "target-2").read_text())
    edit_config(config_path, drives=[str(copy_path)])
    counters = set(cluster.list_commit_counters())
    process = cluster.spawn("takeover", [PREVIOUS_TWINBLOCK, "target", "run", "--config", config_path])
    wait_until(lambda: set(cluster.list_commit_counters()) - counters, "the first commit")
    process.kill()
    sectors = list_changed_sectors(drive_path, copy_path)
    lease_sectors = [sector for sector in sectors if sector[0] in (OWNER_NONCE_OFFSET, REQUEST_NONCE_OFFSET)]
    commit_sectors = [sector for sector in sectors if sector not in lease_sectors]
    assert lease_sectors
    assert commit_sectors

    write_sectors(drive_path, lease_sectors)
    hide_host_locks(cluster)
    cluster.start()
    wait_for_all_drives(cluster, 1)
    cluster.wait_until_healthy()
    fill_volume(cluster, cluster.create_volume("later", "4M", copies=3), MIB)
    write_sectors(drive_path, commit_sectors)
    for restarts_target in (False, True):
        if restarts_target:
            cluster.kill(TARGET)
            cluster.start()
        check_volume(cluster, "data", MIB)
        check_volume(cluster, "later", MIB)

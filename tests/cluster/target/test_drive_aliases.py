"""Two loop devices on one file stand for the two paths of a multipath drive."""

import signal

import pytest

from drive_support import list_drive_states, read_bytes
from harness.machine import wait_until
from harness.media import attach_loop_device, erase_cluster
from lease_support import (
    TARGET,
    hash_drive,
    hide_host_locks,
    pause_second_target,
    start_with_second_path,
    wait_for_second_state,
)
from operations_support import assert_refused, edit_config
from recovery_support import (
    MIB,
    check_volume,
    copy_sparse_file,
    erase_metadata,
    fill_volume,
    recover_with_all_targets,
)


@pytest.mark.parametrize("is_blank", [False, True])
def test_second_path_of_a_drive_is_not_opened(start_cluster, exit_stack, is_blank):
    cluster = start_cluster(targets=2, drives=2, shards=2, drive_size="256M")
    if is_blank:
        erase_cluster(cluster)
    else:
        cluster.kill(TARGET)
    first_path, second_path = (cluster.get_drive_path(TARGET, number) for number in (1, 2))
    devices = [str(exit_stack.enter_context(attach_loop_device(first_path))) for _ in range(2)]
    edit_config(cluster.directory / TARGET / "config.toml", drives=[*devices, str(second_path)])
    cluster.start()
    wait_until(lambda: list_drive_states(cluster, TARGET).count("up") == 2, "two drives")
    wait_until(lambda: len(list_drive_states(cluster, TARGET)) == 3, "the report of the second path")
    assert "is a second path to /dev/loop" in str(cluster.get_status()["problems"])

    fill_volume(cluster, cluster.create_volume("data", "16M"), MIB)
    for _ in range(20):
        cluster.run("volume", "delete", cluster.create_volume("temporary", "4M"))
    cluster.kill(TARGET)
    cluster.start()
    wait_until(lambda: list_drive_states(cluster, TARGET) == ["failed", "up", "up"], "the restart")
    cluster.wait_until_healthy()
    cluster.verify_volume("data")
    check_volume(cluster, "data", MIB)


def test_format_refuses_a_second_path_and_accepts_a_copy(start_cluster, work_directory):
    cluster = start_cluster(targets=2, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", "16M"), MIB)
    drive_path, copy_path = cluster.get_drive_path(TARGET), work_directory / "copy.img"
    options = {"config": drive_path.with_name("config.toml"), "force": True, "skip_last_copy_check": True}
    with attach_loop_device(drive_path) as device_path:
        result = cluster.run("drive", "format", device_path, check=False, **options)
    assert_refused(result, f"is a second path to {drive_path}")

    copy_sparse_file(drive_path, copy_path)
    cluster.run("drive", "release-lease", copy_path, config=options["config"])
    cluster.run("drive", "format", copy_path, **options)
    cluster.verify_volume("data")


def wait_for_refusal(cluster):
    message = "another target process has open"
    wait_until(lambda: message in str(cluster.get_target_status("target-2")["drives"]), "the refusal")


def test_second_path_on_another_target_is_not_written(start_cluster, exit_stack):
    cluster = start_cluster(targets=3, drive_size="512M")
    path = cluster.get_drive_path(TARGET)
    cluster.pause(TARGET)
    log_zones = read_bytes(path, MIB, 4 * MIB)
    start_with_second_path(cluster, exit_stack)
    wait_for_refusal(cluster)
    is_unchanged = read_bytes(path, MIB, 4 * MIB) == log_zones
    assert is_unchanged


def test_running_target_keeps_its_drive_from_another_host(start_cluster, exit_stack):
    cluster = start_cluster(targets=2, drive_size="256M")
    hide_host_locks(cluster)
    start_with_second_path(cluster, exit_stack)
    wait_for_second_state(cluster, "duplicate")
    cluster.run("cluster", "confirm-drives")
    cluster.wait_until_healthy()
    fill_volume(cluster, cluster.create_volume("data", "16M"), MIB)
    assert list_drive_states(cluster, TARGET) == ["up"]
    cluster.verify_volume("data")


def pause_and_start_second_path(start_cluster, exit_stack):
    """Returns the cluster once target-2 waits for the move of the drive, which it has not changed."""
    cluster = start_cluster(targets=3, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", "16M"), MIB)
    cluster.pause(TARGET)
    # The manager closes the session of a target that stays silent.
    wait_until(lambda: f"{TARGET} shard 0 disconnected" in cluster.read_log("manager-1"), "the timeout")
    cluster.wait_until_healthy()
    digest = hash_drive(cluster)
    hide_host_locks(cluster)
    start_with_second_path(cluster, exit_stack)
    wait_for_second_state(cluster, "moved")
    assert hash_drive(cluster) == digest
    return cluster


def test_paused_target_keeps_its_drive_from_another_host(start_cluster, exit_stack):
    cluster = pause_and_start_second_path(start_cluster, exit_stack)
    cluster.resume(TARGET)
    wait_for_second_state(cluster, "duplicate")
    cluster.wait_until_healthy()
    wait_until(lambda: list_drive_states(cluster, TARGET) == ["up"], "the return of the drive")
    check_volume(cluster, "data", MIB)


def test_paused_target_stops_writing_after_a_confirmed_move(start_cluster, exit_stack):
    cluster = pause_and_start_second_path(start_cluster, exit_stack)
    assert "confirmed the move of 1 " in cluster.run("cluster", "confirm-drives").stdout
    wait_for_second_state(cluster, "up")
    pause_second_target(cluster)
    content = read_bytes(cluster.get_drive_path(TARGET), MIB // 2, 16 * MIB)
    cluster.resume(TARGET)
    wait_until(
        lambda: "another target has taken over" in cluster.read_log(TARGET), "the failure of the drive"
    )
    is_unchanged = read_bytes(cluster.get_drive_path(TARGET), MIB // 2, 16 * MIB) == content
    assert is_unchanged


@pytest.mark.parametrize("evidence", ["clean stop", "restart without the drive"])
def test_drive_moves_to_another_host_without_an_operator(start_cluster, exit_stack, evidence):
    cluster = start_cluster(targets=3, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", "16M"), MIB)
    cluster.send_signal(signal.SIGTERM if evidence == "clean stop" else signal.SIGKILL, [TARGET])
    cluster.wait_for_exit([TARGET])
    if evidence != "clean stop":
        cluster.wait_until_removed(TARGET, "data")
        cluster.wait_until_healthy()
    hide_host_locks(cluster)
    start_with_second_path(cluster, exit_stack)
    if evidence != "clean stop":
        wait_for_second_state(cluster, "moved")
        edit_config(cluster.directory / TARGET / "config.toml", drives=["missing.img"])
        cluster.spawn(
            TARGET,
            [cluster.binary_path, "target", "run", "--config", cluster.directory / TARGET / "config.toml"],
        )
    wait_for_second_state(cluster, "up")
    assert ("has the lease of" in cluster.read_log("target-2")) == (evidence != "clean stop")
    check_volume(cluster, "data", MIB)


def test_released_lease_lets_a_moved_drive_join_a_metadata_recovery(start_cluster):
    cluster = start_cluster(targets=3, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", "16M"), MIB)
    cluster.kill(*cluster.list_process_ids("target"))
    paths = [cluster.get_drive_path(target_id) for target_id in (TARGET, "target-2")]
    temporary_path = paths[0].rename(cluster.work_directory / "drive")
    paths[1].rename(paths[0])
    temporary_path.rename(paths[1])
    hide_host_locks(cluster)
    cluster.run("drive", "release-lease", *paths, config=cluster.directory / TARGET / "config.toml")
    erase_metadata(cluster)
    cluster.start()
    recover_with_all_targets(cluster)
    wait_until(
        lambda: list_drive_states(cluster, TARGET) == list_drive_states(cluster, "target-2") == ["up"],
        "the moved drives",
    )
    assert "has the lease of" not in cluster.read_log(TARGET)


def test_rebooted_target_takes_its_own_lease_without_a_manager(start_cluster):
    cluster = start_cluster(targets=3, drive_size="256M")
    cluster.kill(TARGET, "manager-1")
    hide_host_locks(cluster)
    cluster.start()
    wait_until(lambda: list_drive_states(cluster, TARGET) == ["up"], "the return of the drive")
    assert "has the lease of" not in cluster.read_log(TARGET)

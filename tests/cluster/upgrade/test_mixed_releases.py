"""Processes of earlier releases: 1.1.0 and 1.2.0 work until the feature level rises; others are refused."""

import pytest

from harness.machine import TWINBLOCK, wait_until
from harness.releases import (
    FEATURE_LEVELS,
    PREVIOUS_TWINBLOCK,
    RELEASE_DIRECTORIES,
    needs_previous_release,
    supported_releases,
    unsupported_releases,
)
from metadata_support import back_up_manager, restore_manager, start_processes, wait_for_running_targets
from operations_support import assert_refused, get_problems
from recovery_support import MIB, check_volume, erase_metadata, fill_volume, recover_with_all_targets
from upgrade_support import (
    HIGHEST_FEATURE_LEVEL,
    restart_processes,
    spawn_process,
    wait_for_highest_feature_level,
)

UPGRADE_STEP = "upgrade the cluster to 1.1.0 first, or stop all processes of that release"

pytestmark = needs_previous_release


def start_previous_release(cluster, binary_path=PREVIOUS_TWINBLOCK, **options):
    cluster.binary_path = binary_path
    cluster.start(drive_size="128M", **options)
    fill_volume(cluster, cluster.create_volume("data", "4M"), MIB)
    cluster.binary_path = TWINBLOCK


def wait_for_log_text(process, text):
    wait_until(lambda: text in process.stderr_path.read_text(), repr(text))


@supported_releases
def test_status_names_the_processes_that_keep_the_level(stopped_cluster, release_directory):
    cluster = stopped_cluster
    start_previous_release(cluster, release_directory / "twinblock", managers=3, targets=2)
    cluster.kill("manager-2", "manager-3")
    restart_processes(cluster, TWINBLOCK, "manager-1", "target-1")
    cluster.wait_until_healthy()
    restart_processes(cluster, release_directory / "twinblock", "manager-3")
    assert "target target-2" in get_problems(cluster)["upgrade_incomplete"]["action"]
    restart_processes(cluster, TWINBLOCK, "manager-2", "target-2")

    def names_only_the_last_manager():
        action = get_problems(cluster).get("upgrade_incomplete", {}).get("action", "")
        return "target" not in action and action.count("manager") == 1 and "127.1.0.3" in action

    wait_until(names_only_the_last_manager, "the name of manager-3")
    assert cluster.get_status()["feature_level"] == FEATURE_LEVELS[release_directory]
    restart_processes(cluster, TWINBLOCK, "manager-3")
    wait_for_highest_feature_level(cluster)
    assert "upgrade_incomplete" not in get_problems(cluster)


@pytest.mark.parametrize(
    "command",
    [("volume", "salvage", "data"), ("cluster", "recover-metadata")],
    ids=lambda words: words[1],
)
def test_previous_leader_gets_no_command_that_it_would_execute_destructively(stopped_cluster, command):
    start_previous_release(stopped_cluster, targets=2)
    assert_refused(stopped_cluster.run(*command, check=False), "upgrade the managers before this command")


def test_resent_option_is_not_ignored_by_a_previous_leader(stopped_cluster):
    cluster = stopped_cluster
    start_previous_release(cluster, managers=3, targets=2)
    cluster.kill("manager-2", "manager-3")
    restart_processes(cluster, TWINBLOCK, "manager-1")
    cluster.wait_until_healthy()
    restart_processes(cluster, PREVIOUS_TWINBLOCK, "manager-2", "manager-3")
    wait_until(lambda: cluster.get_leader() == "manager-1", "the upgraded leader")
    cluster.network.cut([cluster.get_host("manager-1")], ["127.2.0.0/16"])
    assert_refused(cluster.run("volume", "update", "data", sector_size=4096, check=False), "release 1.1.0")


@supported_releases
def test_cluster_stop_seals_the_targets_of_the_previous_release(stopped_cluster, release_directory):
    cluster = stopped_cluster
    start_previous_release(cluster, release_directory / "twinblock", targets=2)
    restart_processes(cluster, TWINBLOCK, "manager-1")
    cluster.wait_until_healthy()
    cluster.run("cluster", "stop")
    assert "cluster_stopped" in get_problems(cluster)
    cluster.kill(*cluster.list_process_ids())
    cluster.erase_commit_counters()
    cluster.start()
    cluster.wait_until_healthy()
    check_volume(cluster, "data", MIB)


@supported_releases
def test_targets_refuse_the_previous_manager_on_a_backup_from_before_the_upgrade(
    stopped_cluster, release_directory
):
    cluster = stopped_cluster
    start_previous_release(cluster, release_directory / "twinblock", targets=2)
    back_up_manager(cluster)
    restart_processes(cluster, TWINBLOCK, *cluster.list_process_ids())
    wait_for_highest_feature_level(cluster)
    cluster.run("credential", "revoke", 12345)  # Waits until the targets have stored the level.
    cluster.kill(*cluster.list_process_ids())
    restore_manager(cluster)
    outdated_manager = spawn_process(cluster, release_directory / "twinblock", "manager-1")
    for target_id in ("target-1", "target-2"):
        target = spawn_process(cluster, TWINBLOCK, target_id)
        wait_for_log_text(
            target, f"feature level 5, which the manager's release {release_directory.parents[1].name} lacks"
        )
        target.kill()
    outdated_manager.kill()
    cluster.start()
    recover_with_all_targets(cluster)
    assert cluster.get_status()["feature_level"] == HIGHEST_FEATURE_LEVEL
    check_volume(cluster, "data", MIB)


@pytest.mark.parametrize("has_volume", [True, False])
@supported_releases
def test_target_of_the_previous_release_does_not_lower_the_feature_level_in_a_recovery(
    stopped_cluster, has_volume, release_directory
):
    cluster = stopped_cluster
    cluster.binary_path = release_directory / "twinblock"
    cluster.start(targets=2)
    if has_volume:
        cluster.create_volume("data", "1M")
    cluster.start(targets=3)
    wait_for_running_targets(cluster, 3)
    cluster.run("credential", "revoke", 12344)  # Its commit follows that of the new target.
    cluster.kill(*cluster.list_process_ids())
    cluster.binary_path = TWINBLOCK
    start_processes(cluster, "manager-1", "target-1", "target-2")
    cluster.wait_until_healthy()
    # With the client file, the command keeps the target's directory.
    cluster.run("target", "remove", "target-3", cluster=cluster.directory / "client.toml")
    wait_for_highest_feature_level(cluster)
    cluster.run("credential", "revoke", 12345)  # Waits until the targets have stored the level.
    cluster.kill("manager-1")
    erase_metadata(cluster)
    outdated_target = spawn_process(cluster, release_directory / "twinblock", "target-3")
    cluster.start(only="manager-1")
    wait_for_running_targets(cluster, 3)
    result = cluster.run("cluster", "recover-metadata", check=False)
    assert_refused(result, "the release of target target-3 lacks")
    outdated_target.kill()
    recover_with_all_targets(cluster)
    assert cluster.get_status()["feature_level"] == HIGHEST_FEATURE_LEVEL
    cluster.wait_until_healthy(timeout_seconds=30)


@supported_releases
def test_new_cluster_serves_nodes_of_the_previous_release(cluster, release_directory):
    assert cluster.get_status()["feature_level"] == HIGHEST_FEATURE_LEVEL
    cluster.create_volume("data", "4M")
    cluster.binary_path = release_directory / "twinblock"
    fill_volume(cluster, "data", MIB)
    cluster.binary_path = TWINBLOCK
    check_volume(cluster, "data", MIB)


@unsupported_releases
def test_node_of_an_unsupported_release_is_refused(cluster, release_directory):
    cluster.create_volume("data", "4M")
    command = ["history", "record", "data", "--node", "old", "--output", cluster.work_directory / "history"]
    node = cluster.spawn("node", [release_directory / "twinblock", *command])
    assert node.wait() != 0
    assert UPGRADE_STEP in node.stderr_path.read_text()
    assert cluster.show_volume("data")["attachments"] == []


@unsupported_releases
@pytest.mark.parametrize("upgraded_id", ["manager-1", "target-1"])
def test_live_upgrade_from_an_unsupported_release_is_refused_and_loses_nothing(
    stopped_cluster, release_directory, upgraded_id
):
    cluster = stopped_cluster
    cluster.binary_path = release_directory / "twinblock"
    cluster.start(targets=2, drive_size="128M")
    fill_volume(cluster, cluster.create_volume("data", "4M"), MIB)
    cluster.kill(upgraded_id)
    upgraded_process = spawn_process(cluster, TWINBLOCK, upgraded_id)
    is_refused_by_manager = upgraded_id == "target-1" and release_directory == RELEASE_DIRECTORIES["1.0.0"]
    wait_for_log_text(
        upgraded_process, "version 2 is not supported" if is_refused_by_manager else UPGRADE_STEP
    )
    if upgraded_id == "manager-1":
        wait_until(lambda: UPGRADE_STEP in cluster.read_log("target-1"), "the refusal in the target's log")
    upgraded_process.kill()
    restart_processes(cluster, TWINBLOCK, *cluster.list_process_ids())
    cluster.wait_until_healthy()
    wait_for_highest_feature_level(cluster)
    check_volume(cluster, "data", MIB)

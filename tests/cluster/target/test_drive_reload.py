"""Drives join and leave a target that keeps running."""

import os
import shutil
import signal
import time
import tomllib
from pathlib import Path

import pytest

from drive_support import list_drive_states
from harness.history import History
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from operations_support import edit_config
from recovery_support import fill_volume

TARGET = "target-1"


def list_drives(cluster):
    return {Path(drive["path"]).name: drive for drive in cluster.get_target_status(TARGET)["drives"]}


def wait_for_drive(cluster, name, state):
    wait_until(lambda: list_drives(cluster).get(name, {}).get("state") == state, f"{name} to be {state}")
    return list_drives(cluster)[name]


def reload_target(cluster, old_text="", new_text=""):
    config_path = cluster.directory / TARGET / "config.toml"
    config_path.write_text(config_path.read_text().replace(old_text, new_text))
    os.kill(cluster.get_pid(TARGET), signal.SIGHUP)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_all_drives_are_replaced_under_load_without_a_restart(start_cluster, shard_count):
    cluster = start_cluster(targets=3, drives=2, drive_size="1G", shards=shard_count)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("node", nodes=2)
    # An exclusive attachment has no lock to lose, so none of its requests may fail.
    exclusive_history = History(cluster, cluster.create_volume("exclusive"))
    exclusive_recorder = exclusive_history.start_recorder("holder", mode="exclusive")
    incarnation = cluster.get_target_status(TARGET)["incarnation"]
    old_uuids = {drive["uuid"] for drive in list_drives(cluster).values()}

    healthy_path, failed_path = (cluster.get_drive_path(TARGET, number) for number in (1, 2))
    new_path = healthy_path.with_name("new.img")
    reload_command = f"kill -HUP {cluster.get_pid(TARGET)}"
    cluster.run("drive", "replace", TARGET, healthy_path, new_path, size="1G", reload_exec=reload_command)
    # This fails while the target has the file open.
    cluster.run("drive", "format", healthy_path, force=True, config=new_path.with_name("config.toml"))

    os.truncate(failed_path, 0)
    failed_path.unlink()
    cluster.run("drive", "replace", TARGET, failed_path, failed_path, size="1G")
    cluster.run("cluster", "rebalance")
    target = cluster.get_target_status(TARGET)
    assert target["incarnation"] == incarnation
    assert [drive["state"] for drive in target["drives"]] == ["up", "up"]
    assert old_uuids.isdisjoint(drive["uuid"] for drive in target["drives"])
    assert sum(drive["replica_count"] for drive in target["drives"]) > 0

    # The new leader needs the vote of TARGET, and the groups need the witnesses of its new drives.
    cluster.wait_until_healthy()
    kill_ns = time.monotonic_ns()
    cluster.kill("manager-1", TARGET, "target-2")
    cluster.start(only="manager-1")
    cluster.start(only=TARGET)
    restart_ns = time.monotonic_ns()
    wait_until(
        lambda: all("up" in list_drive_states(cluster, target_id) for target_id in (TARGET, "target-3")),
        "the two targets that the drain needs",
    )
    cluster.run("target", "drain", "target-2")  # Ends the wait for absent replicas after a cold start.
    cluster.wait_until_healthy()
    # Each of the two nodes has two requests in progress.
    assert recorder.stop_after_lock_loss(kill_ns, restart_ns)["error_count"] <= 4
    exclusive_recorder.stop_without_errors()
    history.check()
    exclusive_history.check()
    cluster.verify_volume("data")


def test_unlisted_drive_serves_until_it_is_drained(cluster):
    cluster.create_volume("data")
    old_path = cluster.get_drive_path(TARGET)
    blank_path = old_path.with_name("blank.img")
    blank_path.touch()
    os.truncate(blank_path, 1 << 30)
    reload_target(cluster, "format_blank_drives = true", "format_blank_drives = false")
    cluster.run("target", "restart", TARGET)  # A reload reads only `drives`.
    reload_target(cluster, old_path.name, blank_path.name)
    assert "is blank" in wait_for_drive(cluster, blank_path.name, "failed")["error_message"]
    cluster.run("drive", "format", blank_path, config=old_path.with_name("config.toml"))
    reload_target(cluster)
    wait_for_drive(cluster, blank_path.name, "up")
    old_drive = list_drives(cluster)[old_path.name]
    assert old_drive["state"] == "up" and old_drive["replica_count"] > 0

    cluster.run("drive", "drain", TARGET, old_path)
    wait_for_drive(cluster, old_path.name, "down")
    cluster.run("drive", "remove", TARGET, old_path)
    assert cluster.get_status()["problems"] == []


@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_released_drive_returns_only_with_a_restart(cluster, is_rolled_back):
    path = cluster.get_drive_path(TARGET).with_name("added.img")
    cluster.run("drive", "add", TARGET, path, size="64M")
    unused_image = shutil.copy(path, path.with_name("unused.img"))
    reload_target(cluster)
    wait_for_drive(cluster, path.name, "up")
    reload_target(cluster, path.name, "absent.img")
    wait_for_drive(cluster, path.name, "down")

    if is_rolled_back:
        shutil.copy(unused_image, path)
    reload_target(cluster, "absent.img", path.name)
    wait_until(
        lambda: "only a newly formatted drive" in list_drives(cluster)[path.name]["error_message"],
        "the refusal",
    )
    cluster.run("target", "restart", TARGET)
    wait_for_drive(cluster, path.name, "up")


def test_reload_keeps_a_drive_whose_absolute_path_became_relative(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    directory = cluster.directory / TARGET
    cluster.kill(TARGET)
    edit_config(directory / "config.toml", drives=[str(cluster.get_drive_path(TARGET))])
    run_command = [cluster.binary_path, "target", "run", "--config", "config.toml"]
    incarnation = cluster.get_target_status(TARGET)["incarnation"]
    process = cluster.spawn(TARGET, ["env", "--chdir", directory, *run_command])
    wait_until(lambda: cluster.get_target_status(TARGET)["incarnation"] != incarnation, "the target")
    cluster.run("drive", "add", TARGET, cluster.get_drive_path(TARGET, 2), size="256M")
    os.kill(process.pid, signal.SIGHUP)
    wait_for_drive(cluster, "drive-2.img", "up")
    assert list_drive_states(cluster, TARGET) == ["up", "up"]


@pytest.mark.parametrize("keeps_old_name", [True, False], ids=["link", "rename"])
def test_reload_keeps_a_drive_whose_path_became_a_link(start_cluster, keeps_old_name):
    cluster = start_cluster(targets=2, drive_size="256M")
    cluster.run("drive", "add", TARGET, cluster.get_drive_path(TARGET, 2), size="256M")
    if keeps_old_name:
        (cluster.directory / TARGET / "link.img").symlink_to(cluster.get_drive_path(TARGET))
    else:
        cluster.get_drive_path(TARGET).rename(cluster.directory / TARGET / "link.img")
    reload_target(cluster, "drive-1.img", "link.img")
    wait_for_drive(cluster, "drive-2.img", "up")
    # The status of a local cluster also lists each configured path that leads to no reported one.
    configured_states = [] if keeps_old_name else ["unknown"]
    assert list_drive_states(cluster, TARGET) == [*configured_states, "up", "up"]

    cluster.run("drive", "add", TARGET, cluster.get_drive_path(TARGET, 3), size="256M")
    reload_target(cluster)
    wait_for_drive(cluster, "drive-3.img", "up")
    assert list_drive_states(cluster, TARGET) == [*configured_states, "up", "up", "up"]


def test_renamed_drive_is_removed_by_its_reported_path(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    old_path = cluster.get_drive_path(TARGET)
    cluster.run("drive", "add", TARGET, cluster.get_drive_path(TARGET, 2), size="256M")
    old_path.rename(old_path.with_name("new.img"))
    reload_target(cluster, "drive-1.img", "new.img")
    wait_for_drive(cluster, "drive-2.img", "up")
    cluster.run("drive", "drain", TARGET, old_path)
    cluster.run("drive", "remove", TARGET, old_path, timeout_seconds=20)
    assert list(list_drives(cluster)) == ["drive-2.img"]


def rename_both_drives(cluster, second_name):
    """Renames drive-1.img to old.img, and drive-2.img to second_name. Returns the UUID of the first."""
    drive_uuid = list_drives(cluster)["drive-1.img"]["uuid"]
    for old_name, new_name in [("drive-1.img", "old.img"), ("drive-2.img", second_name)]:
        (cluster.directory / TARGET / old_name).rename(cluster.directory / TARGET / new_name)
    config_path = cluster.directory / TARGET / "config.toml"
    config_path.write_text(config_path.read_text().replace("drive-1.img", "old.img"))
    reload_target(cluster, "drive-2.img", second_name)
    return drive_uuid


def list_configured_drives(cluster):
    return tomllib.loads((cluster.directory / TARGET / "config.toml").read_text())["drives"]


def fail_renamed_drive(cluster):
    fill_volume(cluster, cluster.create_volume("data", "32M"), 32 << 20)
    assert list_drives(cluster)["drive-1.img"]["replica_count"] > 0
    os.truncate(cluster.directory / TARGET / "old.img", 0)
    cluster.run("volume", "verify", "data", check=False)
    wait_for_drive(cluster, "drive-1.img", "failed")

    def is_rebuilt():
        groups = cluster.show_volume("data")["groups"]
        return all([replica["state"] for replica in group["replicas"]] == ["in_sync"] * 2 for group in groups)

    wait_until(
        lambda: list_drives(cluster)["drive-1.img"]["replica_count"] == 0, "the removal of its replicas"
    )
    wait_until(is_rebuilt, "the rebuild")


def test_removal_keeps_the_entry_of_a_drive_that_took_the_name_of_the_removed_one(start_cluster):
    cluster = start_cluster(targets=3, drives=2, shards=1, drive_size="256M")
    removed_uuid = rename_both_drives(cluster, "drive-1.img")
    cluster.run("drive", "drain", TARGET, removed_uuid)
    assert "is now another drive" in cluster.run("drive", "remove", TARGET, removed_uuid, check=False).stderr
    assert list_configured_drives(cluster) == ["old.img", "drive-1.img"]
    cluster.run("target", "restart", TARGET)
    cluster.run("drive", "remove", TARGET, removed_uuid)
    assert list_configured_drives(cluster) == ["drive-1.img"]


def test_removal_keeps_the_entry_of_a_drive_that_took_the_name_of_a_failed_one(start_cluster):
    cluster = start_cluster(targets=3, drives=2, shards=1, drive_size="256M")
    removed_uuid = rename_both_drives(cluster, "drive-1.img")
    fail_renamed_drive(cluster)
    result = cluster.run("drive", "remove", TARGET, removed_uuid, check=False)
    assert list_configured_drives(cluster) == ["old.img", "drive-1.img"]
    assert "is now another drive" in result.stderr


@known_issue("`drive remove` does not find the entry of a renamed drive that is unreadable")
def test_renamed_drive_is_removed_after_its_failure(start_cluster):
    cluster = start_cluster(targets=3, drives=2, shards=1, drive_size="256M")
    removed_uuid = rename_both_drives(cluster, "drive-3.img")
    fail_renamed_drive(cluster)
    removal = cluster.spawn("remove", [TWINBLOCK, "drive", "remove", TARGET, removed_uuid])
    wait_until(
        lambda: removal.popen.poll() == 0 or "has not released drive" in removal.stderr_path.read_text(),
        "the edit of the configuration",
    )
    with expect_defect():
        assert list_configured_drives(cluster) == ["drive-3.img"]


@needs_previous_release
def test_replacement_restarts_a_target_of_an_earlier_release_under_an_upgraded_manager(stopped_cluster):
    cluster = stopped_cluster
    cluster.binary_path = PREVIOUS_TWINBLOCK
    cluster.start(targets=3, drive_size="256M")
    cluster.kill("manager-1")
    cluster.binary_path = TWINBLOCK
    cluster.start(only="manager-1")
    wait_until(lambda: cluster.get_status()["shard_count"] == 3, "the registrations")
    old_path, new_path = (cluster.get_drive_path(TARGET, number) for number in (1, 2))
    cluster.run("drive", "replace", TARGET, old_path, new_path, size="256M", timeout=60)
    assert list(list_drives(cluster)) == [new_path.name]

"""Drive commands report only on the drive that they were given."""

import os
import signal

import pytest

from drive_support import list_drive_states
from frontend_support import run_program
from harness.machine import wait_until
from maintenance_support import block_copies, get_config_path, start_with_one_group
from operations_support import assert_refused, edit_config


def get_drive_states(cluster, target_id):
    return {drive["path"]: drive["state"] for drive in cluster.get_target_status(target_id)["drives"]}


def wait_for_drive_state(cluster, target_id, path, state):
    wait_until(lambda: get_drive_states(cluster, target_id).get(str(path)) == state, f"{path} to be {state}")


def create_foreign_drive(cluster, path):
    other_directory = cluster.work_directory / "other"
    cluster.run("cluster", "up", other_directory, targets=2, drive_size="256M")
    cluster.run("cluster", "down", other_directory)
    (other_directory / "target-1/drive-1.img").rename(path)


def test_drain_by_path_follows_its_drive_to_another_path(start_cluster):
    cluster, (target_id, mirror_id) = start_with_one_group(start_cluster)
    old_path, new_path = (cluster.get_drive_path(target_id, number) for number in (1, 2))
    for source_id in (target_id, mirror_id):
        block_copies(cluster, source_id)
    drain = cluster.spawn(
        "drain", [cluster.binary_path, "drive", "drain", target_id, old_path, "--timeout", 15]
    )
    wait_for_drive_state(cluster, target_id, old_path, "draining")
    cluster.kill(target_id)
    old_path.rename(new_path)
    edit_config(get_config_path(cluster, target_id), drives=[str(new_path)])
    cluster.start()
    wait_for_drive_state(cluster, target_id, new_path, "draining")
    assert drain.wait() == 1


def test_replacement_by_a_listed_foreign_drive_is_refused(start_cluster):
    cluster = start_cluster(targets=3, drive_size="256M")
    old_path, new_path = (cluster.get_drive_path("target-1", number) for number in (1, 2))
    create_foreign_drive(cluster, new_path)
    edit_config(get_config_path(cluster, "target-1"), drives=[str(old_path), str(new_path)])
    os.kill(cluster.get_pid("target-1"), signal.SIGHUP)
    wait_for_drive_state(cluster, "target-1", new_path, "foreign")
    result = cluster.run("drive", "replace", "target-1", old_path, new_path, force=True, check=False)
    assert_refused(result, "is foreign")
    assert get_drive_states(cluster, "target-1")[str(old_path)] == "up"
    edit_config(get_config_path(cluster, "target-1"), drives=[str(old_path)])
    os.kill(cluster.get_pid("target-1"), signal.SIGHUP)
    wait_until(lambda: get_drive_states(cluster, "target-1").get(str(new_path)) != "foreign", "the release")
    cluster.run("drive", "replace", "target-1", old_path, new_path, force=True)
    assert get_drive_states(cluster, "target-1") == {str(new_path): "up"}


@pytest.mark.parametrize("has_replica", [False, True])
def test_replacement_after_a_swap_can_be_repeated(start_cluster, has_replica):
    cluster = start_cluster(targets=3, drive_size="256M")
    path = cluster.get_drive_path("target-1")
    old_uuid = cluster.get_target_status("target-1")["drives"][0]["uuid"]
    path.unlink()
    command = ["drive", "replace", "target-1", old_uuid, path]
    reload_command = f"kill -HUP {cluster.get_pid('target-1')}; false"
    assert_refused(
        cluster.run(*command, size="256M", reload_exec=reload_command, check=False), "command failed"
    )
    wait_until(
        lambda: [
            drive["state"]
            for drive in cluster.get_target_status("target-1")["drives"]
            if drive["uuid"] != old_uuid
        ]
        == ["up"],
        "the new drive",
    )
    if has_replica:
        wait_until(lambda: list_drive_states(cluster, "target-1") == ["down", "up"], "the release")
        cluster.create_volume("data", "4M", copies=3)
    result = cluster.run(*command, size="256M", check=False)
    assert result.returncode == 0, result.stderr
    assert old_uuid not in [drive["uuid"] for drive in cluster.get_target_status("target-1")["drives"]]


def test_path_of_a_duplicate_does_not_select_its_original(start_cluster):
    # A shard refuses a clone of its own drive as failed, and the default shard count depends on the cores.
    cluster = start_cluster(targets=3, drives=2, shards=2, drive_size="256M")
    first_path, original_path, clone_path, new_path = (
        cluster.get_drive_path("target-1", number) for number in range(1, 5)
    )
    cluster.kill("target-1")
    run_program("cp", "--sparse=always", original_path, clone_path)
    edit_config(
        get_config_path(cluster, "target-1"),
        drives=[str(path) for path in (first_path, original_path, clone_path)],
    )
    cluster.start()
    wait_until(
        lambda: sorted(get_drive_states(cluster, "target-1").values()) == ["duplicate", "up", "up"],
        "the duplicate",
    )
    drive_states = get_drive_states(cluster, "target-1")
    (path,) = (path for path, state in drive_states.items() if state == "duplicate")
    for command, *arguments in (["drain"], ["remove"], ["replace", new_path, "--size", "256M"]):
        result = cluster.run("drive", command, "target-1", path, *arguments, check=False)
        assert result.returncode == 1 and path in result.stderr
        assert get_drive_states(cluster, "target-1") == drive_states


def test_serving_drive_with_the_path_of_a_dead_one_is_no_replacement(start_cluster):
    cluster = start_cluster(targets=2, drives=2, drive_size="256M")
    cluster.create_volume("data")
    dead_path, serving_path = (cluster.get_drive_path("target-1", number) for number in (1, 2))
    uuids = {drive["path"]: drive["uuid"] for drive in cluster.get_target_status("target-1")["drives"]}
    cluster.kill("target-1")
    serving_path.rename(dead_path)
    edit_config(get_config_path(cluster, "target-1"), drives=[str(dead_path)])
    cluster.start()
    wait_until(
        lambda: any(
            drive["path"] == str(dead_path) and drive["state"] == "up" and drive["replica_count"] > 0
            for drive in cluster.get_target_status("target-1")["drives"]
        ),
        "the remaining drive",
    )
    result = cluster.run(
        "drive", "replace", "target-1", uuids[str(dead_path)], dead_path, timeout=20, check=False
    )
    assert_refused(result, "in use")


def test_dead_drive_can_be_replaced_while_a_foreign_one_has_its_path(start_cluster):
    cluster = start_cluster(targets=3, drives=2, drive_size="256M")
    path, new_path = (cluster.get_drive_path("target-1", number) for number in (1, 3))
    uuids = {drive["path"]: drive["uuid"] for drive in cluster.get_target_status("target-1")["drives"]}
    cluster.kill("target-1")
    create_foreign_drive(cluster, path)
    cluster.start()
    wait_for_drive_state(cluster, "target-1", path, "foreign")
    cluster.run("drive", "replace", "target-1", uuids[str(path)], new_path, size="256M")
    drives = cluster.get_target_status("target-1")["drives"]
    assert uuids[str(path)] not in [drive["uuid"] for drive in drives]

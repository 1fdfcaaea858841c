"""A manager never leads on a damaged or replaced database, and a recovery restores the current state."""

import contextlib
import re
import sqlite3

import pytest

from harness.machine import TWINBLOCK, wait_until
from harness.releases import all_releases
from maintenance_support import get_config_path, terminate_targets
from metadata_support import (
    back_up_manager,
    kill_simultaneously,
    restore_manager,
    start_processes,
    wait_for_running_targets,
    wait_for_status_text,
)
from operations_support import edit_config
from recovery_support import MIB, check_volume, erase_metadata, fill_volume, recover_with_all_targets


def open_database(cluster):
    return contextlib.closing(sqlite3.connect(cluster.directory / "manager-1/metadata.db", timeout=60))


def change_record(cluster, key, change_value, new_key=None):
    with open_database(cluster) as database, database:
        (value,) = database.execute("SELECT value FROM entries WHERE key = ?", [key]).fetchone()
        parameters = [new_key or key, change_value(value), key]
        database.execute("UPDATE entries SET key = ?, value = ? WHERE key = ?", parameters)


def flip_group_id_bit(value):
    group_ids = re.search(rb"\x12\x08[\x01-\x08]{8}", value)[0]
    return value.replace(group_ids, group_ids.replace(b"\x02", b"\x03"))


def recover_after_refusal(cluster):
    wait_for_status_text(cluster, "refuses to lead")
    recover_with_all_targets(cluster)
    cluster.wait_until_healthy(timeout_seconds=30)


@pytest.mark.parametrize(
    "damage",
    [
        pytest.param((b"volume/1", flip_group_id_bit), id="group-id"),
        pytest.param((b"volume/1", bytes, b"wolume/1"), id="key"),
        pytest.param((b"target/target-1", lambda value: b"\x0e"), id="unparsable-target"),
        pytest.param((b"command/1", lambda value: b"\x0e" + value[1:]), id="command"),
    ],
)
def test_damaged_record_is_refused_and_recovered(cluster, damage):
    fill_volume(cluster, cluster.create_volume("data", "64M"), 2 * MIB)
    cluster.kill("manager-1")
    change_record(cluster, *damage)
    cluster.start(only="manager-1")
    recover_after_refusal(cluster)
    check_volume(cluster, "data", 2 * MIB)


@all_releases
def test_records_of_an_earlier_release_get_checksums(stopped_cluster, release_directory):
    cluster = stopped_cluster
    cluster.binary_path = release_directory / "twinblock"
    cluster.start()
    cluster.create_volume("data", "64M")
    cluster.kill(*cluster.list_process_ids())
    cluster.binary_path = TWINBLOCK
    cluster.start()
    cluster.create_volume("other", "1M")
    cluster.kill("manager-1")
    change_record(cluster, b"volume/1", flip_group_id_bit)
    cluster.start(only="manager-1")
    wait_for_status_text(cluster, "refuses to lead")


def test_database_page_that_hides_a_row_is_refused(cluster):
    cluster.create_volume("data", "1M")
    cluster.kill("manager-1")
    with open_database(cluster) as database:
        (value,) = database.execute("SELECT value FROM entries WHERE key = ?", [b"volume/1"]).fetchone()
        database.execute("VACUUM")
    path = cluster.directory / "manager-1/metadata.db"
    content = bytearray(path.read_bytes())
    cell_count_offset = content.index(value) // 4096 * 4096 + 4
    content[cell_count_offset] -= 1
    path.write_bytes(content)
    manager = cluster.spawn("manager", [TWINBLOCK, "manager", "run", "--config", path.parent / "config.toml"])
    wait_until(lambda: "metadata.db is damaged" in manager.stderr_path.read_text(), "the refusal")


def test_backup_that_is_restored_under_a_running_manager_is_refused(cluster):
    for name in ("data", "deleted"):
        cluster.create_volume(name, "4M")
    backup = sqlite3.connect(":memory:")
    with open_database(cluster) as database:
        database.backup(backup)
    cluster.run("volume", "delete", "deleted", yes=True)
    cluster.run("volume", "resize", "data", size="8M")
    fill_volume(cluster, "data", 8 * MIB)
    assert cluster.read_log("manager-1").count("begins term") == 1
    with open_database(cluster) as database:
        backup.backup(database)
    cluster.run("credential", "revoke", 12345, check=False)
    recover_after_refusal(cluster)
    assert [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]] == ["data"]
    check_volume(cluster, "data", 8 * MIB)


def test_recovery_restores_a_volume_record_that_exceeds_the_record_limit_of_the_drives(start_cluster):
    cluster = start_cluster(targets=2, drive_size="64M")
    cluster.create_volume("data", "1M")
    node_names = [f"node-{index:059}" for index in range(1024)]
    for size_mib, expected_names in ((2, node_names), (3, node_names[:1])):
        cluster.run("volume", "update", "data", allow_nodes=",".join(expected_names))
        cluster.run("volume", "resize", "data", size=f"{size_mib}M")
        cluster.kill(*cluster.list_process_ids())
        erase_metadata(cluster)
        cluster.start()
        recover_after_refusal(cluster)
        volume = cluster.show_volume("data")
        assert volume["size_bytes"] == size_mib * MIB and volume["allowed_nodes"] == expected_names


def test_recovery_on_a_backup_restores_no_cancelled_drain_and_no_removed_target(start_cluster):
    cluster = start_cluster(targets=4)
    cluster.create_volume("data", "1M")
    cluster.run("target", "drain", "target-1")
    back_up_manager(cluster)
    for action, target_id in (("resume", "target-1"), ("drain", "target-4"), ("remove", "target-4")):
        cluster.run("target", action, target_id)
    cluster.kill("manager-1")
    restore_manager(cluster)
    cluster.start(only="manager-1")
    recover_after_refusal(cluster)
    cluster.run("volume", "list")  # Waits for the registrations.
    states = {target["id"]: target["state"] for target in cluster.get_status()["targets"]}
    assert states == {"target-1": "up", "target-2": "up", "target-3": "up"}


def restore_backup_with_a_removed_target(start_cluster):
    """Returns a stopped cluster. Since the backup, the drive of target-4 has moved to target-1."""
    cluster = start_cluster(targets=4)
    fill_volume(cluster, cluster.create_volume("data", "8M"), 8 * MIB)
    back_up_manager(cluster)
    cluster.run("target", "drain", "target-4")
    terminate_targets(cluster, "target-1", "target-4")
    cluster.get_drive_path("target-4").rename(cluster.get_drive_path("target-1", 2))
    edit_config(get_config_path(cluster, "target-1"), drives=["drive-1.img", "drive-2.img"])
    cluster.start(only="target-1")
    wait_until(
        lambda: "drained" in [drive["state"] for drive in cluster.get_target_status("target-1")["drives"]],
        "the move of the drive",
    )
    cluster.wait_until_healthy()
    cluster.run("target", "remove", "target-4")

    kill_simultaneously(cluster, "manager-1", "target-1", "target-2", "target-3")
    cluster.erase_commit_counters()
    restore_manager(cluster)
    return cluster


def test_recovery_on_a_backup_restores_no_removed_target_whose_drive_has_moved(start_cluster):
    cluster = restore_backup_with_a_removed_target(start_cluster)
    running_ids = ["manager-1", "target-1", "target-2", "target-3"]
    start_processes(cluster, *running_ids)
    wait_for_status_text(cluster, "refuses to lead")
    recover_with_all_targets(cluster)
    assert [target["id"] for target in cluster.get_status()["targets"]] == running_ids[1:]
    cluster.wait_until_healthy()
    check_volume(cluster, "data", 8 * MIB)


def test_forced_recovery_on_a_backup_restores_no_removed_target_whose_drive_is_absent(start_cluster):
    cluster = restore_backup_with_a_removed_target(start_cluster)
    start_processes(cluster, "manager-1", "target-2", "target-3")
    wait_for_status_text(cluster, "refuses to lead")
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    cluster.start(only="target-1")
    wait_for_running_targets(cluster, 3)
    targets = cluster.run_json("cluster", "status", check=False)["targets"]
    assert "target-4" not in [target["id"] for target in targets]


def test_recovery_awaits_no_removed_target_after_a_forced_recovery_with_an_empty_group(start_cluster):
    cluster = start_cluster(targets=5, groups_per_volume=1, drive_size="256M")
    removed_id, *missed_ids = cluster.get_replica_targets(cluster.create_volume("data", "1M", copies=3))
    cluster.run("volume", "delete", "data", yes=True)
    kill_simultaneously(cluster, "manager-1", *missed_ids)
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    wait_for_running_targets(cluster, 3)
    cluster.run("cluster", "recover-metadata", "--allow-missing-targets")
    start_processes(cluster, *missed_ids)
    wait_for_running_targets(cluster, 5)
    cluster.run("cluster", "confirm-metadata")
    for action in ("drain", "remove"):
        cluster.run("target", action, removed_id)

    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    wait_for_running_targets(cluster, 4)
    result = cluster.run("cluster", "recover-metadata", check=False)
    assert removed_id not in result.stderr
    assert result.returncode == 0

"""Backups of the manager and reboots of single targets, for the tests of lost or outdated metadata."""

import contextlib
import shutil
import sqlite3

from harness.machine import wait_until
from library_support import READ_ONLY
from recovery_support import BLOCK_SIZE, copy_sparse_file, erase_metadata, make_block, open_volume


def write_block(cluster, label):
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_block(label, 0), 0)


def read_block(cluster):
    with open_volume(cluster, "data") as handle:
        return handle.pread(BLOCK_SIZE, 0)


def attempt_read(node):
    """Returns the first block of `data`, or the status of the failed attach or read."""
    status, volume = node.try_attach("data", mode=READ_ONLY, io_timeout_ms=4000, attach_timeout_ms=8000)
    return volume.read_block() if status == "OK" else status


def wait_for_status_text(cluster, text, /, **options):
    wait_until(lambda: text in cluster.run("cluster", "status", check=False, **options).stdout, repr(text))


def wait_for_running_targets(cluster, target_count):
    def count_running_targets():
        status = cluster.run_json("cluster", "status", check=False)
        return [target["state"] for target in status["targets"]].count("up")

    wait_until(lambda: count_running_targets() == target_count, f"{target_count} running targets")


def get_database_path(cluster_directory):
    return cluster_directory / "manager-1" / "metadata.db"


def erase_record(database_path, key):
    with contextlib.closing(sqlite3.connect(database_path)) as database, database:
        database.execute("DELETE FROM entries WHERE key = ?", (key.encode(),))


def wait_for_problem(cluster, text):
    def has_problem():
        result = cluster.run("cluster", "status", check=False)
        return text in result.stdout + result.stderr

    wait_until(has_problem, f"the problem {text!r}")


def back_up_manager(cluster):
    cluster.pause("manager-1")
    shutil.copytree(cluster.directory / "manager-1", cluster.work_directory / "backup")
    cluster.resume("manager-1")


def restore_manager(cluster):
    shutil.rmtree(cluster.directory / "manager-1")
    (cluster.work_directory / "backup").rename(cluster.directory / "manager-1")


def set_reboot_confirmation(cluster, is_required):
    """Applies from the next start of the manager."""
    path = cluster.directory / "manager-1/config.toml"
    path.write_text(f"confirm_site_reboot = {str(is_required).lower()}\n{path.read_text()}")


def start_processes(cluster, *process_ids):
    for process_id in process_ids:
        cluster.start(only=process_id)


def kill_simultaneously(cluster, *process_ids):
    """No process reacts to the exit of another."""
    cluster.pause(*process_ids)
    cluster.kill(*process_ids)


def erase_target_counters(cluster, target_id):
    """As a reboot of the stopped target's host does."""
    with open(cluster.get_drive_path(target_id), "rb") as drive:
        drive_uuid = drive.read(224)[96:].rstrip(b"\0")
    paths = [path for path in cluster.list_commit_counters() if drive_uuid in path.read_bytes()]
    assert paths
    for path in paths:
        path.unlink()


def save_drive_image(cluster, target_id):
    cluster.pause(target_id)
    copy_sparse_file(cluster.get_drive_path(target_id), cluster.work_directory / f"{target_id}.image")
    cluster.resume(target_id)


def restore_drive_image(cluster, target_id):
    """Also reboots the host of the stopped target."""
    copy_sparse_file(cluster.work_directory / f"{target_id}.image", cluster.get_drive_path(target_id))
    erase_target_counters(cluster, target_id)


def force_recovery_without(cluster, former_id, absent_ids):
    """Loses the metadata and `absent_ids`, and continues on the replicas of the stopped `former_id`."""
    target_ids = set(cluster.list_process_ids("target"))
    remaining_ids = sorted(target_ids - set(absent_ids))
    kill_simultaneously(cluster, "manager-1", *(target_ids - {former_id}))
    erase_metadata(cluster)
    start_processes(cluster, "manager-1", *remaining_ids)
    wait_for_running_targets(cluster, len(remaining_ids))
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    wait_for_running_targets(cluster, len(remaining_ids))
    cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
    # This ends the wait of 60 s for the absent mirrors.
    for target_id in absent_ids:
        cluster.run("target", "drain", target_id, timeout=1, check=False)
    cluster.wait_until_healthy()
    return remaining_ids


def force_recovery_with_unknown_volume(cluster, mirror_ids):
    """Recovers the metadata without the only holders of a volume. Returns the other targets."""
    remaining_ids = sorted(set(cluster.list_process_ids("target")) - set(mirror_ids))
    kill_simultaneously(cluster, "manager-1", *mirror_ids)
    erase_metadata(cluster)
    start_processes(cluster, "manager-1")
    wait_for_running_targets(cluster, len(remaining_ids))
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    wait_for_running_targets(cluster, len(remaining_ids))
    cluster.create_volume("other", "4M")
    cluster.wait_until_healthy()
    return remaining_ids


def connect_all_targets(cluster):
    def count_connected_targets():
        return sum(target["state"] != "down" for target in cluster.get_status()["targets"])

    cluster.start()
    wait_until(lambda: count_connected_targets() == len(cluster.list_process_ids("target")), "the targets")

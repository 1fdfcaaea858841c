"""A second path from target-2 to the drive of target-1."""

import hashlib
import tomllib
from pathlib import Path

from drive_support import list_drive_states
from harness.machine import wait_until
from harness.media import attach_loop_device
from maintenance_support import get_config_path
from operations_support import edit_config

TARGET = "target-1"
SECTOR_SIZE = 512


def start_with_second_path(cluster, exit_stack):
    """Restarts target-2 with a path to the drive of TARGET."""
    device_path = exit_stack.enter_context(attach_loop_device(cluster.get_drive_path(TARGET)))
    cluster.kill("target-2")
    edit_config(cluster.directory / "target-2/config.toml", drives=["drive-1.img", str(device_path)])
    cluster.start(only="target-2")


def hide_host_locks(cluster):
    """Targets that start afterwards behave as on another host."""
    directory = cluster.list_commit_counters()[0].parent
    # The inode number identifies the locks, and that of a removed directory would be reused.
    directory.rename(directory.with_name(f"hidden-locks-{next(cluster.name_counter)}"))


def wait_for_second_state(cluster, state):
    wait_until(
        lambda: sorted(list_drive_states(cluster, "target-2")) == sorted([state, "up"]),
        f"a drive that is {state}",
    )


def pause_second_target(cluster):
    """Returns once target-2 has stopped, and the loop device has completed the writes that it had started."""
    device_name = Path(tomllib.loads(get_config_path(cluster, "target-2").read_text())["drives"][1]).name
    cluster.pause("target-2")

    def is_idle():
        thread_paths = Path(f"/proc/{cluster.get_pid('target-2')}/task").glob("*/status")
        is_stopped = all("T (stopped)" in path.read_text() for path in thread_paths)
        return is_stopped and Path(f"/sys/block/{device_name}/inflight").read_text().split() == ["0", "0"]

    wait_until(is_idle, "the end of the writes of target-2")


def list_changed_sectors(old_path, new_path):
    old_content, new_content = old_path.read_bytes(), new_path.read_bytes()
    sectors = (
        (offset, new_content[offset : offset + SECTOR_SIZE])
        for offset in range(0, len(new_content), SECTOR_SIZE)
    )
    return [(offset, data) for offset, data in sectors if not old_content.startswith(data, offset)]


def hash_file(path):
    with open(path, "rb") as file:
        return hashlib.file_digest(file, "md5").digest()


def hash_drive(cluster):
    return hash_file(cluster.get_drive_path(TARGET))


def format_second_path(cluster):
    options = {"config": get_config_path(cluster, "target-2"), "force": True, "skip_last_copy_check": True}
    with attach_loop_device(cluster.get_drive_path(TARGET)) as device_path:
        return cluster.run("drive", "format", device_path, check=False, **options)

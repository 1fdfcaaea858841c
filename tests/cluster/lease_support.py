"""A second path from target-2 to the drive of target-1."""

import hashlib
import shutil

from drive_support import list_drive_states
from harness.machine import wait_until
from harness.media import attach_loop_device
from maintenance_support import get_config_path
from operations_support import edit_config

TARGET = "target-1"


def start_with_second_path(cluster, exit_stack):
    """Restarts target-2 with a path to the drive of TARGET."""
    device_path = exit_stack.enter_context(attach_loop_device(cluster.get_drive_path(TARGET)))
    cluster.kill("target-2")
    edit_config(cluster.directory / "target-2/config.toml", drives=["drive-1.img", str(device_path)])
    cluster.start(only="target-2")


def hide_host_locks(cluster):
    """Targets that start afterwards behave as on another host."""
    shutil.rmtree(cluster.list_commit_counters()[0].parent)


def wait_for_second_state(cluster, state):
    wait_until(
        lambda: sorted(list_drive_states(cluster, "target-2")) == sorted([state, "up"]),
        f"a drive that is {state}",
    )


def hash_drive(cluster):
    with open(cluster.get_drive_path(TARGET), "rb") as file:
        return hashlib.file_digest(file, "md5").digest()


def format_second_path(cluster):
    options = {"config": get_config_path(cluster, "target-2"), "force": True, "skip_last_copy_check": True}
    with attach_loop_device(cluster.get_drive_path(TARGET)) as device_path:
        return cluster.run("drive", "format", device_path, check=False, **options)

"""Replaces the programs of the previous release in a running cluster."""

import os
import shutil

from harness.machine import TWINBLOCK, wait_until

HIGHEST_FEATURE_LEVEL = 5


def install_binary(cluster, binary_path):
    """Replaces the file as a package does, so running processes keep their code."""
    cluster.binary_path = cluster.work_directory / "twinblock"
    cluster.binary_path.unlink(missing_ok=True)
    shutil.copy(binary_path, cluster.binary_path)


def restart_processes(cluster, binary_path, *process_ids):
    """Kills the processes that run, and starts all of them from `binary_path`."""
    cluster.kill(*filter(cluster.is_running, process_ids))
    cluster.binary_path = binary_path
    for process_id in process_ids:
        cluster.start(only=process_id)
    cluster.binary_path = TWINBLOCK


def spawn_process(cluster, binary_path, process_id):
    """Starts a manager or a target, and does not wait until it has joined the cluster."""
    role, config_path = process_id.split("-")[0], cluster.directory / process_id / "config.toml"
    return cluster.spawn(process_id, [binary_path, role, "run", "--config", config_path])


def wait_for_highest_feature_level(cluster):
    wait_until(
        lambda: cluster.get_status()["feature_level"] == HIGHEST_FEATURE_LEVEL, "the highest feature level"
    )


def is_upgraded(pid):
    return not os.readlink(f"/proc/{pid}/exe").endswith("(deleted)")


def upgrade_daemon(daemon, restart_kind):
    install_binary(daemon.cluster, TWINBLOCK)
    if restart_kind == "planned":
        daemon.run("daemon", "restart")
    else:
        daemon.process.kill()
        daemon.start()

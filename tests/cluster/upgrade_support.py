"""Replaces the programs of the previous release in a running cluster."""

import os
import shutil

from harness.machine import TWINBLOCK
from harness.releases import RELEASE_DIRECTORIES

PREVIOUS_BINARY_DIRECTORY = RELEASE_DIRECTORIES["1.0.0"]


def install_binary(cluster, binary_path):
    """Replaces the file as a package does, so running processes keep their code."""
    cluster.binary_path = cluster.work_directory / "twinblock"
    cluster.binary_path.unlink(missing_ok=True)
    shutil.copy(binary_path, cluster.binary_path)


def is_upgraded(pid):
    return not os.readlink(f"/proc/{pid}/exe").endswith("(deleted)")


def upgrade_daemon(daemon, restart_kind):
    install_binary(daemon.cluster, TWINBLOCK)
    if restart_kind == "planned":
        daemon.run("daemon", "restart")
    else:
        daemon.process.kill()
        daemon.start()

"""A server that cannot create the threads of its start exits with the cause."""

import os
import shutil
import subprocess

import pytest

# No process of this user exists, so the limit counts only those of the test.
USER_ID = 1 << 30 | os.getpid()


@pytest.mark.parametrize("role, thread_limit", [("target", 1), ("target", 4), ("manager", 1)])
def test_server_reports_the_thread_limit(start_cluster, role, thread_limit):
    cluster = start_cluster(targets=2, drives=4, shards=4, drive_size="64M")
    cluster.kill(f"{role}-1")
    binary_path = shutil.copy(cluster.binary_path, cluster.work_directory)
    subprocess.run(["chown", "-R", str(USER_ID), cluster.work_directory], check=True)
    command = [binary_path, role, "run", "--config", cluster.directory / f"{role}-1/config.toml"]
    result = subprocess.run(
        ["prlimit", f"--nproc={thread_limit}", *command],
        user=USER_ID,
        cwd="/",
        capture_output=True,
        text=True,
        timeout=60,
    )
    assert result.returncode == 1 and "cannot create a thread" in result.stderr, result.stderr

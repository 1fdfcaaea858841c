"""PostgreSQL with data checksums on a volume, through target kills and a crash of the node's daemon."""

import contextlib
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from frontend_support import Daemon, mount_filesystem, open_loop_device, run_program
from harness.machine import wait_until

PROGRAM_DIRECTORY = Path("/usr/lib/postgresql/15/bin")
CLIENT_COUNT = 4
CONNECTION_ARGUMENTS = ["--host=127.0.0.1", "--username=postgres"]
PGBENCH = [PROGRAM_DIRECTORY / "pgbench", *CONNECTION_ARGUMENTS, "postgres"]
NODE_HOST = "127.4.0.1"
CUT_SECONDS = int(os.environ.get("TWINBLOCK_TEST_CUT_SECONDS", 15))


def run_server_program(name, *arguments):
    return run_program(PROGRAM_DIRECTORY / name, *arguments, user="postgres", cwd="/")


def run_query(query):
    return run_program(PROGRAM_DIRECTORY / "psql", *CONNECTION_ARGUMENTS, "-Atc", query)


def count_transactions():
    return int(run_query("SELECT count(*) FROM pgbench_history"))


def wait_for_transactions():
    expected_count = count_transactions() + 300
    wait_until(lambda: count_transactions() >= expected_count, "pgbench to make progress")


@contextlib.contextmanager
def run_postgresql(cluster, data_directory):
    # Small limits, so that data pages and checkpoints are written during the test.
    settings = [
        "unix_socket_directories=",
        "shared_buffers=4MB",
        "max_wal_size=32MB",
        "restart_after_crash=off",
    ]
    server = cluster.spawn(
        "postgres",
        ["setpriv", "--reuid=postgres", "--regid=postgres", "--clear-groups", PROGRAM_DIRECTORY / "postgres"]
        + ["-D", data_directory, *(f"--{setting}" for setting in settings)],
    )
    try:
        readiness_command = [PROGRAM_DIRECTORY / "pg_isready", "--quiet", *CONNECTION_ARGUMENTS]
        wait_until(lambda: server.assert_running() or subprocess.call(readiness_command) == 0, "PostgreSQL")
        yield
    finally:
        server.terminate()


def check_database():
    columns = {
        "history": "delta",
        "accounts": "abalance",
        "tellers": "tbalance",
        "branches": "bbalance",
    }
    sums = {run_query(f"SELECT sum({column}) FROM pgbench_{table}") for table, column in columns.items()}
    assert len(sums) == 1
    amcheck = [PROGRAM_DIRECTORY / "pg_amcheck", *CONNECTION_ARGUMENTS, "postgres"]
    assert run_program(*amcheck, "--install-missing", "--heapallindexed", "--parent-check") == ""


@contextlib.contextmanager
def create_database(cluster, uri):
    """Yields the data directory of a running server with pgbench's tables."""
    cluster.work_directory.chmod(0o711)
    with open_loop_device(cluster, uri) as device:
        run_program("mkfs.ext4", "-q", device)
        with mount_filesystem(cluster, device) as directory:
            data_directory = directory / "data"
            shutil.chown(directory, "postgres")
            run_server_program("initdb", "--data-checksums", "--locale=C", data_directory)
            with run_postgresql(cluster, data_directory):
                run_program(*PGBENCH, "--initialize", "--scale=2")
                yield data_directory


@pytest.mark.slow
def test_transactions_continue_after_a_link_cut(cluster):
    server = cluster.serve(
        cluster.create_volume("database", "512M"), source_host=NODE_HOST, io_timeout="never"
    )
    with create_database(cluster, server.get_uri()):
        load = cluster.spawn("pgbench", [*PGBENCH, "-n", "-c", CLIENT_COUNT, "-T", 3600])
        wait_for_transactions()
        cluster.network.cut([NODE_HOST])
        try:
            time.sleep(CUT_SECONDS)
        finally:
            cluster.network.heal()
        heal_time = time.monotonic()
        run_query("UPDATE pgbench_accounts SET filler = 'after the cut' WHERE aid = 1")
        commit_delay_seconds = time.monotonic() - heal_time
        print(f"first commit {commit_delay_seconds:.2f} s after a cut of {CUT_SECONDS} s")
        wait_for_transactions()
        load.assert_running()
        assert "abort" not in load.stderr_path.read_text()
        load.kill()
        sessions = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'pgbench'"
        wait_until(lambda: run_query(sessions) == "0", "the end of pgbench's transactions")
        check_database()
    assert commit_delay_seconds < 3


@pytest.mark.slow
def test_no_committed_transaction_is_lost(cluster, work_directory):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("database", "512M"))
    with create_database(cluster, daemon.get_uri("database")) as data_directory:
        log_arguments = ["--log", f"--log-prefix={work_directory}/committed"]
        load = cluster.spawn("pgbench", [*PGBENCH, "-n", "-c", CLIENT_COUNT, "-T", 3600, *log_arguments])
        for _ in range(2):
            wait_for_transactions()
            target_id = cluster.get_replica_targets("database")[0]
            cluster.kill(target_id)
            cluster.wait_until_removed(target_id, "database")
            cluster.wait_until_healthy()
            cluster.start(only=target_id)
        wait_for_transactions()
        load.assert_running()
        assert "abort" not in load.stderr_path.read_text()
        daemon.process.kill()
        load.wait()

    # pgbench logs a transaction once its commit is acknowledged.
    committed_count = len(next(work_directory.glob("committed.*")).read_text().splitlines())
    assert committed_count >= 900
    daemon.start()
    with open_loop_device(cluster, daemon.get_uri("database")) as device:
        with mount_filesystem(cluster, device), run_postgresql(cluster, data_directory):
            assert committed_count <= count_transactions() <= committed_count + CLIENT_COUNT
            check_database()
        with mount_filesystem(cluster, device):
            run_server_program("pg_checksums", "--check", data_directory)
        run_program("fsck.ext4", "-fn", device)
    cluster.wait_until_healthy()
    cluster.verify_volume("database")

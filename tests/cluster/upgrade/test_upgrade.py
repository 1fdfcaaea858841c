"""The rolling upgrade of docs/operations/operations.md, from each earlier release and under verified load."""


import pytest

from frontend_support import Daemon, make_fio_command, run_program
from harness.history import History
from harness.machine import BINARY_DIRECTORY, TWINBLOCK, wait_until
from harness.releases import all_releases
from upgrade_support import install_binary, is_upgraded


def start_recorders(cluster, name):
    """Returns a (history, recorder) pair for each attachment mode."""
    exclusive, shared = (History(cluster, cluster.create_volume(f"{name}-{index}", "4M")) for index in (1, 2))
    return [
        (exclusive, exclusive.start_recorder(f"{name}-exclusive", mode="exclusive")),
        (shared, shared.start_recorder(f"{name}-shared", nodes=2)),
    ]


def append_with_previous_example(cluster, release_directory, message):
    """Runs a program that was built against the previous header on the current library."""
    library_setting = f"LD_LIBRARY_PATH={BINARY_DIRECTORY.parent / 'lib'}"
    command = ["env", library_setting, release_directory / "shared_log", "log", "logger", message]
    process = cluster.spawn("example", command)
    assert process.wait() == 0, process.stderr_path.read_text()
    return process.stdout_path.read_text().splitlines()


@pytest.mark.slow
@pytest.mark.parametrize("manager_count", [1, 3])
@all_releases
def test_rolling_upgrade_fails_no_io(stopped_cluster, release_directory, manager_count):
    cluster = stopped_cluster
    install_binary(cluster, release_directory / "twinblock")
    cluster.start(managers=manager_count, targets=4, drive_size="128M")
    cluster.create_volume("log", "1M")
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("aged", "64M"))
    aged_uri = daemon.get_uri("aged")
    # Writes more than the drives hold, so that their logs have wrapped.
    run_program(*make_fio_command(aged_uri, "--size=64M", "--loops=5", "--bs=16k"))
    daemon.attach(cluster.create_volume("exported", "8M"))
    fio_options = "--size=8M --verify_backlog=64 --time_based --runtime=3600 --rate_iops=200".split()
    fio = cluster.spawn("fio", make_fio_command(daemon.get_uri("exported"), "--thread", *fio_options))
    loads = start_recorders(cluster, "old")
    wait_until(lambda: run_program("ss", "-Hx", "src", daemon.socket_path), "the NBD connection")

    install_binary(cluster, TWINBLOCK)
    daemon.run("daemon", "restart")
    assert is_upgraded(daemon.process.pid)
    shared_history = loads[1][0]
    loads += [*start_recorders(cluster, "new"), (shared_history, shared_history.start_recorder("mixed"))]
    append_with_previous_example(cluster, release_directory, "before")
    # A crash upgrades one target before any manager.
    cluster.kill("target-2")
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("cluster", "restart")
    process_ids = cluster.list_process_ids("target") + cluster.list_process_ids("manager")
    assert all(is_upgraded(cluster.get_pid(process_id)) for process_id in process_ids)
    wait_until(lambda: cluster.get_status()["feature_level"] == 2, "feature level 2")
    version = cluster.run("--version").stdout.split()[-1]
    assert version != "1.0.0"
    assert {target["version"] for target in cluster.get_status()["targets"]} == {version}
    cluster.kill("target-3")
    cluster.wait_until_removed("target-3", "aged")
    cluster.start()
    cluster.wait_until_healthy()

    fio.assert_running()
    fio.terminate()
    assert "err= 0" in fio.stdout_path.read_text()
    for _, recorder in loads:
        recorder.stop_without_errors()
    for history in dict(loads):
        history.check()
    cluster.verify_volume("aged")
    run_program(*make_fio_command(aged_uri, "--size=64M", "--bs=16k", "--rw=read"))
    assert append_with_previous_example(cluster, release_directory, "after") == [
        "0 logger: before",
        "1 logger: after",
    ]

"""The rolling upgrade of docs/operations/operations.md, from each supported release, under verified load."""

import pytest

from frontend_support import Daemon, make_fio_command, run_program
from harness.history import History
from harness.machine import BINARY_DIRECTORY, TWINBLOCK, wait_until
from harness.releases import FEATURE_LEVELS, supported_releases
from upgrade_support import install_binary, is_upgraded, restart_processes, wait_for_highest_feature_level

pytestmark = [supported_releases, pytest.mark.slow]


def start_recorders(cluster, name):
    """Returns a (history, recorder) pair for each attachment mode."""
    exclusive, shared = (History(cluster, cluster.create_volume(f"{name}-{index}", "4M")) for index in (1, 2))
    return [
        (exclusive, exclusive.start_recorder(f"{name}-exclusive", mode="exclusive")),
        (shared, shared.start_recorder(f"{name}-shared", nodes=2)),
    ]


def check_loads(loads):
    for _, recorder in loads:
        recorder.stop_without_errors()
    for history in dict(loads):
        history.check()


def append_with_previous_example(cluster, release_directory, message):
    """Runs a program that was built against the previous header on the current library."""
    library_setting = f"LD_LIBRARY_PATH={BINARY_DIRECTORY.parent / 'lib'}"
    command = ["env", library_setting, release_directory / "shared_log", "log", "logger", message]
    process = cluster.spawn("example", command)
    assert process.wait() == 0, process.stderr_path.read_text()
    return process.stdout_path.read_text().splitlines()


@pytest.mark.parametrize("manager_count", [1, 3])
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
    wait_for_highest_feature_level(cluster)
    version = cluster.run("--version").stdout.split()[-1]
    assert version not in ("1.1.0", "1.2.0")
    assert {target["version"] for target in cluster.get_status()["targets"]} == {version}
    cluster.kill("target-3")
    cluster.wait_until_removed("target-3", "aged")
    cluster.start()
    cluster.wait_until_healthy()

    fio.assert_running()
    fio.terminate()
    assert "err= 0" in fio.stdout_path.read_text()
    check_loads(loads)
    cluster.verify_volume("aged")
    run_program(*make_fio_command(aged_uri, "--size=64M", "--bs=16k", "--rw=read"))
    assert append_with_previous_example(cluster, release_directory, "after") == [
        "0 logger: before",
        "1 logger: after",
    ]


def elect_leader(cluster, manager_id, binary_paths):
    """Restarts the other managers, each from its entry in `binary_paths`."""
    other_ids = [other_id for other_id in binary_paths if other_id != manager_id]
    cluster.kill(*other_ids)
    cluster.wait_until_healthy()
    for other_id in other_ids:
        restart_processes(cluster, binary_paths[other_id], other_id)
    assert cluster.get_leader() == manager_id


def test_failures_between_the_steps_of_an_upgrade_fail_no_io(stopped_cluster, release_directory):
    """A leader of each release removes and rejoins a target of each release, in turns."""
    cluster = stopped_cluster
    cluster.binary_path = previous_path = release_directory / "twinblock"
    cluster.start(managers=3, targets=4, drive_size="128M")
    loads = start_recorders(cluster, "old")
    restart_processes(cluster, TWINBLOCK, "manager-1")
    shared_history = loads[1][0]
    loads += [*start_recorders(cluster, "new"), (shared_history, shared_history.start_recorder("mixed"))]
    binary_paths = {"manager-1": TWINBLOCK, "manager-2": previous_path, "manager-3": previous_path}

    def crash_target(target_id, binary_path):
        cluster.kill(target_id)
        for history in dict(loads):
            cluster.wait_until_removed(target_id, history.volume_names[0])
        loads[1][1].wait_for_writes()
        restart_processes(cluster, binary_path, target_id)
        wait_until(
            lambda: cluster.get_target_status(target_id)["state"] == "up", f"the return of {target_id}"
        )
        cluster.wait_until_healthy()

    for leader_id, upgraded_id, outdated_id in (
        ("manager-1", "target-1", "target-3"),
        ("manager-2", "target-2", "target-4"),
        ("manager-1", "target-3", "target-4"),
    ):
        elect_leader(cluster, leader_id, binary_paths)
        crash_target(upgraded_id, TWINBLOCK)
        crash_target(outdated_id, previous_path)
    crash_target("target-4", TWINBLOCK)
    assert cluster.get_status()["feature_level"] == FEATURE_LEVELS[release_directory]
    restart_processes(cluster, TWINBLOCK, "manager-2", "manager-3")
    wait_for_highest_feature_level(cluster)
    crash_target("target-1", TWINBLOCK)
    check_loads(loads)

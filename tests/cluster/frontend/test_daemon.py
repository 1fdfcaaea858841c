"""The node daemon: attach, detach, planned restarts, crashes and fences."""

import contextlib
import itertools
import os
import signal
import subprocess
import time
from pathlib import Path

import nbd
import pytest

from frontend_support import Daemon, connect_nbd, make_fio_command, make_nvme_load_command, run_program
from harness.machine import wait_until

BLOCK = b"x" * 4096
HOST_IDS = itertools.count(2)


def assert_export_is_refused(daemon, export):
    assert daemon.get_exports()[export["volume"]]["state"] == "failed"
    with pytest.raises(nbd.Error):
        connect_nbd(daemon.get_uri(export["volume"]))
    assert_nvme_connect_fails(export)


def assert_nvme_connect_fails(export):
    """Each call is a new host, because one that retries after 0.9 s gets a controller without a namespace."""
    command = make_nvme_load_command(export, "--host-id", next(HOST_IDS))
    result = subprocess.run([*map(str, command)], capture_output=True, text=True)
    assert "Connect status 0x182" in result.stderr


def test_attach_and_detach_on_a_running_daemon(cluster):
    daemon = Daemon(cluster)
    output = daemon.run("attach", cluster.create_volume("first")).stdout
    assert daemon.get_uri("first") in output and "nvme connect" in output
    daemon.attach(cluster.create_volume("second"), mode="read-only", frontend="nbd")
    first, second = connect_nbd(daemon.get_uri("first")), connect_nbd(daemon.get_uri("second"))
    first.pwrite(BLOCK, 0)
    assert second.is_read_only() and "subsystem_nqn" not in daemon.get_exports()["second"]
    for command, cause in (
        (["attach", "first"], "already"),
        (["attach", "x"], "x"),
        (["detach", "x"], "not attached"),
    ):
        result = daemon.run(*command, check=False)
        assert result.returncode == 1 and cause in result.stderr

    daemon.run("detach", "first")
    assert list(daemon.get_exports()) == ["second"]
    assert cluster.show_volume("first")["attachments"] == []
    with pytest.raises(nbd.Error):
        first.pwrite(BLOCK, 0)
    assert second.pread(4096, 0) == bytes(4096)

    assert daemon.process.terminate() == 0
    daemon.start()
    assert daemon.get_exports() == {}


@pytest.mark.sanitizer
@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_planned_restarts_under_load_cause_no_io_error(cluster, mode):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("nbd"), mode=mode)
    commands = [
        make_fio_command(
            daemon.get_uri("nbd"), "--size=16M", "--verify_backlog=256", "--time_based", "--runtime=6"
        )
    ]
    for name, request_bytes in (("in-capsule", 4096), ("requested-data", 256 << 10)):
        export = daemon.attach(cluster.create_volume(name), mode=mode)
        options = (
            f"--request-bytes {request_bytes} --queue-depth 16 --read-percent 30 --digests 3 --seconds 6"
        )
        commands.append(make_nvme_load_command(export, *options.split()))
    loads = [cluster.spawn("load", command) for command in commands]
    wait_until(
        lambda: len(run_program("ss", "-Htn", "dst", export["nvme_address"]).splitlines()) == 4, "NVMe queues"
    )
    wait_until(lambda: run_program("ss", "-Hx", "src", daemon.socket_path), "the NBD connection")
    time.sleep(1)  # A restart closes connections that are still negotiating.

    restart_count = 0
    while any(load.is_running() for load in loads):
        daemon.run("daemon", "restart")
        restart_count += 1
        time.sleep(0.3)
    assert restart_count >= 2
    for load in loads:
        assert load.wait() == 0, load.stdout_path.read_text() + load.stderr_path.read_text()
    for name in daemon.get_exports():
        assert len(cluster.show_volume(name)["attachments"]) == 1
        cluster.verify_volume(name)


def test_only_exclusive_and_read_only_exports_resume_after_a_crash(cluster):
    daemon = Daemon(cluster)
    exports = {
        mode: daemon.attach(cluster.create_volume(mode), mode=mode)
        for mode in ("exclusive", "read-only", "shared")
    }
    connect_nbd(daemon.get_uri("exclusive")).pwrite(BLOCK, 100 << 20)
    daemon.run("daemon", "restart")  # The crash of the next process must not count as planned.
    for _ in range(2):
        daemon.process.kill()
        daemon.start()
        assert connect_nbd(daemon.get_uri("exclusive")).pread(4096, 100 << 20) == BLOCK
        run_program(*make_nvme_load_command(exports["exclusive"], "--seconds", 0.1))
        assert daemon.get_exports()["read-only"] == exports["read-only"]
        assert_export_is_refused(daemon, exports["shared"])
        assert cluster.show_volume("shared")["attachments"] == []

    run_program(*make_nvme_load_command(daemon.attach("shared", mode="shared"), "--seconds", 0.1))
    assert_nvme_connect_fails(exports["shared"])


@pytest.mark.parametrize("is_running_during_fence", [True, False])
def test_fenced_export_stays_failed_until_the_user_attaches(cluster, is_running_during_fence):
    daemon = Daemon(cluster)
    export = daemon.attach(cluster.create_volume("volume"))
    stale_handle = connect_nbd(daemon.get_uri("volume"))
    if not is_running_during_fence:
        daemon.process.kill()
    other = cluster.serve("volume", node="node-2", preempt=True)
    connect_nbd(other.get_uri()).pwrite(BLOCK, 0)
    assert other.terminate() == 0

    with pytest.raises(nbd.Error):
        stale_handle.pwrite(bytes(4096), 0)
    if is_running_during_fence:
        daemon.run("daemon", "restart")
        assert_export_is_refused(daemon, export)
        daemon.process.kill()
    daemon.start()
    assert_export_is_refused(daemon, export)

    replacement = daemon.attach("volume")
    assert_nvme_connect_fails(export)
    for name in ("volume", ""):
        with pytest.raises(nbd.Error):
            connect_nbd(daemon.get_uri(name))
    assert connect_nbd(daemon.get_uri(replacement["nbd_export"])).pread(4096, 0) == BLOCK


@pytest.mark.parametrize("address", ["127.0.0.1:4420", "[::1]:4420"])
def test_other_local_users_cannot_connect(cluster, address):
    server = cluster.serve(cluster.create_volume("volume"), nvme_tcp=address)
    assert server.socket_path.stat().st_mode & 0o077 == 0
    host = address.rpartition(":")[0].strip("[]")
    initialize_request = r"printf '\0\0\200\0\200\0\0\0'; head -c 120 /dev/zero"
    script = f"exec 3<>/dev/tcp/{host}/4420; ({initialize_request}) >&3; head -c 128 <&3 | wc -c"
    assert run_program("bash", "-c", script) == "128"
    assert run_program("bash", "-c", script, user="nobody", cwd="/") == "0"


def test_frontend_option_of_serve_is_the_default_for_attach(cluster):
    export = Daemon(cluster, extra_arguments=["--frontend", "nvme-tcp"]).attach(
        cluster.create_volume("volume")
    )
    assert "subsystem_nqn" in export and "nbd_socket" not in export


@pytest.mark.parametrize("mode", ["exclusive", "shared", "read-only"])
def test_attach_names_direct_io_for_a_device_that_other_nodes_can_write(cluster, mode):
    result = Daemon(cluster).run("attach", cluster.create_volume("volume"), mode=mode, frontend="nvme-tcp")
    assert ("O_DIRECT" in result.stderr) == (mode != "exclusive")
    assert result.stdout.startswith("nvme connect") and result.stdout.count("\n") == 1


def test_export_for_remote_nvme_hosts_fails_after_a_reboot(cluster):
    daemon = Daemon(cluster)
    for frontend in ("nvme-tcp", "nbd"):
        daemon.attach(cluster.create_volume(frontend), frontend=frontend)
    daemon.process.kill()
    state_path = daemon.state_directory / "exports.state"
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    state = state_path.read_bytes().replace(boot_id, b"0" * len(boot_id))
    state_path.write_bytes(state.replace(b"127.0.0.1", b"192.0.2.1"))
    daemon.start()  # It takes only the port from the saved address.
    assert {name: export["state"] for name, export in daemon.get_exports().items()} == {
        "nvme-tcp": "failed",
        "nbd": "ok",
    }


@pytest.mark.parametrize("fault", ["full", "read-only"])
def test_planned_restart_is_refused_if_the_state_cannot_be_saved(cluster, fault):
    state_directory = cluster.work_directory / "node-1"
    state_directory.mkdir()
    with contextlib.ExitStack() as mounts, contextlib.ExitStack() as faults:
        run_program("mount", "-t", "tmpfs", "-o", "size=8M,mode=700", "tmpfs", state_directory)
        mounts.callback(run_program, "umount", "--lazy", state_directory)
        daemon = Daemon(cluster)
        daemon.attach(cluster.create_volume("volume"))
        handle = connect_nbd(daemon.get_uri("volume"))
        if fault == "full":
            filler_path = state_directory / "filler"
            with pytest.raises(OSError):
                filler_path.write_bytes(bytes(8 << 20))
            faults.callback(filler_path.unlink)
        else:
            run_program("mount", "--bind", "-o", "ro", state_directory, state_directory)
            faults.callback(run_program, "umount", state_directory)

        result = daemon.run("daemon", "restart", check=False)
        assert result.returncode == 1 and f"refused: cannot write {state_directory}" in result.stderr
        os.kill(daemon.process.pid, signal.SIGUSR1)
        wait_until(lambda: "restart is refused" in daemon.process.stderr_path.read_text(), "the refusal")
        handle.pwrite(BLOCK, 0)

        faults.close()
        daemon.run("daemon", "restart")
        assert handle.pread(len(BLOCK), 0) == BLOCK
        assert daemon.process.terminate() == 0


def test_detach_of_an_export_that_did_not_resume_waits_for_the_manager(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"), mode="shared", frontend="nbd")
    daemon.process.kill()
    daemon.start()
    managers = cluster.list_process_ids("manager")
    cluster.pause(*managers)
    with pytest.raises(subprocess.TimeoutExpired):
        daemon.run("detach", "volume", timeout_seconds=1)
    cluster.resume(*managers)
    wait_until(lambda: not daemon.get_exports(), "the detach")

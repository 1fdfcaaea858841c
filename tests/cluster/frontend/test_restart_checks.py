"""A planned restart of the node daemon is refused unless the next process can continue the exports."""

import contextlib
import fcntl
import os
import shutil
import signal
import subprocess

import pytest

from frontend_support import Daemon, connect_nbd, run_program
from harness.machine import TWINBLOCK, wait_until
from operations_support import assert_refused, issue_credential, write_client_config

BLOCK = b"x" * 4096


@pytest.mark.parametrize("fault", ["source address", "revoked credential"])
def test_restart_is_refused_if_no_manager_accepts_the_configuration(cluster, fault):
    revoked_path = issue_credential(cluster, "client", "node-1")
    cluster.run("credential", "revoke", "client:node-1", yes=True)
    config_path = write_client_config(cluster, issue_credential(cluster, "client", "node-1"))
    valid_text = config_path.read_text()
    daemon = Daemon(cluster, extra_arguments=["--cluster", config_path])
    daemon.attach(cluster.create_volume("volume"))
    handle = connect_nbd(daemon.get_uri("volume"))
    if fault == "source address":
        config_path.write_text(valid_text + 'source_address = "127.0.0.256"\n')
    else:
        config_path.write_text(write_client_config(cluster, revoked_path).read_text())
    cause = "127.0.0.256" if fault == "source address" else "revoked"
    assert_refused(daemon.run("daemon", "restart", check=False), cause)
    handle.pwrite(BLOCK, 0)
    config_path.write_text(valid_text)
    daemon.run("daemon", "restart")
    assert handle.pread(len(BLOCK), 0) == BLOCK


@pytest.mark.parametrize("cause", ["host name", "cannot create the socket", "192.0.2.1"])
def test_restart_is_refused_if_the_next_process_would_exit(cluster, cause):
    socket_path = cluster.work_directory / "sockets" / "nbd.sock"
    socket_path.parent.mkdir()
    state_directory = cluster.work_directory / "state"
    run_program("ip", "address", "add", "192.0.2.1/32", "dev", "lo")
    command = ["unshare", "--uts", TWINBLOCK, "serve", cluster.create_volume("volume"), "--nbd", socket_path]
    command += ["--nvme-tcp", "192.0.2.1:4420", "--state-directory", state_directory]
    command += ["--reference-clock", "none"]
    server = cluster.spawn("serve", [*command, "--cluster", cluster.directory / "client.toml"])
    output = wait_until(lambda: server.assert_running() or server.stdout_path.read_text(), "the endpoints")
    handle = connect_nbd(output.splitlines()[0])
    if cause == "host name":
        assert os.readlink(f"/proc/{server.pid}/ns/uts") != os.readlink("/proc/self/ns/uts")
        run_program("nsenter", "--uts", "--target", server.pid, "hostname", "renamed")
    elif cause == "192.0.2.1":
        run_program("ip", "address", "delete", "192.0.2.1/32", "dev", "lo")
    else:
        shutil.rmtree(socket_path.parent)
    options = {"state_directory": state_directory, "check": False, "timeout_seconds": 30}
    assert_refused(cluster.run("daemon", "restart", **options), cause)
    handle.pwrite(BLOCK, 0)


def test_restart_reports_a_daemon_that_stops_during_the_check(cluster):
    daemon = Daemon(cluster)
    managers = cluster.list_process_ids("manager")

    def count_connections():
        return run_program("ss", "-Htnp").count(f"pid={daemon.process.pid},")

    wait_until(lambda: count_connections() == len(managers), "the daemon's connections")
    cluster.pause(*managers)
    command = cluster.spawn(
        "restart", [TWINBLOCK, "daemon", "restart", "--state-directory", daemon.state_directory]
    )
    wait_until(lambda: count_connections() > len(managers), "the connections of the check")
    os.kill(daemon.process.pid, signal.SIGTERM)
    cluster.resume(*managers)
    assert command.popen.wait(timeout=30) == 1
    assert "the daemon has exited" in command.stderr_path.read_text()


def test_restart_with_a_full_output_pipe_stops_no_io(cluster):
    socket_path, log_path = cluster.work_directory / "nbd.sock", cluster.work_directory / "serve.log"
    command = [TWINBLOCK, "serve", cluster.create_volume("volume"), "--nbd", socket_path]
    with contextlib.ExitStack() as cleanup:
        descriptors = os.pipe()
        for descriptor in descriptors:
            cleanup.callback(os.close, descriptor)
        log = cleanup.enter_context(open(log_path, "w"))
        server = subprocess.Popen(
            command, stdout=descriptors[1], stderr=log, env={**os.environ, **cluster.get_environment()}
        )
        cleanup.callback(server.kill)
        uri = os.read(descriptors[0], 4096).decode().strip()
        os.write(descriptors[1], bytes(fcntl.fcntl(descriptors[1], fcntl.F_GETPIPE_SZ)))
        server.send_signal(signal.SIGUSR1)
        wait_until(lambda: log_path.read_text().count("NBD listens") == 2, "the restart")
        run_program("qemu-io", "-f", "raw", "-c", "write 0 4k", uri, timeout=20)
        server.terminate()
        assert server.wait(60) == 0


def test_restart_leaves_no_file_of_the_previous_process_open(cluster):
    daemon = Daemon(cluster)
    daemon.run("daemon", "restart")
    assert (
        "cmdline"
        not in subprocess.run(
            ["ls", "-l", f"/proc/{daemon.process.pid}/fd"], capture_output=True, text=True
        ).stdout
    )

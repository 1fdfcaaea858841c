"""Proxies in front of an export, and the step that makes a resend unsafe."""

import os
import signal
import subprocess
from pathlib import Path

import nbd

from harness.machine import wait_until
from pipelined_nbd_support import (
    DISCONNECT,
    FLUSH,
    MIB,
    NEW_BLOCK,
    OLD_BLOCK,
    READ,
    PipelinedNbdClient,
    abandon_write,
)


def read_and_overwrite(server):
    client = PipelinedNbdClient(server.socket_path)
    assert client.read_bytes() == OLD_BLOCK
    assert client.write_bytes(NEW_BLOCK) == 0
    return client


def wait_for_record_removal(state_directory):
    record_size, kind_offset = 32, 24
    (path,) = state_directory.glob("*.writes")
    wait_until(lambda: not any(path.read_bytes()[kind_offset::record_size]), "the removal of the records")


def start_proxy(cluster, listen_address, server_address):
    proxy = cluster.spawn("proxy", ["socat", "-d", "-d", listen_address, server_address])
    wait_until(lambda: "listening on" in proxy.stderr_path.read_text(), "the proxy")
    return proxy


def start_nbd_server(cluster, daemon, program, nbdkit_parameters=("export=volume",)):
    """The process serves the daemon's export on its own `socket_path`."""
    path = cluster.work_directory / "server.sock"
    image = f"driver=nbd,server.type=unix,server.path={daemon.socket_path},export=volume"
    arguments = {
        "nbdkit": ["-f", "-U", path, "nbd", f"socket={daemon.socket_path}", *nbdkit_parameters],
        "qemu-nbd": ["--persistent", "--socket", path, "--export-name", "volume", "--image-opts", image],
        "qemu-storage-daemon": [
            f"--blockdev={image},node-name=volume",
            f"--nbd-server=addr.type=unix,addr.path={path}",
            "--export=type=nbd,id=export,node-name=volume,writable=on",
        ],
    }[program]
    # Each writes this file when it is ready.
    pid_path = cluster.work_directory / "server.pid"
    pid_path.unlink(missing_ok=True)
    pid_option = "--pidfile" if program == "qemu-storage-daemon" else "--pid-file"
    server = cluster.spawn(program, [program, pid_option, pid_path, *arguments])
    wait_until(pid_path.exists, program)
    server.socket_path = path
    return server


def abandon_write_behind_nbdkit(cluster, daemon, data, export_name="volume"):
    """Leaves a record without an interruption, so the next export keeps the name."""
    server = start_nbd_server(cluster, daemon, "nbdkit", [f"export={export_name}"])
    abandon_write(server.socket_path, data)
    command = ["ss", "--unix", "--processes"]
    wait_until(
        lambda: f"pid={server.pid}," not in subprocess.check_output(command, text=True), "the disconnect"
    )


def kill_during_planned_restart(cluster, daemon, process):
    """Kills `process` after the exec, and before any export resumes."""
    manager_ids = cluster.list_process_ids("manager")
    # Its unread reply prolongs the drain.
    blocking_client = PipelinedNbdClient(daemon.socket_path)
    blocking_client.send_request(READ, 0, 32 * MIB)
    blocking_client.wait_for_unread_replies()
    task_directory = Path(f"/proc/{daemon.process.pid}/task")
    thread_ids = set(os.listdir(task_directory)) - {str(daemon.process.pid)}
    daemon.process.popen.send_signal(signal.SIGUSR1)
    wait_until(lambda: not (daemon.state_directory / "control.sock").exists(), "the start of the drain")
    cluster.pause(*manager_ids)
    assert blocking_client.receive_reply()[0] == 0
    wait_until(lambda: thread_ids.isdisjoint(os.listdir(task_directory)), "the exec")
    process.kill()
    cluster.resume(*manager_ids)
    assert blocking_client.execute_request(FLUSH) == 0
    blocking_client.send_request(DISCONNECT)
    assert blocking_client.socket.recv(1) == b""
    wait_until(lambda: daemon.run("daemon", "status", check=False).returncode == 0, "the control socket")


def start_write(handle, data, offset_bytes=0):
    return handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(data)), offset_bytes)


def wait_for_reply(handle, cookie):
    while not handle.aio_command_completed(cookie):
        handle.poll(-1)

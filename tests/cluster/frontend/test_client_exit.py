"""The write records of a client end with its process, unless it may be a proxy (rule F5)."""

import errno
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
from types import SimpleNamespace

import pytest

from frontend_support import HOST_NQN, Daemon
from harness.machine import REPOSITORY_DIRECTORY, wait_until
from nvme_queue_support import connect_queues, get_nvme_endpoint, serve_nvme
from pipelined_nbd_support import MIB, NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient, abandon_write
from resend_support import kill_during_planned_restart, read_and_overwrite


@pytest.fixture
def daemon(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    return daemon


def start_program(cluster, *statements, name=None):
    """Returns a Python process without libnbd that has run `statements`, and then sleeps."""
    executable = shutil.copy(sys.executable, cluster.work_directory / name) if name else sys.executable
    lines = [
        "import os, select, socket, sys, time, types",
        f"sys.path.append('{REPOSITORY_DIRECTORY}/tests/cluster')",
        "from nvme_queue_support import *",
        "from pipelined_nbd_support import *",
        *statements,
        "print('done', flush=True)",
        "time.sleep(600)",
    ]
    program = cluster.spawn("program", [executable, "-B", "-c", "\n".join(lines)])
    wait_until(program.stdout_path.read_text, "the statements")
    return program


@pytest.mark.parametrize("event", ["none", "crash", "restart"])
@pytest.mark.parametrize("name", ["unknown", "libnbd", "fio"])
def test_unread_write_can_be_repeated_only_after_the_exit_of_a_known_client(cluster, daemon, event, name):
    statements = f"if {name == 'libnbd'}: import nbd", f"abandon_write('{daemon.socket_path}', OLD_BLOCK)"
    program = start_program(cluster, *statements, name=name)
    if event == "crash":
        daemon.process.kill()
        daemon.start()
    elif event == "restart":
        daemon.run("daemon", "restart")
    client = read_and_overwrite(daemon)
    assert client.write_bytes(OLD_BLOCK) == errno.EIO
    program.kill()
    assert client.write_bytes(OLD_BLOCK) == (0 if name == "fio" else errno.EIO)


@pytest.mark.parametrize(
    "channel",
    [
        "socket.create_server(('127.0.0.1', 0))",
        "socket.create_connection(('127.0.0.1', {port}))",
        "PipelinedNbdClient('{path}', 'other')",
        "os.popen('true')",
    ],
    ids=["listener", "tcp", "unix", "pipe"],
)
def test_exit_of_a_program_that_opens_another_channel_confirms_nothing(cluster, daemon, channel):
    path = cluster.serve(cluster.create_volume("other"), node="other").socket_path
    with socket.create_server(("127.0.0.1", 0)) as listener:
        start_program(
            cluster,
            f"client = PipelinedNbdClient('{daemon.socket_path}')",
            "channel = " + channel.format(port=listener.getsockname()[1], path=path),
            "client.send_write(OLD_BLOCK)",
            "client.wait_for_unread_replies()",
        ).kill()
    assert read_and_overwrite(daemon).write_bytes(OLD_BLOCK) == errno.EIO


def test_exit_of_a_parent_confirms_no_write_of_its_child(cluster, daemon):
    start_program(
        cluster,
        f"client, parent = PipelinedNbdClient('{daemon.socket_path}'), os.pidfd_open(os.getpid())",
        "if os.fork(): os._exit(0)",
        "select.select([parent], [], [])",
        "client.write_bytes(OLD_BLOCK)",
        "client.close()",
        "print('done', flush=True); os._exit(0)",
    )
    assert read_and_overwrite(daemon).write_bytes(OLD_BLOCK) == errno.EIO
    # That record never expires, so the next export must not have it.
    daemon.run("detach", "volume")
    export_name = daemon.attach("volume")["nbd_export"]
    assert PipelinedNbdClient(daemon.socket_path, export_name).write_bytes(OLD_BLOCK) == 0


@pytest.mark.parametrize("nbd_peers", ["auto", "direct", "relay"])
@pytest.mark.parametrize("uses_libnbd", [False, True])
def test_read_reply_counts_only_for_a_direct_client(cluster, nbd_peers, uses_libnbd):
    server = cluster.serve(cluster.create_volume("volume"), nbd_peers=nbd_peers)
    write = f"PipelinedNbdClient('{server.socket_path}').write_bytes(OLD_BLOCK)"
    start_program(cluster, f"if {uses_libnbd}: import nbd", write)
    is_direct = uses_libnbd if nbd_peers == "auto" else nbd_peers == "direct"
    assert read_and_overwrite(server).write_bytes(OLD_BLOCK) == (0 if is_direct else errno.EIO)


@pytest.mark.parametrize("reuses_id", [False, True])
def test_only_a_reused_command_id_confirms_the_completion_of_an_nvme_program(cluster, reuses_id):
    server = serve_nvme(cluster, cluster.create_volume("volume"))
    _, queue = connect_queues(server)
    queue.reuses_request_ids = reuses_id
    assert queue.write(0, OLD_BLOCK)[0] == queue.read(MIB, len(OLD_BLOCK))[0] == "ok"
    read_and_overwrite(server)
    assert (connect_queues(server)[1].write(0, OLD_BLOCK)[0] == "ok") == reuses_id


def test_libnbd_client_that_exits_after_its_handshake_is_classified(daemon):
    """An unclassified peer would count as a relay, whose close changes the name of the next export."""
    program = "import nbd, os, sys; handle = nbd.NBD(); handle.connect_uri(sys.argv[1]); os._exit(0)"
    for _ in range(10):
        subprocess.run([sys.executable, "-c", program, daemon.get_uri("volume")], check=True)
    daemon.run("detach", "volume")
    assert daemon.attach("volume")["nbd_export"] == "volume"


def test_client_whose_mappings_cannot_be_read_stalls_no_export(cluster, daemon, exit_stack):
    """An open of the FIFO waits, as a read of that file does while the client holds its mmap lock."""
    fifo_path, maps_path = cluster.work_directory / "fifo", f"/proc/{os.getpid()}/maps"
    os.mkfifo(fifo_path)
    subprocess.run(["mount", "--bind", fifo_path, maps_path], check=True)
    exit_stack.callback(subprocess.run, ["umount", "--lazy", maps_path], check=True)
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == 0
    daemon.run("daemon", "restart")


def test_fio_can_restore_an_earlier_pattern_beside_another_node(cluster):
    cluster.create_volume("volume")
    server, _ = (cluster.serve("volume", node=node, mode="shared") for node in ("first", "second"))
    command = ["fio", "--name=job", "--ioengine=nbd", f"--uri={server.get_uri()}", "--rw=write", "--size=16k"]
    for pattern in (1, 2, 1):
        subprocess.run([*command, f"--buffer_pattern={pattern}"], check=True)


def start_emulator(cluster, daemon, exit_stack):
    """It listens for a monitor and VNC, as under libvirt. The process also has `execute_command`."""
    path = cluster.work_directory / "monitor.sock"
    command = "qemu-system-x86_64 -machine none -nodefaults -display none -vnc 127.0.0.1:7".split()
    command += ["-qmp", f"unix:{path},server=on,wait=off"]
    command += ["-drive", f"if=none,id=volume,format=raw,file={daemon.get_uri('volume')}"]
    emulator = cluster.spawn("emulator", command)
    connection = exit_stack.enter_context(socket.socket(socket.AF_UNIX))
    wait_until(lambda: emulator.assert_running() or connection.connect_ex(str(path)) == 0, "the monitor")
    messages = map(json.loads, exit_stack.enter_context(connection.makefile()))

    def execute_command(name, arguments):
        connection.sendall(json.dumps({"execute": name, "arguments": arguments}).encode())
        assert "return" in next(message for message in messages if message.keys() & {"return", "error"})

    execute_command("qmp_capabilities", {})
    emulator.execute_command = execute_command
    return emulator


def test_last_write_of_a_killed_emulator_can_be_repeated(cluster, daemon, exit_stack):
    emulator = start_emulator(cluster, daemon, exit_stack)
    command_line = f'qemu-io volume "write -P {OLD_BLOCK[0]} 0 4k"'
    emulator.execute_command("human-monitor-command", {"command-line": command_line})
    emulator.kill()
    assert read_and_overwrite(daemon).write_bytes(OLD_BLOCK) == 0


@pytest.mark.parametrize("has_restart", [False, True])
def test_emulator_that_has_started_an_nbd_server_confirms_nothing(cluster, daemon, exit_stack, has_restart):
    path = cluster.work_directory / "server.sock"
    emulator = start_emulator(cluster, daemon, exit_stack)
    if has_restart:
        daemon.restart("planned")
    emulator.execute_command("nbd-server-start", {"addr": {"type": "unix", "data": {"path": str(path)}}})
    emulator.execute_command("nbd-server-add", {"device": "volume", "writable": True})
    abandon_write(path, OLD_BLOCK)
    emulator.kill()
    read_and_overwrite(daemon)
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == errno.EIO


def test_write_of_a_known_client_that_exits_during_a_restart_can_be_repeated(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"), mode="shared")
    program = start_program(
        cluster,
        "import nbd",
        f"client = PipelinedNbdClient('{daemon.socket_path}')",
        "client.write_bytes(OLD_BLOCK)",
    )
    kill_during_planned_restart(cluster, daemon, program)
    assert read_and_overwrite(daemon).write_bytes(OLD_BLOCK) == 0


def test_resend_of_a_child_replaces_no_write_after_the_exit_of_its_parent(cluster, daemon, exit_stack):
    parent = start_program(
        cluster,
        f"client = PipelinedNbdClient('{daemon.socket_path}')",
        "client.read_bytes()",
        "if os.fork() != 0: time.sleep(600)",
        "client.send_write(OLD_BLOCK)",
        "client.wait_for_unread_replies()",
        "client.socket.shutdown(socket.SHUT_RDWR)",
        "os.write(1, b'%d ' % os.getpid())",
    )
    exit_stack.callback(os.kill, int(parent.stdout_path.read_text().split()[0]), signal.SIGKILL)
    client = read_and_overwrite(daemon)
    parent.kill()
    client.write_bytes(OLD_BLOCK)  # The daemon cannot tell it from the child's resend.
    data = client.read_bytes()
    assert data == NEW_BLOCK


def test_first_writes_of_many_connections_cost_about_as_much_as_later_ones(cluster, daemon):
    program = start_program(
        cluster,
        f"clients = [PipelinedNbdClient('{daemon.socket_path}') for _ in range(150)]",
        "for client in clients: client.read_bytes()",
        f"stat_path = '/proc/{daemon.process.pid}/stat'",
        "read_cpu_time = lambda: sum(map(int, open(stat_path).read().split()[13:15]))",  # In units of 10 ms.
        "times = [read_cpu_time()]",
        "for block in OLD_BLOCK, NEW_BLOCK:",
        "    for index, client in enumerate(clients): assert client.write_bytes(block, index * 4096) == 0",
        "    times.append(read_cpu_time())",
        "os.write(1, b'%d %d ' % (times[1] - times[0], times[2] - times[1]))",
    )
    first_time, later_time = map(int, program.stdout_path.read_text().split()[:2])
    assert first_time <= 3 * later_time + 10


@pytest.mark.parametrize("variant", ["plain", "libnbd", "setsid"])
def test_exit_of_a_child_confirms_no_write_of_an_nvme_host(cluster, monkeypatch, variant):
    monkeypatch.setattr("queues.HOST_NQN", HOST_NQN)
    daemon = Daemon(cluster)
    port, subsystem_nqn = get_nvme_endpoint(daemon.attach(cluster.create_volume("volume"), mode="shared"))
    server = SimpleNamespace(port=port, subsystem_nqn=subsystem_nqn)
    host = start_program(
        cluster,
        f"sys.modules['queues'].HOST_NQN = '{HOST_NQN}'",
        f"if {variant == 'libnbd'}: import nbd",
        f"queues = connect_queues(types.SimpleNamespace(**{vars(server)}))",
        "queues[1].write(0, OLD_BLOCK)",
        "if os.fork() != 0: os.wait(); time.sleep(600)",
        f"if {variant == 'setsid'}: os.setsid()",
        "os.write(1, b'%d ' % os.getpid())",
    )
    child_id = int(host.stdout_path.read_text().split()[0])
    try:
        daemon.run("daemon", "restart")
        client = read_and_overwrite(daemon)
    finally:
        os.kill(child_id, signal.SIGKILL)
    wait_until(lambda: not os.path.exists(f"/proc/{child_id}"), "the exit of the child")
    # The host's next controller closes the previous one, and resends.
    queues = connect_queues(server)
    queues[1].write(0, OLD_BLOCK)
    data = client.read_bytes()
    assert data == NEW_BLOCK

"""Which later export an NBD client reaches when it reconnects by its old export name (rule F3)."""

import contextlib
import errno
import shutil
import socket
import subprocess
import sys
import time

import nbd
import pytest

from frontend_support import Daemon, connect_nbd, make_fio_command, run_program
from harness.machine import TWINBLOCK, wait_until
from operations_support import assert_refused
from pipelined_nbd_support import DISCONNECT, OLD_BLOCK, PipelinedNbdClient
from resend_support import (
    abandon_write_behind_nbdkit,
    kill_during_planned_restart,
    read_and_overwrite,
    start_nbd_server,
    start_proxy,
)

BLOCK = b"x" * 4096


@pytest.fixture
def daemon(cluster):
    cluster.create_volume("volume")
    return Daemon(cluster)


def assert_name_is_refused(daemon, export_name):
    with pytest.raises(nbd.Error):
        connect_nbd(daemon.get_uri(export_name))


@pytest.mark.parametrize("export_name", ["volume", ""])
@pytest.mark.parametrize("interruption", ["detach", "SIGTERM", "crash"])
def test_interrupted_client_reaches_no_later_writable_export(daemon, interruption, export_name):
    daemon.attach("volume")
    handle = connect_nbd(daemon.get_uri(export_name))
    handle.pwrite(BLOCK, 0)
    if interruption == "crash":
        daemon.process.kill()
        daemon.start()
        daemon.run("daemon", "restart")
    if interruption == "SIGTERM":
        assert daemon.process.terminate() == 0
        daemon.start()
    else:
        daemon.run("detach", "volume")

    assert daemon.attach("volume", mode="read-only")["nbd_export"] == "volume"
    daemon.run("detach", "volume")
    new_name = daemon.attach("volume")["nbd_export"]
    assert_name_is_refused(daemon, export_name)
    assert connect_nbd(daemon.get_uri(new_name)).pread(len(BLOCK), 0) == BLOCK


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_export_keeps_its_name_after_fio_and_qemu_have_exited(cluster, daemon, mode):
    for _ in range(2):
        assert daemon.attach("volume", mode=mode)["nbd_export"] == "volume"
        run_program("qemu-io", "-f", "raw", "-c", "write 0 4k", daemon.get_uri("volume"))
        daemon.run("daemon", "restart")
        run_program(*make_fio_command(daemon.get_uri("volume"), "--size=256K"))
        assert daemon.process.terminate() == 0 and not daemon.socket_path.exists()
        assert cluster.serve("volume", node="other").terminate() == 0
        daemon.start()


@pytest.mark.parametrize("mode", ["exclusive", "read-only"])
def test_client_of_a_crashed_daemon_does_not_reach_a_new_volume_of_the_same_name(cluster, daemon, mode):
    daemon.attach("volume", mode=mode)
    handle = connect_nbd(daemon.get_uri("volume"))
    daemon.process.kill()
    del handle
    daemon.start()
    daemon.run("detach", "volume")
    cluster.run("volume", "delete", "volume")
    daemon.attach(cluster.create_volume("volume"), mode=mode)
    assert_name_is_refused(daemon, "volume")


@pytest.mark.parametrize("ending", ["lost connection", "fence"])
def test_end_of_another_export_does_not_take_the_empty_name(cluster, daemon, ending):
    daemon.attach("volume")
    handle = connect_nbd(daemon.get_uri(""))
    daemon.attach(cluster.create_volume("other"), mode="shared")
    connect_nbd(daemon.get_uri("other")).pwrite(BLOCK, 0)
    if ending == "fence":
        cluster.run("volume", "fence", "other", node=daemon.node)
    daemon.run("detach", "other")
    daemon.run("detach", "volume")
    del handle
    daemon.attach("other", mode="read-only")
    assert_name_is_refused(daemon, "")


def test_start_with_another_socket_path_lifts_no_restriction(cluster, daemon):
    daemon.attach("volume")
    cluster.run("volume", "fence", "volume", node=daemon.node)
    assert daemon.process.terminate() == 0
    result = daemon.run("serve", node=daemon.node, nbd=cluster.work_directory / "missing/x.sock", check=False)
    daemon.start()
    daemon.attach("volume")
    assert_name_is_refused(daemon, "volume")
    assert_refused(result, f"remove {daemon.socket_path}")


def test_start_that_is_killed_before_it_listens_deletes_no_write_record(cluster):
    for name in ("volume", "held"):
        cluster.create_volume(name)
    server = cluster.serve("volume", node="first", mode="shared")
    abandon_write_behind_nbdkit(cluster, server, BLOCK)
    assert server.terminate() == 0
    other = connect_nbd(cluster.serve("volume", node="second", mode="shared").get_uri())
    other.pwrite(bytes(len(BLOCK)), 0)

    # The manager grants `held` only after its holder has been silent for 8 s.
    cluster.serve("held", node="holder").kill()
    options = ["--nbd", server.socket_path, "--node", "first", "--mode", "shared"]
    state_path = server.socket_path.with_suffix(".sock.state") / "exports.state"
    old_state = state_path.read_bytes()
    process = cluster.spawn("serve", [TWINBLOCK, "serve", "volume", "held", *options])
    wait_until(lambda: state_path.read_bytes() != old_state, "the attachment of the first volume")
    process.assert_running()
    process.kill()
    assert not server.socket_path.exists()

    process = cluster.spawn("serve", [TWINBLOCK, "serve", "volume", *options])
    wait_until(lambda: process.assert_running() or process.stdout_path.read_text(), "the endpoints")
    with pytest.raises(nbd.Error, match="EIO"):
        connect_nbd(server.get_uri()).pwrite(BLOCK, 0)
    assert other.pread(len(BLOCK), 0) == bytes(len(BLOCK))


@pytest.mark.parametrize("program", ["socat", "qemu-nbd"])
def test_client_behind_an_ended_proxy_reaches_no_later_writable_export(cluster, daemon, program):
    daemon.attach("volume")
    if program == "socat":
        path = cluster.work_directory / "proxy.sock"
        proxy = start_proxy(cluster, f"UNIX-LISTEN:{path}", f"UNIX-CONNECT:{daemon.socket_path}")
    else:
        proxy = start_nbd_server(cluster, daemon, program)
        path = proxy.socket_path
    client = PipelinedNbdClient(path)
    client.read_bytes()
    # The client is taken to have sent a write that the proxy never reads.
    proxy.kill()
    daemon.run("detach", "volume")
    other = cluster.serve("volume", node="other")
    connect_nbd(other.get_uri()).pwrite(BLOCK, 0)
    assert other.terminate() == 0
    new_name = daemon.attach("volume")["nbd_export"]
    with contextlib.suppress(nbd.Error):
        connect_nbd(daemon.get_uri("volume")).pwrite(bytes(len(BLOCK)), 0)
    data = connect_nbd(daemon.get_uri(new_name)).pread(len(BLOCK), 0)
    assert data == BLOCK


def test_program_with_a_listening_socket_keeps_the_name_by_its_disconnect(daemon):
    daemon.attach("volume")
    with socket.create_server(("127.0.0.1", 0)):
        handle = connect_nbd(daemon.get_uri("volume"))
        handle.pwrite(BLOCK, 0)
        handle.shutdown()
    daemon.run("detach", "volume")
    assert daemon.attach("volume")["nbd_export"] == "volume"


@pytest.mark.parametrize("disconnects", [False, True])
def test_nbd_server_leaves_the_name_only_by_its_disconnect(cluster, daemon, disconnects):
    """Not promised: the server answers for a client that it still had then."""
    daemon.attach("volume")
    server = start_nbd_server(cluster, daemon, "qemu-nbd")
    client = PipelinedNbdClient(server.socket_path)
    client.read_bytes()
    (server.terminate if disconnects else server.kill)()
    daemon.run("detach", "volume")
    assert (daemon.attach("volume")["nbd_export"] == "volume") == disconnects


def test_client_behind_an_unrecognized_proxy_reaches_no_later_writable_export(cluster, daemon):
    daemon.attach("volume")
    proxy_path = shutil.copy(shutil.which("socat"), cluster.work_directory / "relay")
    path = cluster.work_directory / "proxy.sock"
    address = f"EXEC:{proxy_path} - {daemon.socket_path},pipes"
    proxy = start_proxy(cluster, f"UNIX-LISTEN:{path}", address)
    PipelinedNbdClient(path).read_bytes()
    wait_until(lambda: "exiting with status" in proxy.stderr_path.read_text(), "the end of the proxy")
    daemon.run("detach", "volume")
    new_name = daemon.attach("volume")["nbd_export"]
    assert new_name != "volume"


def connect_in_child_process(connection, path):
    """The daemon cannot identify the owner of `connection`, so its write records do not expire."""
    program = f"import socket; socket.socket(fileno={connection.fileno()}).connect({path!r})"
    subprocess.run([sys.executable, "-c", program], pass_fds=[connection.fileno()], check=True)


@pytest.mark.parametrize("has_restart", [False, True])
def test_new_attach_ends_the_refusals_of_a_record_that_does_not_expire(daemon, has_restart):
    daemon.attach("volume")
    client = PipelinedNbdClient(daemon.socket_path, connect=connect_in_child_process)
    assert client.write_bytes(OLD_BLOCK) == 0
    client.close()
    client = read_and_overwrite(daemon)
    assert client.write_bytes(OLD_BLOCK) == errno.EIO
    client.send_request(DISCONNECT)
    assert client.socket.recv(1) == b""
    if has_restart:
        daemon.run("daemon", "restart")
    daemon.run("detach", "volume")
    export_name = daemon.attach("volume")["nbd_export"]
    assert PipelinedNbdClient(daemon.socket_path, export_name).write_bytes(OLD_BLOCK) == 0
    assert_name_is_refused(daemon, "volume")


def test_export_keeps_its_name_after_clients_that_only_disconnect(daemon):
    daemon.attach("volume")
    for _ in range(20):
        client = PipelinedNbdClient(daemon.socket_path)
        client.send_request(DISCONNECT)
        time.sleep(0.0002)  # The daemon reads the request while it identifies the client.
        client.close()
    daemon.run("detach", "volume")
    assert daemon.attach("volume")["nbd_export"] == "volume"


def test_client_of_a_proxy_that_ends_during_a_restart_reaches_no_later_writable_export(cluster, daemon):
    daemon.attach("volume")
    proxy_path = cluster.work_directory / "proxy.sock"
    proxy = start_proxy(cluster, f"UNIX-LISTEN:{proxy_path}", f"UNIX-CONNECT:{daemon.socket_path}")
    client = PipelinedNbdClient(proxy_path)
    client.read_bytes()
    kill_during_planned_restart(cluster, daemon, proxy)
    daemon.run("detach", "volume")
    daemon.attach("volume")
    assert_name_is_refused(daemon, "volume")

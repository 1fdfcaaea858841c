"""The evidence by which a front end tells a resend from a new write of the same data (rule F5)."""

import errno
import itertools
import socket
import subprocess
import time

import pytest

from frontend_support import Daemon, connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from nvme_queue_support import connect_queues, serve_nvme
from pipelined_nbd_support import BLOCK_SIZE, MIB, NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient, abandon_write
from resend_support import read_and_overwrite, start_nbd_server, start_proxy, wait_for_record_removal
from upgrade_support import install_binary


@pytest.fixture
def daemon(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    return daemon


def make_qemu_command(daemon, *commands):
    options = [argument for command in commands for argument in ("-c", command)]
    return ["stdbuf", "-oL", "qemu-io", "-f", "raw", "-d", "unmap", daemon.get_uri("volume"), *options]


def start_idle_qemu(cluster, daemon, last_command):
    qemu = cluster.spawn("qemu", make_qemu_command(daemon, "read 0 4k", last_command, "sleep 600000"))
    wait_until(lambda: qemu.stdout_path.read_text().count("at offset") == 2, "the replies")
    return qemu


@pytest.mark.parametrize("command", ["write -P 1 0 4k", "discard 0 64k"])
def test_successor_of_a_killed_qemu_can_repeat_its_last_request(cluster, daemon, command):
    start_idle_qemu(cluster, daemon, command).kill()
    result = subprocess.run(
        make_qemu_command(daemon, "read 0 4k", "write -P 2 0 4k", command), capture_output=True, text=True
    )
    assert result.stdout.count("at offset") == 3, result.stdout


def test_direct_client_that_has_read_its_reply_can_repeat_the_write(daemon):
    connect_nbd(daemon.get_uri("volume")).pwrite(OLD_BLOCK, 0)
    client = read_and_overwrite(daemon)
    assert client.write_bytes(OLD_BLOCK) == 0
    assert client.read_bytes() == OLD_BLOCK


def check_repeat_after_crash(daemon):
    wait_for_record_removal(daemon.state_directory)
    daemon.process.kill()
    daemon.start()
    assert read_and_overwrite(daemon).write_bytes(OLD_BLOCK) == 0


@pytest.mark.parametrize("reuses_cookie", [False, True])
def test_delivered_write_of_an_idle_client_does_not_outlive_a_crash(daemon, reuses_cookie):
    client = PipelinedNbdClient(daemon.socket_path, reuses_cookie=reuses_cookie)
    for offset_bytes in (BLOCK_SIZE, 0):
        assert client.write_bytes(OLD_BLOCK, offset_bytes) == 0
    check_repeat_after_crash(daemon)


@known_issue("a write whose reply is read after the daemon's last check before a crash cannot be repeated")
def test_write_whose_reply_is_read_just_before_a_crash_can_be_repeated(daemon):
    client = PipelinedNbdClient(daemon.socket_path)
    client.send_write(OLD_BLOCK)
    client.wait_for_unread_replies()
    daemon.process.pause()
    assert client.receive_reply()[0] == 0
    daemon.process.kill()
    daemon.start()
    error_number = read_and_overwrite(daemon).write_bytes(OLD_BLOCK)
    assert error_number in (0, errno.EIO)
    with expect_defect():
        assert error_number == 0


def check_resend_behind_socat(cluster, daemon, upgrades_daemon):
    proxy_path = cluster.work_directory / "proxy.sock"
    proxy = start_proxy(cluster, f"UNIX-LISTEN:{proxy_path}", f"UNIX-CONNECT:{daemon.socket_path}")
    resender = PipelinedNbdClient(proxy_path)
    if upgrades_daemon:
        install_binary(cluster, TWINBLOCK)
        daemon.run("daemon", "restart")
    resender.send_write(OLD_BLOCK)
    resender.wait_for_unread_replies()
    client = read_and_overwrite(daemon)
    proxy.kill()
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK


def test_reply_that_only_an_nbd_proxy_has_read_confirms_nothing(cluster, daemon):
    check_resend_behind_socat(cluster, daemon, upgrades_daemon=False)


@needs_previous_release
def test_proxy_from_before_an_upgrade_confirms_nothing(cluster):
    cluster.create_volume("volume")
    install_binary(cluster, PREVIOUS_TWINBLOCK)
    daemon = Daemon(cluster)
    daemon.attach("volume")
    check_resend_behind_socat(cluster, daemon, upgrades_daemon=True)


@pytest.mark.parametrize("program", ["nbdkit", "qemu-nbd", "qemu-storage-daemon"])
def test_kill_of_an_nbd_server_confirms_nothing(cluster, daemon, program):
    server = start_nbd_server(cluster, daemon, program)
    resender = PipelinedNbdClient(server.socket_path)
    resender.send_write(OLD_BLOCK)
    resender.wait_for_unread_replies()
    server.kill()
    client = read_and_overwrite(daemon)
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK


@pytest.mark.parametrize("family", [socket.AF_UNIX, socket.AF_INET])
@pytest.mark.parametrize("disconnects", [False, True])
def test_only_the_disconnect_of_a_listening_libnbd_program_confirms(cluster, daemon, family, disconnects):
    address = str(cluster.work_directory / "server.sock") if family == socket.AF_UNIX else ("127.0.0.1", 0)
    with socket.create_server(address, family=family):
        handle = connect_nbd(daemon.get_uri("volume"))
        handle.pwrite(OLD_BLOCK, 0)
        if disconnects:
            handle.shutdown()
        del handle
    assert read_and_overwrite(daemon).write_bytes(OLD_BLOCK) == (0 if disconnects else errno.EIO)


def read_after_resend_through_server(cluster, daemon, program, is_stopped):
    server = start_nbd_server(cluster, daemon, program)
    abandon_write(server.socket_path, OLD_BLOCK)
    if is_stopped:
        server.terminate()
        server.socket_path.unlink(missing_ok=True)
        server = start_nbd_server(cluster, daemon, program)
    client = read_and_overwrite(daemon)
    PipelinedNbdClient(server.socket_path).write_bytes(OLD_BLOCK)
    return client.read_bytes()


@pytest.mark.parametrize("is_stopped", [False, True])
def test_resend_through_nbdkit_does_not_replace_a_newer_write(cluster, daemon, is_stopped):
    assert read_after_resend_through_server(cluster, daemon, "nbdkit", is_stopped) == NEW_BLOCK


@pytest.mark.parametrize("is_stopped", [False, True])
@pytest.mark.parametrize("program", ["qemu-nbd", "qemu-storage-daemon"])
def test_resend_behind_an_nbd_server_is_a_new_write_of_that_server(cluster, daemon, program, is_stopped):
    """Not promised: the server keeps its connection or disconnects properly, which hides the lost reply."""
    assert read_after_resend_through_server(cluster, daemon, program, is_stopped) == OLD_BLOCK


def test_disconnect_of_nbdkit_confirms_nothing_if_all_peers_are_declared_relays(cluster):
    server = cluster.serve(cluster.create_volume("volume"), nbd_peers="relay")
    assert read_after_resend_through_server(cluster, server, "nbdkit", is_stopped=True) == NEW_BLOCK


@known_issue("behind nbdkit, a write that repeats one of an earlier client counts as a resend")
def test_successive_clients_of_nbdkit_can_restore_earlier_data(cluster, daemon):
    server = start_nbd_server(cluster, daemon, "nbdkit")
    handle = connect_nbd(f"nbd+unix:///volume?socket={server.socket_path}")
    handle.pwrite(OLD_BLOCK, 0)
    handle.shutdown()
    server.terminate()
    error_number = read_and_overwrite(daemon).write_bytes(OLD_BLOCK)
    assert error_number in (0, errno.EIO)
    with expect_defect():
        assert error_number == 0


@pytest.mark.parametrize("program", ["qemu-nbd", "qemu-storage-daemon"])
def test_successive_clients_of_an_nbd_server_can_restore_earlier_data(cluster, daemon, program):
    server = start_nbd_server(cluster, daemon, program)
    for data in (OLD_BLOCK, NEW_BLOCK, OLD_BLOCK):
        handle = connect_nbd(f"nbd+unix:///volume?socket={server.socket_path}")
        handle.pread(BLOCK_SIZE, 0)
        handle.pwrite(data, 0)
        handle.shutdown()
    server.terminate()
    daemon.run("detach", "volume")
    assert daemon.attach("volume")["nbd_export"] == "volume"


def serve_in_pid_namespace(cluster, *arguments):
    path = cluster.work_directory / "isolated.sock"
    command = [TWINBLOCK, "serve", cluster.create_volume("volume"), "--nbd", path, *arguments]
    server = cluster.spawn("serve", ["unshare", "--pid", "--kill-child", "--mount-proc", *command])
    wait_until(server.stdout_path.read_text, "the endpoints")
    server.socket_path = path
    return server


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
@pytest.mark.parametrize("nbd_peers, error_number", [("auto", errno.EIO), ("direct", 0)])
def test_read_reply_of_an_uninspectable_client_counts_only_if_it_is_declared_direct(
    cluster, mode, nbd_peers, error_number
):
    server = serve_in_pid_namespace(cluster, "--mode", mode, "--nbd-peers", nbd_peers)
    assert PipelinedNbdClient(server.socket_path).write_bytes(OLD_BLOCK) == 0
    assert read_and_overwrite(server).write_bytes(OLD_BLOCK) == error_number
    if error_number:
        wait_until(lambda: "--nbd-peers direct" in server.stderr_path.read_text(), "the advice")


def test_resend_behind_a_proxy_that_the_daemon_cannot_inspect_replaces_no_write(cluster):
    server = serve_in_pid_namespace(cluster)
    path = cluster.work_directory / "proxy.sock"
    start_proxy(cluster, f"UNIX-LISTEN:{path}", f"UNIX-CONNECT:{server.socket_path}")
    abandon_write(path, OLD_BLOCK)
    client = read_and_overwrite(server)
    client.write_bytes(OLD_BLOCK)
    data = client.read_bytes()
    assert data == NEW_BLOCK


def test_completion_that_only_an_nvme_proxy_has_read_confirms_nothing(cluster):
    cluster.create_volume("volume")
    server = serve_nvme(cluster)
    proxy = start_proxy(cluster, "TCP-LISTEN:4421,bind=127.0.0.1", f"TCP:127.0.0.1:{server.port}")
    admin_queue, queue = connect_queues(server, 4421)
    queue.write(0, OLD_BLOCK)  # The host is taken to lack this completion.
    client = read_and_overwrite(server)
    proxy.kill()
    admin_queue.close()
    connect_queues(server)[1].write(0, OLD_BLOCK)
    assert client.read_bytes() == NEW_BLOCK


@pytest.mark.parametrize("is_linux", [False, True])
def test_reused_tag_of_a_linux_host_confirms_a_completion_through_a_proxy(cluster, is_linux):
    cluster.create_volume("volume")
    server = serve_nvme(cluster)
    start_proxy(cluster, "TCP-LISTEN:4421,bind=127.0.0.1", f"TCP:127.0.0.1:{server.port}")
    _, queue = connect_queues(server, 4421)
    queue.request_ids = itertools.cycle(range(1, 1 << 16, 1 << 12 if is_linux else 1 << 11))
    for _ in range(20):
        queue.read(MIB, BLOCK_SIZE)
    queue.write(0, OLD_BLOCK)
    queue.read(MIB, BLOCK_SIZE)
    read_and_overwrite(server)
    assert (connect_queues(server)[1].write(0, OLD_BLOCK)[0] == "ok") == is_linux


def test_last_write_of_qemu_from_before_a_crash_can_be_repeated(cluster, daemon):
    start_idle_qemu(cluster, daemon, f"write -P {OLD_BLOCK[0]} 0 4k")
    check_repeat_after_crash(daemon)


def test_late_resend_does_not_replace_a_newer_write(daemon):
    abandon_write(daemon.socket_path, OLD_BLOCK)
    client = PipelinedNbdClient(daemon.socket_path)
    assert client.read_bytes() == OLD_BLOCK
    for data in (OLD_BLOCK, NEW_BLOCK):
        assert client.write_bytes(data) == 0
    resender = PipelinedNbdClient(daemon.socket_path)
    for _ in range(520):  # A full queue, and 5 s.
        resender.read_bytes(offset_bytes=MIB)
        time.sleep(0.01)
    assert resender.write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK


def test_export_that_no_earlier_client_can_reach_inherits_no_record(daemon):
    abandon_write(daemon.socket_path, OLD_BLOCK)
    read_and_overwrite(daemon)
    daemon.run("detach", "volume")
    export_name = daemon.attach("volume")["nbd_export"]
    assert export_name != "volume"
    assert PipelinedNbdClient(daemon.socket_path, export_name).write_bytes(OLD_BLOCK) == 0


@pytest.mark.parametrize("is_concurrent", [True, False])
def test_concurrent_connections_of_a_relay_may_repeat_a_write_after_a_planned_restart(cluster, is_concurrent):
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", "relay"])
    daemon.attach(cluster.create_volume("volume"))
    first = PipelinedNbdClient(daemon.socket_path)
    if is_concurrent:
        second = PipelinedNbdClient(daemon.socket_path)
    assert first.write_bytes(OLD_BLOCK) == 0
    if not is_concurrent:
        second = PipelinedNbdClient(daemon.socket_path)
    assert second.read_bytes() == OLD_BLOCK
    assert second.write_bytes(NEW_BLOCK) == 0
    for _ in range(2):
        daemon.restart("planned")
    assert second.write_bytes(OLD_BLOCK) == (0 if is_concurrent else errno.EIO)
    assert first.read_bytes() == (OLD_BLOCK if is_concurrent else NEW_BLOCK)

"""A second fault while the node daemon resumes its exports."""

import contextlib
import os
import re
import select
import signal
import socket
import struct
import threading

import nbd
import pytest

from frontend_support import Daemon, connect_nbd, run_program
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from hidden_pause_support import PausableExport
from operations_support import issue_credential, write_client_config
from pipelined_nbd_support import PipelinedNbdClient

BLOCK = b"x" * 4096


@pytest.fixture
def daemon(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    connect_nbd(daemon.get_uri("volume")).pwrite(BLOCK, 0)
    return daemon


def spawn_again(daemon):
    """Does not wait for the control socket."""
    daemon.process = daemon.cluster.spawn(daemon.node, daemon.process.popen.args)


def assert_export_resumes(daemon):
    wait_until(lambda: daemon.get_exports()["volume"]["state"] != "resuming", "the resumption")
    assert daemon.get_exports()["volume"]["state"] == "ok"
    assert connect_nbd(daemon.get_uri("volume")).pread(len(BLOCK), 0) == BLOCK


def test_crash_before_the_new_attachment_is_saved_fails_no_export(cluster, daemon):
    def get_attachments():
        return cluster.show_volume("volume")["attachments"]

    daemon.process.kill()
    old_attachments = get_attachments()
    blocked_path = daemon.state_directory / "exports.state.tmp"
    blocked_path.mkdir()
    spawn_again(daemon)
    wait_until(lambda: get_attachments() != old_attachments, "the new attachment")
    daemon.process.kill()
    blocked_path.rmdir()
    daemon.start()
    assert_export_resumes(daemon)
    assert len(get_attachments()) == 1


def test_start_with_a_full_state_directory_fails_no_export(cluster, exit_stack):
    state_directory = cluster.work_directory / "node-1"
    state_directory.mkdir()
    run_program("mount", "-t", "tmpfs", "-o", "size=1M,mode=700", "tmpfs", state_directory)
    exit_stack.callback(run_program, "umount", "--lazy", state_directory)
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    connect_nbd(daemon.get_uri("volume")).pwrite(BLOCK, 0)
    for index in range(3):
        daemon.process.kill()
        with pytest.raises(OSError):
            (state_directory / f"filler-{index}").write_bytes(bytes(1 << 20))
        daemon.start()
        assert_export_resumes(daemon)
        connect_nbd(daemon.get_uri("volume")).pwrite(BLOCK, (1 + index) * len(BLOCK))


def test_stop_without_a_manager_reports_no_detach(cluster, daemon):
    daemon.process.kill()
    cluster.pause(*cluster.list_process_ids("manager"))
    spawn_again(daemon)
    wait_until(lambda: f"pid={daemon.process.pid}," in run_program("ss", "-Htnp"), "a connection attempt")
    assert daemon.process.terminate() == 1
    log = daemon.process.stderr_path.read_text()
    assert "no manager has confirmed the fence" in log and "detached volume" not in log


class CorruptingProxy(threading.Thread):
    """Flips a bit in the server's segment `segment_index` of one connection, once `fault_request` is set."""

    segment_index = 0

    def __init__(self, server_address):
        super().__init__(daemon=True)
        self.listener, self.server_address = socket.create_server(("127.0.0.1", 0)), server_address
        self.fault_request = threading.Event()
        self.start()

    def run(self):
        while True:
            threading.Thread(target=self.forward_bytes, args=self.listener.accept()[:1], daemon=True).start()

    def forward_bytes(self, client):
        with client, contextlib.suppress(OSError), socket.create_connection(self.server_address) as server:
            intact_count = self.segment_index if self.fault_request.is_set() else -1
            self.fault_request.clear()
            while data := (source := select.select([client, server], [], [])[0][0]).recv(1 << 16):
                if source is server:
                    data = data[:-1] + bytes([data[-1] ^ (intact_count == 0)])
                    intact_count -= 1
                (client if source is server else server).sendall(data)


def start_manager_proxy(cluster, role):
    """Returns the proxy, and the path of a client file that uses it."""
    config_path = write_client_config(cluster, issue_credential(cluster, role, "node-1"))
    address = re.search(r"(127\.1\.0\.1):(\d+)", config_path.read_text())
    proxy = CorruptingProxy((address[1], int(address[2])))
    proxy_address = f"127.0.0.1:{proxy.listener.getsockname()[1]}"
    config_path.write_text(config_path.read_text().replace(address[0], proxy_address))
    return proxy, config_path


def test_corrupt_tls_record_fails_no_command_that_took_effect(start_cluster):
    cluster = start_cluster(managers=1)
    proxy, config_path = start_manager_proxy(cluster, "administrator")
    for proxy.segment_index in range(6):
        proxy.fault_request.set()
        name = f"volume-{proxy.segment_index}"
        result = cluster.run("volume", "create", name, size="1M", cluster=config_path, check=False)
        assert (result.returncode == 0) == (name in cluster.run("volume", "list").stdout), result.stderr


def test_corrupt_tls_record_fails_no_resuming_export(start_cluster):
    cluster = start_cluster(managers=1)
    proxy, config_path = start_manager_proxy(cluster, "client")
    daemon = Daemon(cluster, extra_arguments=["--cluster", config_path])
    daemon.attach(cluster.create_volume("volume"))
    connect_nbd(daemon.get_uri("volume")).pwrite(BLOCK, 0)
    daemon.process.kill()
    proxy.fault_request.set()
    daemon.start()
    assert not proxy.fault_request.is_set()
    assert_export_resumes(daemon)


def connect_through_qemu(cluster, daemon):
    """QEMU holds the requests of the returned handle until it can reconnect."""
    options = (
        f"driver=nbd,server.type=unix,server.path={daemon.socket_path},export=volume,reconnect-delay=600"
    )
    relay_path = cluster.work_directory / "qemu.sock"
    cluster.spawn("qemu", ["qemu-nbd", "--socket", relay_path, "--image-opts", options])
    wait_until(relay_path.exists, "the socket of qemu-nbd")
    return connect_nbd(f"nbd+unix:///?socket={relay_path}")


def test_io_after_a_crash_without_a_manager_ends_within_its_timeout(cluster, daemon):
    handle = connect_through_qemu(cluster, daemon)
    daemon.process.kill()
    cluster.pause(*cluster.list_process_ids("manager"))
    cookie = handle.aio_zero(len(BLOCK), 0)
    daemon.start()  # It takes the 10 s of the timeout.
    assert select.select([handle.aio_get_fd()], [], [], 1)[0]
    with pytest.raises(nbd.Error, match="EIO"):
        wait_for_reply(handle, cookie)


def connect_without_a_manager(cluster, daemon):
    """Returns a connection to the daemon after a crash, which the paused managers cannot answer."""
    daemon.process.kill()
    cluster.pause(*cluster.list_process_ids("manager"))
    return connect_to_pending_export(daemon)


def connect_to_pending_export(daemon):
    daemon.start()
    return connect_nbd(f"nbd+unix:///volume?socket={daemon.socket_path}")


def wait_for_reply(handle, cookie):
    while not handle.aio_command_completed(cookie):
        handle.poll(-1)


def test_write_that_waits_for_a_manager_continues_after_its_return(cluster, daemon):
    cluster.run("volume", "resize", "volume", "--size", "2G")
    wait_until(lambda: daemon.get_exports()["volume"]["size_bytes"] == 2 << 30, "the new size")
    handle = connect_without_a_manager(cluster, daemon)
    assert handle.get_size() == 2 << 30
    cookie = handle.aio_pwrite(BLOCK, 1 << 30)
    cluster.resume(*cluster.list_process_ids("manager"))
    wait_for_reply(handle, cookie)
    assert handle.pread(len(BLOCK), 1 << 30) == BLOCK
    assert_export_resumes(daemon)


def test_write_that_waits_for_a_manager_fails_if_the_attachment_was_fenced(cluster, daemon):
    daemon.process.kill()
    server = cluster.serve("volume", preempt=True)
    cluster.pause(*cluster.list_process_ids("manager"))
    handle = connect_to_pending_export(daemon)
    cookie = handle.aio_zero(len(BLOCK), 0)
    cluster.resume(*cluster.list_process_ids("manager"))
    with pytest.raises(nbd.Error):
        wait_for_reply(handle, cookie)
    wait_until(lambda: daemon.get_exports()["volume"]["state"] == "failed", "the failure of the export")
    assert connect_nbd(server.get_uri()).pread(len(BLOCK), 0) == BLOCK


def test_stop_of_an_export_that_waits_for_a_manager_fails_its_io(cluster, daemon):
    handle = connect_without_a_manager(cluster, daemon)
    cookie = handle.aio_zero(len(BLOCK), 0)
    assert daemon.process.terminate() == 1
    with pytest.raises(nbd.Error):
        wait_for_reply(handle, cookie)
    assert "no manager has confirmed the fence" in daemon.process.stderr_path.read_text()


def restart_without_a_manager(cluster, daemon):
    """A restart needs a manager for its approval, so a stalled client delays the rest until the pause."""
    daemon.attach(cluster.create_volume("stalled"))
    client = PipelinedNbdClient(daemon.socket_path, "stalled")
    client.socket.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 64 << 20) + bytes(1 << 20))
    os.kill(daemon.process.pid, signal.SIGUSR1)
    wait_until(lambda: not (daemon.state_directory / "control.sock").exists(), "the restart")
    cluster.pause(*cluster.list_process_ids("manager"))
    client.socket.close()


def assert_request_ends(cluster, handle, end_other_fault=lambda: None):
    """Precondition: the managers are paused. After the faults, the request must end in any case."""
    cookie = handle.aio_zero(len(BLOCK), 0)
    has_reply = select.select([handle.aio_get_fd()], [], [], 14)[0]
    cluster.resume(*cluster.list_process_ids("manager"))
    end_other_fault()
    with contextlib.suppress(nbd.Error):
        wait_for_reply(handle, cookie)
    with expect_defect():
        assert has_reply


@known_issue("without a manager, IO has no timeout if the export cannot start on its saved record")
@pytest.mark.parametrize(
    "cause", ["unsaved-state", "added-volume", pytest.param("earlier-release", marks=needs_previous_release)]
)
def test_io_after_a_crash_without_a_manager_has_a_timeout_in_every_start(cluster, cause):
    if cause == "earlier-release":
        cluster.binary_path = PREVIOUS_TWINBLOCK
    daemon = Daemon(cluster)
    cluster.binary_path = TWINBLOCK
    daemon.attach(cluster.create_volume("volume"))
    handle = connect_through_qemu(cluster, daemon)
    added_names = [cluster.create_volume("added")] if cause == "added-volume" else []
    daemon.process.kill()
    cluster.pause(*cluster.list_process_ids("manager"))
    blocked_path = daemon.state_directory / "exports.state.tmp"
    if cause == "unsaved-state":
        blocked_path.mkdir()
    daemon.process = cluster.spawn(daemon.node, [TWINBLOCK, *daemon.process.popen.args[1:], *added_names])

    def repair_state_directory():
        if cause == "unsaved-state":
            daemon.process.kill()
            blocked_path.rmdir()
            daemon.start()

    assert_request_ends(cluster, handle, repair_state_directory)


@known_issue("without a manager, a shared export has no timeout after a planned restart")
def test_io_of_a_shared_export_has_a_timeout_after_a_restart_without_a_manager(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"), mode="shared")
    handle = connect_nbd(daemon.get_uri("volume"))
    restart_without_a_manager(cluster, daemon)
    wait_until(lambda: "no manager has resumed" in daemon.process.stderr_path.read_text(), "the next process")
    assert_request_ends(cluster, handle)


@known_issue("an export that waits for a manager can be neither detached nor restarted")
def test_export_that_waits_for_a_manager_allows_a_detach_and_a_restart(cluster, daemon):
    connect_without_a_manager(cluster, daemon).shutdown()
    commands = [("daemon", "restart"), ("detach", "volume")]
    errors = [daemon.run(*command, check=False, timeout_seconds=60).stderr for command in commands]
    with expect_defect():
        assert not any("is resuming" in error for error in errors)


def test_export_resumes_after_a_day_without_a_manager(cluster):
    export = PausableExport(cluster, "exclusive")
    daemon = export.daemon
    connect_nbd(daemon.get_uri("volume")).pwrite(BLOCK, 0)
    daemon.process.kill()
    cluster.kill(*cluster.list_process_ids("manager"))
    spawn_again(daemon)
    wait_until(lambda: "no manager has resumed" in daemon.process.stderr_path.read_text(), "the start")
    export.clock_path.with_suffix(".new").write_text("+25h")
    export.clock_path.with_suffix(".new").rename(export.clock_path)
    wait_until(lambda: daemon.run("daemon", "status", check=False).returncode == 0, "the control socket")
    cluster.start()
    assert_export_resumes(daemon)

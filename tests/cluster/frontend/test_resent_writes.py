"""Writes that an NBD client sends again, or was told had failed (rules F4 and F5)."""

import contextlib
import select
import socket
import struct
import sys
import threading

import nbd
import pytest

from frontend_support import Daemon, connect_nbd
from harness.machine import REPOSITORY_DIRECTORY, wait_until
from nvme_queue_support import connect_queues, serve_nvme
from resend_support import abandon_write_behind_nbdkit, start_write, wait_for_reply

sys.path.append(str(REPOSITORY_DIRECTORY / "tests/independent"))

from queues import NbdQueue  # noqa: E402

OLD_BLOCK, NEW_BLOCK = b"o" * 4096, b"n" * 4096
NBD_REPLY_MAGIC = struct.pack(">I", 0x67446698)


def wait_for_unread_reply(handle):
    assert select.select([handle.aio_get_fd()], [], [], 60)[0]


def overwrite_from_other_node(cluster, **options):
    server = cluster.serve("volume", node="other", **options)
    connect_nbd(server.get_uri()).pwrite(NEW_BLOCK, 0)
    assert server.terminate() == 0


def read_from_other_node(cluster):
    return connect_nbd(cluster.serve("volume", node="reader", mode="read-only").get_uri()).pread(4096, 0)


class ReplyDroppingProxy(threading.Thread):
    """Forwards two NBD connections. It drops the first reply, and ends that connection at `disconnection`."""

    def __init__(self, socket_path, server_path):
        super().__init__(daemon=True)
        self.listener = socket.create_server(str(socket_path), family=socket.AF_UNIX)
        self.server_path = server_path
        self.dropped_reply, self.disconnection = threading.Event(), threading.Event()
        self.start()

    def run(self):
        with self.listener:
            for _ in range(2):
                with self.listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as server:
                    server.connect(str(self.server_path))
                    self.forward_bytes({client: server, server: client})

    def forward_bytes(self, destinations):
        while data := (source := select.select(list(destinations), [], [])[0][0]).recv(1 << 16):
            if data.startswith(NBD_REPLY_MAGIC) and not self.dropped_reply.is_set():
                self.dropped_reply.set()
                self.disconnection.wait()
                return
            destinations[source].sendall(data)


@pytest.fixture
def daemon(cluster):
    cluster.create_volume("volume")
    return Daemon(cluster)


@pytest.mark.parametrize(
    "reader, is_reply_read, is_applied",
    [
        ("same node", False, False),
        ("other node", False, False),
        (None, False, True),
        ("same node", True, True),
    ],
)
def test_repeated_write_fails_only_if_reads_would_go_backwards(
    cluster, daemon, reader, is_reply_read, is_applied
):
    daemon.attach("volume")
    uri = daemon.get_uri("volume")
    first, second = connect_nbd(uri), connect_nbd(uri)
    if is_reply_read:
        first.pwrite(OLD_BLOCK, 0)
    else:
        start_write(first, OLD_BLOCK)
        wait_for_unread_reply(first)
    if reader is not None:
        assert (
            second.pread(4096, 0) if reader == "same node" else read_from_other_node(cluster)
        ) == OLD_BLOCK
    second.pwrite(NEW_BLOCK, 0)
    daemon.process.kill()
    if reader == "other node":
        cluster.run("volume", "fence", "volume", node="reader")
    daemon.start()

    handle = connect_nbd(uri)
    assert handle.pread(4096, 0) == NEW_BLOCK
    if is_applied:
        handle.pwrite(OLD_BLOCK, 0)
    else:
        with pytest.raises(nbd.Error, match="EIO"):
            handle.pwrite(OLD_BLOCK, 0)
    assert handle.pread(4096, 0) == (OLD_BLOCK if is_applied else NEW_BLOCK)


def test_qemu_does_not_resend_over_the_write_of_another_node(cluster, daemon):
    daemon.attach("volume", mode="shared")
    proxy_path = cluster.work_directory / "proxy.sock"
    proxy = ReplyDroppingProxy(proxy_path, daemon.socket_path)
    options = f"driver=nbd,server.type=unix,server.path={proxy_path},export=volume,reconnect-delay=60"
    qemu = cluster.spawn("qemu", ["qemu-io", "--image-opts", options, "-c", "write -P 1 0 4k"])
    assert proxy.dropped_reply.wait(60)
    overwrite_from_other_node(cluster, mode="shared")
    daemon.run("daemon", "restart")
    proxy.disconnection.set()
    qemu.wait()
    assert read_from_other_node(cluster) == NEW_BLOCK
    assert "repeats a write of a lost connection" in daemon.process.stderr_path.read_text()
    assert daemon.get_exports()["volume"]["state"] == "ok"


@pytest.mark.parametrize("export_name", ["volume", ""])
def test_resend_is_recognized_after_a_detach_and_an_attach(cluster, daemon, export_name):
    daemon.attach("volume", mode="shared")
    abandon_write_behind_nbdkit(cluster, daemon, OLD_BLOCK, export_name)
    daemon.run("detach", "volume")
    overwrite_from_other_node(cluster)
    daemon.attach("volume")
    handle = connect_nbd(daemon.get_uri(export_name))
    with pytest.raises(nbd.Error, match="EIO"):
        handle.pwrite(OLD_BLOCK, 0)
    assert handle.pread(4096, 0) == NEW_BLOCK


def test_reader_beside_an_exclusive_export_is_no_writer_for_the_next_export(cluster, daemon):
    daemon.attach("volume")
    target_ids = cluster.list_process_ids("target")
    cluster.pause(*target_ids)
    handle = connect_nbd(daemon.get_uri("volume"))
    start_write(handle, OLD_BLOCK[:512])  # It waits for the rest of its block, and is cancelled.
    handle.flush()
    del handle
    connect_nbd(daemon.get_uri("volume")).shutdown()
    cluster.resume(*target_ids)
    assert read_from_other_node(cluster) == bytes(4096)
    daemon.run("detach", "volume")
    handle = connect_nbd(daemon.get_uri(daemon.attach("volume")["nbd_export"]))
    handle.pwrite(OLD_BLOCK[:512], 0)
    assert handle.pread(512, 0) == OLD_BLOCK[:512]


@pytest.mark.parametrize("ending", ["detach", "SIGTERM", pytest.param("drain limit", marks=pytest.mark.slow)])
def test_write_that_the_end_of_an_export_failed_is_not_executed(cluster, daemon, ending):
    cluster.run("volume", "update", "volume", iops_limit=10)
    other = connect_nbd(cluster.serve("volume", node="other", mode="shared").get_uri())
    daemon.attach("volume", mode="shared")
    handle = connect_nbd(daemon.get_uri("volume"))
    # Each write waits for about 0.1 s, and a planned restart drains for 15 s.
    write_count = 200 if ending == "drain limit" else 80
    cookies = [start_write(handle, OLD_BLOCK[:512], index * 4096) for index in reversed(range(write_count))]
    handle.flush()  # libnbd queues the writes that exceed the socket buffer. The daemon has now read all.
    wait_for_unread_reply(handle)
    if ending != "SIGTERM":
        arguments = ["detach", "volume"] if ending == "detach" else ["daemon", "restart"]
        command = [cluster.binary_path, *arguments, "--state-directory", daemon.state_directory]
        process = cluster.spawn("command", command)
    else:
        process = daemon.process
        process.popen.terminate()
    with pytest.raises(nbd.Error):
        wait_for_reply(handle, cookies[-1])
    other.pwrite(NEW_BLOCK, 0)
    assert process.wait() == 0
    wait_until(lambda: len(cluster.show_volume("volume")["attachments"]) == 1, "the detach")
    assert other.pread(4096, 0) == NEW_BLOCK


@pytest.mark.parametrize("is_resent", [False, True])
def test_write_in_the_socket_of_a_paused_node_does_not_outlast_a_reservation(cluster, daemon, is_resent):
    _admin_queue, queue = connect_queues(serve_nvme(cluster, node="other", mode="shared"))
    register, acquire, release, write_exclusive = 0x0D, 0x11, 0x15, (1 << 8, 0, 0)
    assert queue.execute_command(register, (0, 0, 0), struct.pack("<QQ", 0, 1))[0] == "ok"
    daemon.attach("volume", mode="shared")
    handle = connect_nbd(daemon.get_uri("volume"))

    daemon.process.pause()
    # The daemon finds the manager's messages first. The rest of the data is sent only once it has read both.
    assert queue.execute_command(acquire, write_exclusive, struct.pack("<QQ", 1, 0))[0] == "ok"
    cookie = start_write(handle, OLD_BLOCK * 1024)
    assert queue.write(0, NEW_BLOCK)[0] == "ok"
    assert queue.execute_command(release, write_exclusive, struct.pack("<Q", 1))[0] == "ok"
    if is_resent:
        del handle
    daemon.process.resume()

    def has_write_access():
        with contextlib.suppress(nbd.Error):
            connect_nbd(daemon.get_uri("volume")).pwrite(NEW_BLOCK, 100 << 20)
            return True

    wait_until(has_write_access, "the release of the reservation")
    with pytest.raises(nbd.Error, match="EPERM"):
        if is_resent:
            connect_nbd(daemon.get_uri("volume")).pwrite(OLD_BLOCK * 1024, 0)
        else:
            wait_for_reply(handle, cookie)
    assert queue.read(0, 4096) == ("ok", NEW_BLOCK)


def test_unread_write_of_a_closed_connection_does_not_replace_that_of_an_open_one(cluster, daemon):
    daemon.attach("volume")
    handle = connect_nbd(daemon.get_uri("volume"))
    target_ids = cluster.list_process_ids("target")
    cluster.pause(*target_ids)
    lost_queue = NbdQueue(str(daemon.socket_path), "volume")
    lost_queue.is_abandoned = True
    for index in reversed(range(513)):  # The server stops reading after 512 requests.
        with pytest.raises(ConnectionAbortedError):
            lost_queue.write(index * 4096, OLD_BLOCK)
    handle.flush()
    lost_queue.close()
    cookie = start_write(handle, NEW_BLOCK)
    handle.flush()
    cluster.resume(*target_ids)
    wait_for_reply(handle, cookie)
    assert connect_nbd(daemon.get_uri("volume")).pread(4096, 0) == NEW_BLOCK

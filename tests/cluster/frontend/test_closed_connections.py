"""Connections that their client has closed or half-closed, with requests unread (rule F4)."""

import re
import socket
import struct
import time
from pathlib import Path

import pytest

from frontend_support import Daemon
from harness.machine import wait_until
from nvme_queue_support import NvmeQueue, connect_queues, serve_nvme
from pipelined_nbd_support import BLOCK_SIZE, DISCONNECT, MIB, NEW_BLOCK, OLD_BLOCK, READ, PipelinedNbdClient
from resend_support import start_proxy


@pytest.fixture
def daemon(cluster):
    cluster.create_volume("volume")
    return Daemon(cluster)


@pytest.mark.parametrize("size_bytes", [BLOCK_SIZE, 512])
@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_write_of_a_closed_connection_does_not_replace_a_later_write(cluster, daemon, mode, size_bytes):
    """The later write comes from another connection of an exclusive export, or from another node."""
    daemon.attach("volume", mode=mode)
    server = daemon if mode == "exclusive" else cluster.serve("volume", node="other", mode=mode)
    writer = PipelinedNbdClient(server.socket_path)
    for offset_bytes in range(0, 60 * BLOCK_SIZE, BLOCK_SIZE):
        closing_client = PipelinedNbdClient(daemon.socket_path)
        closing_client.read_bytes()
        daemon.process.pause()
        writer.send_request(READ, 32 * MIB, BLOCK_SIZE)  # Makes the daemon read this socket first.
        closing_client.send_write(OLD_BLOCK[:size_bytes], offset_bytes)
        closing_client.close()
        writer.send_write(NEW_BLOCK, offset_bytes)
        if server is daemon:
            daemon.process.resume()
        assert [writer.receive_reply()[0] for _ in range(2)] == [0, 0]
        daemon.process.resume()
        assert PipelinedNbdClient(daemon.socket_path).read_bytes(offset_bytes=offset_bytes) == NEW_BLOCK


def get_tcp_state(connection):
    return struct.unpack("B", connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1))[0]


class RemoteQueue(NvmeQueue):
    """The daemon cannot look up a socket that is bound to an interface, nor one of another machine."""

    def start_receiver(self):
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"lo")
        super().start_receiver()


def count_writes_replaced_by_closed_queues(cluster, is_remote):
    write_count, fin_wait1, closed = 31, 4, 7
    other = cluster.serve(cluster.create_volume("volume"), node="other", mode="shared")
    writer = PipelinedNbdClient(other.socket_path)
    # In the test's network namespace. The writes then exceed the receive window.
    Path("/proc/sys/net/ipv4/tcp_rmem").write_text("4096 32768 32768")
    server = serve_nvme(cluster, mode="shared")
    replaced_count = 0
    for first_offset_bytes in range(0, 20 * MIB, MIB):
        admin_queue = NvmeQueue(server.port, server.subsystem_nqn, 0, 0xFFFF)
        queue = admin_queue.connect_io_queue(queue_type=RemoteQueue if is_remote else NvmeQueue)
        queue.connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, MIB)
        assert queue.write(32 * MIB + first_offset_bytes, OLD_BLOCK)[0] == "ok"
        server.pause()
        commands = b""
        for index in range(write_count):
            dwords = queue.encode_range(first_offset_bytes + index * 2 * BLOCK_SIZE, 2 * BLOCK_SIZE)
            commands += queue.encode_command(100 + index, 1, dwords, OLD_BLOCK * 2)
        queue.send_bytes(commands)
        queue.close()
        expected = NEW_BLOCK * 2 * write_count
        assert writer.write_bytes(expected, first_offset_bytes) == 0
        assert is_remote or get_tcp_state(queue.connection) == fin_wait1
        server.resume()
        wait_until(lambda queue=queue: get_tcp_state(queue.connection) == closed, "the end of the connection")
        replaced_count += writer.read_bytes(len(expected), first_offset_bytes) != expected
        admin_queue.close()
    return replaced_count


def test_nvme_queue_whose_fin_is_behind_unsent_data_replaces_no_later_write(cluster):
    assert count_writes_replaced_by_closed_queues(cluster, is_remote=False) == 0


def test_closed_queue_of_a_remote_nvme_host_replaces_no_later_write(cluster):
    assert count_writes_replaced_by_closed_queues(cluster, is_remote=True) == 0


def send_write_and_delay_close(server, proxy, queue):
    """Leaves `server` paused with an unread write of two blocks, and `proxy` with the close."""
    server.pause()
    queue.send_bytes(queue.encode_command(100, 1, queue.encode_range(0, 2 * BLOCK_SIZE), OLD_BLOCK * 2))
    unread_bytes = 72 + 2 * BLOCK_SIZE
    row = rf":{server.port:04X} \S+ 01 \w+:{unread_bytes:08X} "
    wait_until(
        lambda: re.search(row, Path("/proc/thread-self/net/tcp").read_text()), "the arrival of the command"
    )
    proxy.pause()
    queue.close()


@pytest.mark.parametrize("waits_for_expiry", [False, True])
def test_nvme_write_before_a_delayed_close_lands_only_until_its_controller_expires(cluster, waits_for_expiry):
    """Not promised: the order of another host's write that does not wait for the expiry."""
    other = cluster.serve(cluster.create_volume("volume"), node="other", mode="shared")
    writer = PipelinedNbdClient(other.socket_path)
    server = serve_nvme(cluster, mode="shared")
    proxy = start_proxy(cluster, "TCP-LISTEN:4421,bind=127.0.0.1", f"TCP:127.0.0.1:{server.port}")
    admin_queue, queue = connect_queues(server, 4421)
    if waits_for_expiry:
        set_features, keep_alive_feature, timeout_ms = 0x09, 0x0F, 1000
        assert admin_queue.execute_command(set_features, (keep_alive_feature, timeout_ms, 0))[0] == "ok"
    send_write_and_delay_close(server, proxy, queue)
    if waits_for_expiry:
        time.sleep(timeout_ms / 1000 + 4)
    assert writer.write_bytes(NEW_BLOCK) == 0
    server.resume()
    if waits_for_expiry:
        wait_until(lambda: admin_queue.error, "the end of the controller")
        assert PipelinedNbdClient(server.socket_path).read_bytes(2 * BLOCK_SIZE) == NEW_BLOCK + bytes(
            BLOCK_SIZE
        )
    else:
        wait_until(lambda: writer.read_bytes(offset_bytes=BLOCK_SIZE) == OLD_BLOCK, "the write")


def test_delayed_nvme_write_does_not_follow_a_write_of_the_same_host(cluster):
    server = serve_nvme(cluster, cluster.create_volume("volume"))
    proxy = start_proxy(cluster, "TCP-LISTEN:4421,bind=127.0.0.1", f"TCP:127.0.0.1:{server.port}")
    _, old_queue = connect_queues(server, 4421)
    proxy.pause()
    old_queue.send_bytes(old_queue.encode_command(100, 1, old_queue.encode_range(0, BLOCK_SIZE), OLD_BLOCK))
    old_queue.close()
    _, queue = connect_queues(server)
    assert queue.write(0, NEW_BLOCK)[0] == "ok"
    proxy.resume()
    proxy.wait()
    assert queue.read(0, BLOCK_SIZE) == ("ok", NEW_BLOCK)


def test_write_before_a_disconnect_and_a_half_close_is_executed(daemon):
    daemon.attach("volume", mode="shared")
    client = PipelinedNbdClient(daemon.socket_path)
    daemon.process.pause()
    client.send_write(NEW_BLOCK)
    client.send_request(DISCONNECT)
    client.socket.shutdown(socket.SHUT_WR)
    daemon.process.resume()
    assert client.receive_reply()[0] == 0
    assert PipelinedNbdClient(daemon.socket_path).read_bytes() == NEW_BLOCK


def test_half_closed_client_that_reads_no_reply_does_not_block_new_connections(daemon):
    daemon.attach("volume")
    client = PipelinedNbdClient(daemon.socket_path)
    for _ in range(4):
        client.send_request(READ, 0, 32 * MIB)
    client.send_request(DISCONNECT)
    client.socket.shutdown(socket.SHUT_WR)
    client.wait_for_unread_replies()
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(NEW_BLOCK) == 0
    assert [client.receive_reply()[0] for _ in range(4)] == [0] * 4

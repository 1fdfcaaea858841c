"""Connections that their client has closed or half-closed, with requests unread (rule F4)."""

import socket

import pytest

from frontend_support import Daemon
from pipelined_nbd_support import BLOCK_SIZE, DISCONNECT, MIB, NEW_BLOCK, OLD_BLOCK, READ, PipelinedNbdClient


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

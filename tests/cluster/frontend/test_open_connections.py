"""Resends whose original is deep in a queue, or on a connection that is still open (rule F5)."""

import errno
import select

import pytest

from frontend_support import Daemon
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from pipelined_nbd_support import BLOCK_SIZE, MIB, NEW_BLOCK, OLD_BLOCK, READ, TRIM, WRITE, PipelinedNbdClient
from resend_support import read_and_overwrite, start_proxy


def start_daemon(cluster, peer_policy):
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", peer_policy])
    daemon.attach(cluster.create_volume("volume"))
    return daemon


def overwrite_old_block(client):
    wait_until(lambda: client.read_bytes() == OLD_BLOCK, "the original")
    assert client.write_bytes(NEW_BLOCK) == 0


def assert_resend_fails(daemon, observer):
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == errno.EIO
    assert observer.read_bytes() == NEW_BLOCK


@pytest.mark.parametrize("peer_policy", ["direct", "relay"])
def test_resend_of_a_write_before_many_unread_replies_fails(cluster, peer_policy):
    daemon = start_daemon(cluster, peer_policy)
    client = PipelinedNbdClient(daemon.socket_path)
    client.send_write(OLD_BLOCK)
    client.wait_for_unread_replies()
    for index in range(1, 700):
        client.send_write(OLD_BLOCK, index * BLOCK_SIZE)
    observer = PipelinedNbdClient(daemon.socket_path)
    wait_until(lambda: observer.read_bytes(700 * BLOCK_SIZE) == 700 * OLD_BLOCK, "all writes")
    client.close()
    overwrite_old_block(observer)
    assert_resend_fails(daemon, observer)


def test_resend_of_a_write_before_many_replies_that_a_relay_has_read_fails(cluster):
    daemon = start_daemon(cluster, "auto")
    proxy_path = cluster.work_directory / "proxy.sock"
    proxy = start_proxy(cluster, f"UNIX-LISTEN:{proxy_path}", f"UNIX-CONNECT:{daemon.socket_path}")
    client = PipelinedNbdClient(proxy_path)
    # The daemon cannot see that the client, and not a buffer of the relay, has taken these replies.
    for index in range(700):
        assert client.write_bytes(OLD_BLOCK, index * BLOCK_SIZE) == 0
    proxy.kill()
    assert_resend_fails(daemon, read_and_overwrite(daemon))


@pytest.mark.parametrize("has_restart", [False, True])
def test_resend_from_a_visibly_deep_queue_of_a_relay_fails_in_any_order(cluster, has_restart):
    daemon = start_daemon(cluster, "relay")
    relay = PipelinedNbdClient(daemon.socket_path)
    relay.send_equal_reads(600)
    assert [relay.receive_reply()[0] for _ in range(600)] == [0] * 600
    if has_restart:
        daemon.restart("planned")
    for index in range(600):
        assert relay.write_bytes(OLD_BLOCK, index * BLOCK_SIZE) == 0
    relay.close()
    observer = read_and_overwrite(daemon)
    reconnected = PipelinedNbdClient(daemon.socket_path)
    assert reconnected.write_bytes(OLD_BLOCK, 600 * BLOCK_SIZE) == 0  # Its original never arrived.
    assert reconnected.write_bytes(OLD_BLOCK) == errno.EIO
    assert observer.read_bytes() == NEW_BLOCK


def test_resend_beside_the_open_connection_of_its_original_fails_until_that_reply_is_read(cluster):
    daemon = start_daemon(cluster, "direct")
    client = PipelinedNbdClient(daemon.socket_path)
    client.send_write(OLD_BLOCK)
    client.wait_for_unread_replies()
    observer = read_and_overwrite(daemon)
    assert_resend_fails(daemon, observer)
    assert client.receive_reply()[0] == 0
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == 0


def send_unparsed_write(daemon):
    """Returns a client whose write waits behind unread replies, which are above its connection's limit."""
    client = PipelinedNbdClient(daemon.socket_path)
    for _ in range(3):
        client.send_request(READ, 32 * MIB, 32 * MIB)
    client.send_write(OLD_BLOCK)
    return client


def receive_replies(client):
    assert [client.receive_reply()[0] for _ in range(4)] == [0] * 4


def test_resend_fails_if_its_original_was_unparsed_at_the_reconnect(cluster):
    daemon = start_daemon(cluster, "relay")
    observer = PipelinedNbdClient(daemon.socket_path)
    half_open = send_unparsed_write(daemon)
    reconnected = PipelinedNbdClient(daemon.socket_path)
    receive_replies(half_open)
    overwrite_old_block(observer)
    assert reconnected.write_bytes(OLD_BLOCK) == errno.EIO
    assert observer.read_bytes() == NEW_BLOCK


@pytest.mark.parametrize("peer_policy", ["direct", "relay"])
def test_unparsed_original_does_not_replace_the_write_after_its_resend(cluster, peer_policy):
    daemon = start_daemon(cluster, peer_policy)
    half_open = send_unparsed_write(daemon)
    reconnected = PipelinedNbdClient(daemon.socket_path)
    assert reconnected.write_bytes(OLD_BLOCK) == 0
    assert reconnected.write_bytes(NEW_BLOCK) == 0
    # Reads until the daemon has closed the connection, or has nothing more to send.
    while select.select([half_open.socket], [], [], 1)[0]:
        try:
            if not half_open.socket.recv(MIB):
                break
        except ConnectionResetError:
            break
    assert reconnected.read_bytes() == NEW_BLOCK


@known_issue("an original that a relay forwards after its resend counts as a new write")
def test_original_that_a_relay_forwards_after_its_resend_replaces_no_later_write(cluster):
    daemon = start_daemon(cluster, "relay")
    half_open, reconnected = PipelinedNbdClient(daemon.socket_path), PipelinedNbdClient(daemon.socket_path)
    for data in (OLD_BLOCK, NEW_BLOCK):
        assert reconnected.write_bytes(data) == 0
    error_number = half_open.write_bytes(OLD_BLOCK)
    result = (error_number, reconnected.read_bytes())
    assert result in ((errno.EIO, NEW_BLOCK), (0, OLD_BLOCK))
    with expect_defect():
        assert result == (errno.EIO, NEW_BLOCK)


def test_incomplete_write_of_a_half_open_connection_delays_no_later_one(cluster):
    daemon = start_daemon(cluster, "relay")
    half_open = PipelinedNbdClient(daemon.socket_path)
    half_open.send_request(WRITE, 0, 2 * BLOCK_SIZE, OLD_BLOCK)
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(NEW_BLOCK) == 0


@known_issue("an idle connection of a relay cannot be told from a half-open one")
def test_idle_client_of_a_relay_fails_no_discard_of_a_later_one(cluster):
    daemon = start_daemon(cluster, "relay")
    idle_client = PipelinedNbdClient(daemon.socket_path)
    assert idle_client.execute_request(TRIM, 0, BLOCK_SIZE) == 0
    client = PipelinedNbdClient(daemon.socket_path)
    assert client.read_bytes() == bytes(BLOCK_SIZE)
    assert client.write_bytes(NEW_BLOCK) == 0
    error_number = client.execute_request(TRIM, 0, BLOCK_SIZE)
    assert error_number in (0, errno.EIO)
    with expect_defect():
        assert error_number == 0

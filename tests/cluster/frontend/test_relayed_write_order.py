"""Writes of a relay that arrive in another order than its client sent them first (rule F5)."""

import errno
import socket

import pytest

from frontend_support import Daemon, connect_nbd, run_program
from harness.known_issue import expect_defect, known_issue
from pipelined_nbd_support import BLOCK_SIZE, FLUSH, MIB, NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient
from recovery_support import get_error_number
from resend_support import read_and_overwrite, start_nbd_server

QUEUE_DEPTH = 700


def parametrize_trigger(name, reason):
    trigger = pytest.param(True, id="trigger", marks=known_issue(reason))
    return pytest.mark.parametrize(name, [pytest.param(False, id="control"), trigger])


@pytest.fixture
def daemon(cluster):
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", "relay"])
    daemon.attach(cluster.create_volume("volume"))
    return daemon


@known_issue("an original that a relay forwards after its resend counts as a new write")
def test_original_that_arrives_after_its_resend_replaces_no_later_write_after_a_restart(daemon):
    half_open, reconnected = PipelinedNbdClient(daemon.socket_path), PipelinedNbdClient(daemon.socket_path)
    for data in (OLD_BLOCK, NEW_BLOCK):
        assert reconnected.write_bytes(data) == 0
    daemon.restart("planned")
    error_number = half_open.write_bytes(OLD_BLOCK)
    data = reconnected.read_bytes()
    with expect_defect():
        assert (error_number, data[:1]) == (errno.EIO, NEW_BLOCK[:1])


@pytest.mark.parametrize("has_restart", [False, True])
def test_original_that_a_relay_forwards_just_before_its_close_replaces_no_later_write(daemon, has_restart):
    relay, reconnected = PipelinedNbdClient(daemon.socket_path), PipelinedNbdClient(daemon.socket_path)
    for data in (OLD_BLOCK, NEW_BLOCK):
        assert reconnected.write_bytes(data) == 0
    if has_restart:
        daemon.restart("planned")
    relay.send_write(OLD_BLOCK)
    assert relay.execute_request(FLUSH) == 0  # The daemon has then read the write.
    relay.socket.shutdown(socket.SHUT_WR)
    assert relay.socket.recv(1) == b""
    assert reconnected.read_bytes() == NEW_BLOCK


@parametrize_trigger("is_reordered", "the resend of a write that never arrived ends the check of older ones")
def test_resend_from_a_deep_queue_replaces_no_later_write(daemon, is_reordered):
    relay = PipelinedNbdClient(daemon.socket_path)
    # The relay reads these replies and loses them. It never forwards the last write of the queue.
    for index in range(QUEUE_DEPTH - 1):
        assert relay.write_bytes(OLD_BLOCK, index * BLOCK_SIZE) == 0
    relay.close()
    observer = read_and_overwrite(daemon)
    reconnected = PipelinedNbdClient(daemon.socket_path)
    if is_reordered:
        assert reconnected.write_bytes(OLD_BLOCK, (QUEUE_DEPTH - 1) * BLOCK_SIZE) == 0
    error_number = reconnected.write_bytes(OLD_BLOCK)
    data = observer.read_bytes()
    with expect_defect():
        assert (error_number, data[:1]) == (errno.EIO, NEW_BLOCK[:1])


@pytest.mark.parametrize("has_later_client", [False, True])
def test_zeroing_succeeds_after_that_of_an_exited_client_of_nbdkit(cluster, daemon, has_later_client):
    uri = f"nbd+unix:///volume?socket={start_nbd_server(cluster, daemon, 'nbdkit').socket_path}"
    handle = connect_nbd(uri)
    if has_later_client:
        run_program("qemu-io", "--format", "raw", "--cmd", "write -z -u 0 1M", uri)
    handle.pwrite(NEW_BLOCK, 0)
    error_number = get_error_number(lambda: handle.zero(MIB, 0))
    assert error_number == 0

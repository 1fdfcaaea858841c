"""A resend through a relay whose connecting process has only the output to its client (rule F5)."""

import errno
import os
import shutil
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient
from resend_support import read_and_overwrite

# The child forwards the requests. The parent connects after it has closed its input.
RELAY = """
import os, socket, sys
server = socket.socket(socket.AF_UNIX)
if os.fork() == 0:
    os.close(1)
    if sys.argv[2] == "True": os.setsid()
    try:
        while data := os.read(0, 65536): server.sendall(data)
    finally:
        server.shutdown(socket.SHUT_RDWR)
else:
    os.close(0)
    server.connect(sys.argv[1])
    while data := server.recv(65536): os.write(1, data)
"""

# Each child inherits the connection, and reads a pipe from the client until that exits without NBD_CMD_DISC.
FORKING_CLIENT = """
import os, sys
from pipelined_nbd_support import OLD_BLOCK, PipelinedNbdClient
def fork_and_connect(connection, path):
    for _ in range(int(sys.argv[2])):
        read_end, write_end = os.pipe()
        if os.fork() == 0:
            os.close(write_end)
            os.read(read_end, 1)
            os._exit(0)
        os.close(read_end)
    connection.connect(path)
client = PipelinedNbdClient(sys.argv[1], connect=fork_and_connect)
os._exit(client.write_bytes(OLD_BLOCK))
"""


def resend_after_lost_reply(cluster, has_output_pipe, calls_setsid=False):
    """Returns the content of the block afterwards."""
    cluster.create_volume("volume")
    server, other_server = (cluster.serve("volume", mode="shared", node=name) for name in ("a", "b"))
    processes = []

    def connect_through_relay(connection, path):
        client_end, relay_end = socket.socketpair()
        with client_end, relay_end:
            output = subprocess.PIPE if has_output_pipe else relay_end
            command = [sys.executable, "-c", RELAY, path, str(calls_setsid)]
            relay = subprocess.Popen(command, stdin=relay_end, stdout=output, stderr=subprocess.DEVNULL)
            processes.append(relay)
            if has_output_pipe:
                processes.append(subprocess.Popen(["cat"], stdin=relay.stdout, stdout=relay_end))
                relay.stdout.close()
            os.dup2(client_end.fileno(), connection.fileno(), inheritable=False)
        connection.settimeout(connection.gettimeout())

    client = PipelinedNbdClient(server.socket_path, connect=connect_through_relay)
    client.send_write(OLD_BLOCK)
    client.wait_for_unread_replies()
    client.close()
    for process in processes:
        process.wait(30)
    other_client = read_and_overwrite(other_server)
    client = PipelinedNbdClient(server.socket_path, connect=connect_through_relay)
    client.write_bytes(OLD_BLOCK)
    client.close()
    for process in processes:
        process.wait(30)
    return other_client.read_bytes()


def test_resend_through_a_relay_with_an_output_socket_replaces_no_write(cluster):
    assert resend_after_lost_reply(cluster, has_output_pipe=False) == NEW_BLOCK


def test_resend_through_a_relay_with_an_output_pipe_replaces_no_write(cluster):
    assert resend_after_lost_reply(cluster, has_output_pipe=True) == NEW_BLOCK


def test_resend_through_a_relay_in_two_sessions_replaces_no_write(cluster):
    data = resend_after_lost_reply(cluster, has_output_pipe=True, calls_setsid=True)
    assert data == NEW_BLOCK


@pytest.mark.parametrize("child_count", [0, 1])
@pytest.mark.parametrize("nbd_peers, error_number", [("auto", errno.EIO), ("direct", 0)])
def test_read_reply_of_an_unknown_program_counts_only_if_it_is_declared_direct(
    cluster, child_count, nbd_peers, error_number
):
    server = cluster.serve(cluster.create_volume("volume"), mode="shared", nbd_peers=nbd_peers)
    command = [sys.executable, "-B", "-c", FORKING_CLIENT, server.socket_path, str(child_count)]
    result = subprocess.run(
        command, cwd=Path(__file__).parents[1], stdin=subprocess.DEVNULL, capture_output=True
    )
    assert result.returncode == 0, result.stderr
    assert read_and_overwrite(server).write_bytes(OLD_BLOCK) == error_number


@pytest.mark.parametrize("program_name", ["socat", "unknown-relay"])
def test_resend_through_socat_without_a_listener_replaces_no_write(cluster, tmp_path, program_name):
    server = cluster.serve(cluster.create_volume("volume"))
    program_path = shutil.copy(shutil.which("socat"), tmp_path / program_name)
    processes = []

    def connect_through_socat(connection, path):
        client_end, socat_end = socket.socketpair()
        with client_end, socat_end:
            command = [program_path, "-", f"UNIX-CONNECT:{path}"]
            processes.append(subprocess.Popen(command, stdin=socat_end, stdout=socat_end))
            os.dup2(client_end.fileno(), connection.fileno(), inheritable=False)
        connection.settimeout(connection.gettimeout())

    client = PipelinedNbdClient(server.socket_path, connect=connect_through_socat)
    client.send_write(OLD_BLOCK)
    client.wait_for_unread_replies()
    client.close()
    processes[0].wait(30)
    other_client = read_and_overwrite(server)
    assert PipelinedNbdClient(server.socket_path).write_bytes(OLD_BLOCK) == errno.EIO
    assert other_client.read_bytes() == NEW_BLOCK

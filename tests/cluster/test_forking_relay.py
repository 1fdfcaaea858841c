"""A resend through a relay whose connecting process has only the output to its client (rule F5)."""

import os
import socket
import subprocess
import sys

from harness.known_issue import expect_defect, known_issue
from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient
from resend_support import read_and_overwrite

# The child forwards the requests. The parent connects after it has closed its input.
RELAY = """
import os, socket, sys
server = socket.socket(socket.AF_UNIX)
if os.fork() == 0:
    os.close(1)
    try:
        while data := os.read(0, 65536): server.sendall(data)
    finally:
        server.shutdown(socket.SHUT_RDWR)
else:
    os.close(0)
    server.connect(sys.argv[1])
    while data := server.recv(65536): os.write(1, data)
"""


def resend_after_lost_reply(cluster, has_output_pipe):
    """Returns the content of the block afterwards."""
    cluster.create_volume("volume")
    server, other_server = (cluster.serve("volume", mode="shared", node=name) for name in ("a", "b"))
    processes = []

    def connect_through_relay(connection, path):
        client_end, relay_end = socket.socketpair()
        with client_end, relay_end:
            output = subprocess.PIPE if has_output_pipe else relay_end
            command = [sys.executable, "-c", RELAY, path]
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


@known_issue("a process whose only other descriptor is an output pipe counts as a direct client")
def test_resend_through_a_relay_with_an_output_pipe_replaces_no_write(cluster):
    data = resend_after_lost_reply(cluster, has_output_pipe=True)
    with expect_defect():
        assert data == NEW_BLOCK

"""What a resend (rule F5) learns from the manager about other attachments, and how long that takes."""

import errno

import pytest

from frontend_support import Daemon
from harness.machine import wait_until
from pipelined_nbd_support import BLOCK_SIZE, NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient, abandon_write


@pytest.fixture
def daemon(cluster):
    cluster.create_volume("volume")
    return Daemon(cluster)


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_deep_queue_of_resends_succeeds_with_slow_metadata_commits(start_cluster, mode):
    cluster = start_cluster(managers=2)
    cluster.create_volume("volume")
    daemon = Daemon(cluster)
    write_count = 200

    def send_writes():
        client = PipelinedNbdClient(daemon.socket_path)
        for index in range(write_count):
            client.send_write(OLD_BLOCK, index * BLOCK_SIZE)
        return client

    daemon.attach("volume", mode=mode)
    client = send_writes()
    client.wait_for_unread_replies(write_count)
    client.close()
    command = "strace -f -e trace=fdatasync -e inject=fdatasync:delay_exit=60000 -p".split()
    tracers = [
        cluster.spawn("strace", [*command, cluster.get_pid(name)])
        for name in cluster.list_process_ids("etcd")
    ]
    wait_until(lambda: all("attached" in tracer.stderr_path.read_text() for tracer in tracers), "strace")

    client = send_writes()
    assert [client.receive_reply()[0] for _ in range(write_count)] == [0] * write_count


def test_resend_does_not_replace_a_write_beside_a_read_only_export(cluster, daemon):
    daemon.attach("volume")
    abandon_write(daemon.socket_path, OLD_BLOCK)
    daemon.run("detach", "volume")
    daemon.attach("volume", mode="read-only")
    server = cluster.serve("volume", node="other")
    writer = PipelinedNbdClient(server.socket_path)
    assert writer.read_bytes() == OLD_BLOCK
    assert writer.write_bytes(NEW_BLOCK) == 0
    assert server.terminate() == 0
    daemon.run("detach", "volume")
    export_name = daemon.attach("volume")["nbd_export"]

    client = PipelinedNbdClient(daemon.socket_path, export_name)
    if export_name == "volume":  # Otherwise the client of the first write cannot reach the export.
        assert client.write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK

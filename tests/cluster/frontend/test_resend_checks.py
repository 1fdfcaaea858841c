"""What a resend (rule F5) learns from the manager about other attachments, and how long that takes."""

import errno
import select
import time

import pytest

from frontend_support import STRIPE_UNIT_BYTES, Daemon, find_first_group, run_program
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from pipelined_nbd_support import (
    BLOCK_SIZE,
    FLUSH,
    MIB,
    NEW_BLOCK,
    OLD_BLOCK,
    TRIM,
    PipelinedNbdClient,
    abandon_write,
)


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


def test_resend_does_not_replace_the_write_of_a_node_that_attaches_after_its_check(cluster, daemon):
    data = OLD_BLOCK * 256
    daemon.attach("volume", mode="shared")
    abandon_write(daemon.socket_path, data)
    abandon_write(daemon.socket_path, OLD_BLOCK, MIB)
    cluster.run("volume", "update", "volume", bandwidth_limit="64K")
    client = PipelinedNbdClient(daemon.socket_path)
    # Its query of the manager also makes the limit known to the node.
    assert client.write_bytes(OLD_BLOCK, MIB) == 0
    client.send_write(data)
    assert client.execute_request(FLUSH) == 0

    writer = PipelinedNbdClient(cluster.serve("volume", node="other", mode="shared").socket_path)
    offset_bytes = len(data) - BLOCK_SIZE
    assert writer.read_bytes(offset_bytes=offset_bytes) == OLD_BLOCK
    assert writer.write_bytes(NEW_BLOCK, offset_bytes) == 0
    cluster.run("volume", "update", "volume", bandwidth_limit="0")
    error_number, _ = client.receive_reply()
    assert writer.read_bytes(offset_bytes=offset_bytes) == NEW_BLOCK
    assert error_number == errno.EIO


@pytest.mark.parametrize("is_discard", [False, True])
def test_only_node_of_a_shared_volume_can_repeat_an_overwritten_write(daemon, is_discard):
    expected = bytes(4 * BLOCK_SIZE) if is_discard else OLD_BLOCK * 4

    def send_request():
        client = PipelinedNbdClient(daemon.socket_path)
        if is_discard:
            client.send_request(TRIM, 0, len(expected))
        else:
            client.send_write(expected)
        client.wait_for_unread_replies()
        return client

    daemon.attach("volume", mode="shared")
    send_request().close()
    client = PipelinedNbdClient(daemon.socket_path)
    assert client.write_bytes(NEW_BLOCK + NEW_BLOCK[:512], BLOCK_SIZE) == 0
    assert send_request().receive_reply()[0] == 0
    assert client.read_bytes(len(expected)) == expected


def test_resend_does_not_replace_the_write_of_a_node_whose_fence_is_incomplete(cluster):
    cluster.create_volume("volume")
    server = cluster.serve("volume", node="first", mode="shared")
    other = cluster.serve("volume", node="other", mode="shared", source_host="127.4.0.2")
    writer = PipelinedNbdClient(other.socket_path)
    cluster.network.cut([cluster.get_host("manager-1")], ["127.3.0.0/24", "127.4.0.2"], one_way=True)
    fence = cluster.spawn("fence", [cluster.binary_path, "volume", "fence", "volume", "--node", "other"])
    wait_until(lambda: len(cluster.show_volume("volume")["attachments"]) == 1, "the start of the fence")
    # It sends the first node a state without the other attachment.
    cluster.spawn("update", [cluster.binary_path, "volume", "update", "volume", "--iops-limit", "1000000"])
    wait_until(lambda: cluster.show_volume("volume")["iops_limit"], "the update")
    abandon_write(server.socket_path, OLD_BLOCK)
    assert writer.read_bytes() == OLD_BLOCK
    assert writer.write_bytes(NEW_BLOCK) == 0
    cluster.network.heal()
    assert fence.wait() == 0

    client = PipelinedNbdClient(server.socket_path)
    assert client.write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_reply_that_is_unread_at_a_planned_restart_is_not_confirmed_by_later_ones(cluster, mode):
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", "direct"])
    daemon.attach(cluster.create_volume("volume"), mode=mode)
    client = PipelinedNbdClient(daemon.socket_path)
    client.send_write(OLD_BLOCK)
    client.wait_for_unread_replies()
    daemon.restart("planned")
    flush_count = 600  # Over the assumed queue depth of 512.
    client.socket.sendall(b"".join(client.encode_header(FLUSH, 0, 0) for _ in range(flush_count)))
    client.wait_for_unread_replies(1 + flush_count)
    other = PipelinedNbdClient(daemon.socket_path)
    assert other.read_bytes() == OLD_BLOCK
    assert other.write_bytes(NEW_BLOCK) == 0
    client.close()
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == errno.EIO
    assert other.read_bytes() == NEW_BLOCK


@known_issue("resends to an unavailable group take all comparison permits of a shared export")
def test_resends_to_an_unavailable_group_delay_no_resend_to_another(start_cluster):
    cluster = start_cluster(targets=5, groups_per_volume=2)
    daemon = Daemon(cluster, extra_arguments=["--io-timeout", "never"])
    daemon.attach(cluster.create_volume("volume"), mode="shared")
    target_ids, available_offset_bytes = find_first_group(cluster)
    unit = OLD_BLOCK * (STRIPE_UNIT_BYTES // BLOCK_SIZE)
    group_ids = cluster.show_volume("volume")["extents"][0]["group_ids"]
    column_index = group_ids.index(min(group_ids))
    offsets = [(row * len(group_ids) + column_index) * STRIPE_UNIT_BYTES for row in range(40)]
    for offset_bytes in offsets:
        abandon_write(daemon.socket_path, unit, offset_bytes)
    abandon_write(daemon.socket_path, OLD_BLOCK, available_offset_bytes)
    cluster.pause(*target_ids)
    client = PipelinedNbdClient(daemon.socket_path)
    for offset_bytes in offsets:
        client.send_write(unit, offset_bytes)
    assert client.write_bytes(NEW_BLOCK, available_offset_bytes + BLOCK_SIZE) == 0
    time.sleep(3)  # The resends first ask the manager.
    client.send_write(OLD_BLOCK, available_offset_bytes)
    with expect_defect():
        assert select.select([client.socket], [], [], 10)[0]
    assert client.receive_reply()[0] == 0


def has_unsent_block(source_host):
    """Whether the send queue of a TCP socket of `source_host` has at least BLOCK_SIZE bytes."""
    lines = run_program("ss", "--tcp", "--numeric", "--no-header", "src", source_host).splitlines()
    return any(int(line.split()[2]) >= BLOCK_SIZE for line in lines)


def test_resend_keeps_the_sector_that_a_late_reader_has_seen(cluster):
    source_host = "127.4.0.2"
    server = cluster.serve(cluster.create_volume("volume"), source_host=source_host)
    client = PipelinedNbdClient(server.socket_path)
    abandon_write(server.socket_path, OLD_BLOCK)
    assert client.write_bytes(NEW_BLOCK[:512], 512) == 0
    cluster.network.cut([source_host], ["127.3.0.0/24"])
    client.send_write(OLD_BLOCK)
    wait_until(lambda: has_unsent_block(source_host), "the transmission of the resend")
    reader = PipelinedNbdClient(cluster.serve("volume", node="other", mode="read-only").socket_path)
    mixed_block = OLD_BLOCK[:512] + NEW_BLOCK[:512] + OLD_BLOCK[1024:]
    assert reader.read_bytes() == mixed_block
    cluster.network.heal()
    assert client.receive_reply()[0] == errno.EIO
    assert reader.read_bytes() == mixed_block
    assert client.write_bytes(NEW_BLOCK) == 0

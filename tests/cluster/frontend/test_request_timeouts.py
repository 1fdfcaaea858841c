"""Each request of a front end gets its reply within the IO timeout (G5), wherever it waits."""

import errno
import select
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from pipelined_nbd_support import (
    BLOCK_SIZE,
    FLUSH,
    MIB,
    OLD_BLOCK,
    READ,
    TRIM,
    WRITE,
    PipelinedNbdClient,
    abandon_write,
)

# Between one IO timeout and two, with room for a busy machine.
MAX_STALL_SECONDS = 16


@pytest.fixture
def server(cluster):
    return cluster.serve(cluster.create_volume("volume"))


def pause_targets(cluster):
    cluster.pause(*cluster.list_process_ids("target"))
    return time.monotonic()


def has_reply(client, timeout_seconds):
    return bool(select.select([client.socket], [], [], timeout_seconds)[0])


@pytest.mark.parametrize("command", [READ, WRITE])
def test_requests_behind_the_limit_of_a_connection_share_one_timeout(cluster, server, command):
    request_count, size_bytes = 72, 2 * MIB

    def send_requests():
        for index in range(request_count):
            client.send_request(
                command, index * size_bytes, size_bytes, bytes(size_bytes * (command == WRITE))
            )

    client = PipelinedNbdClient(server.socket_path)
    start_time = pause_targets(cluster)
    with ThreadPoolExecutor() as executor:
        sender = executor.submit(send_requests)
        error_numbers = [client.receive_reply()[0] for _ in range(request_count)]
        sender.result()
    assert time.monotonic() - start_time < MAX_STALL_SECONDS
    assert error_numbers == [errno.EIO] * request_count
    cluster.resume(*cluster.list_process_ids("target"))
    cluster.wait_until_healthy()
    assert client.write_bytes(OLD_BLOCK) == 0


def test_new_requests_do_not_share_the_timeout_of_a_backlog(cluster, server):
    client = PipelinedNbdClient(server.socket_path)
    pause_targets(cluster)
    for _ in range(4):
        client.send_request(READ, 0, 32 * MIB)
    client.send_write(OLD_BLOCK * 16)
    assert [client.receive_reply()[0] for _ in range(5)] == [errno.EIO] * 5
    cluster.resume(*cluster.list_process_ids("target"))
    error_count = 0
    while client.write_bytes(OLD_BLOCK * 16) != 0:
        error_count += 1
        time.sleep(0.02)
    assert error_count < 100


def test_steady_writer_gets_no_error_after_the_outage(cluster, server):
    client, data = PipelinedNbdClient(server.socket_path), bytes(32 * MIB)

    def send_write_and_next_header():
        client.socket.sendall(data + struct.pack(">IHH8xQI", 0x25609513, 0, WRITE, 0, len(data)))

    pause_targets(cluster)
    client.send_request(WRITE, 0, len(data))
    for _ in range(3):
        send_write_and_next_header()
    assert [client.receive_reply()[0] for _ in range(3)] == [errno.EIO] * 3
    cluster.resume(*cluster.list_process_ids("target"))
    cluster.wait_until_healthy()
    error_numbers = []
    while 0 not in error_numbers:
        assert len(error_numbers) < 6  # The timeout grows with each.
        assert PipelinedNbdClient(server.socket_path).write_bytes(OLD_BLOCK, len(data)) == 0
        pause_targets(cluster)
        send_write_and_next_header()
        time.sleep(0.5)  # As slow drives would take.
        cluster.resume(*cluster.list_process_ids("target"))
        error_numbers.append(client.receive_reply()[0])


def test_limit_that_is_not_reached_leaves_the_timeout_behind_a_resend(cluster):
    cluster.run("volume", "update", cluster.create_volume("volume"), iops_limit=1000000)
    server = cluster.serve("volume")
    abandon_write(server.socket_path, OLD_BLOCK)
    writer, reader = (PipelinedNbdClient(server.socket_path) for _ in range(2))
    pause_targets(cluster)
    writer.send_write(OLD_BLOCK)
    assert not has_reply(writer, 1)
    reader.send_request(READ, 0, BLOCK_SIZE)
    assert has_reply(reader, MAX_STALL_SECONDS)
    assert reader.receive_reply()[0] == errno.EIO


def test_client_with_a_short_timeout_gets_the_error_of_an_unavailable_volume(cluster, server):
    start_time = pause_targets(cluster)
    while True:
        client = PipelinedNbdClient(server.socket_path)
        client.send_write(OLD_BLOCK)
        if has_reply(client, 2):
            break
        client.close()
        assert time.monotonic() - start_time < MAX_STALL_SECONDS
    assert client.receive_reply()[0] == errno.EIO


def test_pause_of_the_daemon_does_not_count_towards_the_timeout_that_resends_share(cluster, server):
    client = PipelinedNbdClient(server.socket_path)
    pause_targets(cluster)
    client.send_write(OLD_BLOCK)
    assert client.execute_request(FLUSH) == 0  # The write has then started.
    server.pause()
    assert not has_reply(client, 10)
    client.close()
    server.resume()
    client = PipelinedNbdClient(server.socket_path)
    client.send_write(OLD_BLOCK)
    assert not has_reply(client, 6)


def resend_large_discards(start_cluster, node_count):
    """Returns the client, which awaits the replies."""
    request_count, size_bytes = 32, 2 << 30
    cluster = start_cluster(overcommit=16)
    cluster.create_volume("volume", request_count * size_bytes)
    servers = [cluster.serve("volume", node=f"node-{index}", mode="shared") for index in range(node_count)]
    for is_resend in (False, True):
        client = PipelinedNbdClient(servers[0].socket_path)
        for index in range(request_count):
            client.send_request(TRIM, index * size_bytes, size_bytes)
        if is_resend:
            return client
        client.wait_for_unread_replies(request_count)
        client.close()


def test_large_resent_discard_of_the_only_node_ends_within_the_timeout(start_cluster):
    client = resend_large_discards(start_cluster, 1)
    assert has_reply(client, MAX_STALL_SECONDS)
    assert client.receive_reply()[0] == 0


def test_large_resent_discard_beside_another_node_ends_within_the_timeout(start_cluster):
    client = resend_large_discards(start_cluster, 2)
    assert has_reply(client, MAX_STALL_SECONDS)

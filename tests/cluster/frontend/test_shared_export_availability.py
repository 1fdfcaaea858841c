"""Plain use of a shared export neither fails it nor is taken for an unsafe resend."""

import contextlib
import errno
import struct
import subprocess
import time
from queue import SimpleQueue

import pytest

from nvme_queue_support import connect_queues, serve_nvme
from pipelined_nbd_support import (
    BLOCK_SIZE,
    MIB,
    NEW_BLOCK,
    OLD_BLOCK,
    TRIM,
    WRITE_ZEROES,
    PipelinedNbdClient,
    abandon_write,
)

FLAG_NO_HOLE = 2


def test_throttled_writes_are_applied_after_a_controller_reset(cluster):
    cluster.create_volume("volume")
    reader = PipelinedNbdClient(cluster.serve("volume", node="other", mode="shared").socket_path)
    cluster.run("volume", "update", "volume", bandwidth_limit="16K")
    server = serve_nvme(cluster, mode="shared")
    admin_queue, queue = connect_queues(server)
    queue.inboxes[100] = SimpleQueue()
    # The read takes a minute of the limit. The flush shows that the daemon has started both.
    queue.send_bytes(queue.encode_command(100, 2, queue.encode_range(MIB, MIB), read_size=MIB))
    queue.send_bytes(queue.encode_command(101, 1, queue.encode_range(0, BLOCK_SIZE), NEW_BLOCK))
    assert queue.execute_command(0, (0, 0, 0))[0] == "ok"
    queue.close()
    admin_queue.close()

    _, queue = connect_queues(server)
    cluster.run("volume", "update", "volume", bandwidth_limit="0")
    assert reader.read_bytes() == bytes(BLOCK_SIZE)
    assert queue.write(0, NEW_BLOCK)[0] == "ok"
    assert reader.read_bytes() == NEW_BLOCK


def test_clients_that_exit_without_a_disconnect_do_not_fail_the_export(cluster):
    """Each leaves 512 unconfirmed writes, as a fio job does. The export keeps 65,536."""
    server = cluster.serve(cluster.create_volume("volume"), mode="shared")
    abandon_write(server.socket_path, OLD_BLOCK, 4 * MIB)
    for client_index in range(130):
        client = PipelinedNbdClient(server.socket_path)
        for block_index in range(512):
            client.send_write(bytes([client_index]) * BLOCK_SIZE, block_index * BLOCK_SIZE)
        assert [client.receive_reply()[0] for _ in range(512)] == [0] * 512
        client.close()

    client = PipelinedNbdClient(server.socket_path)
    assert client.read_bytes(offset_bytes=4 * MIB) == OLD_BLOCK
    assert client.write_bytes(NEW_BLOCK, 4 * MIB) == 0
    assert client.write_bytes(OLD_BLOCK, 4 * MIB) == errno.EIO


@pytest.mark.parametrize("is_repeated", [False, True])
def test_no_hole_allocates_a_range_with_an_unconfirmed_discard(cluster, is_repeated):
    cluster.create_volume("volume")
    server, _ = (cluster.serve("volume", node=node, mode="shared") for node in ("first", "second"))
    client = PipelinedNbdClient(server.socket_path)
    if is_repeated:
        assert client.execute_request(WRITE_ZEROES, 0, MIB, flags=FLAG_NO_HOLE) == 0
    assert client.execute_request(TRIM, 0, BLOCK_SIZE) == 0
    client.close()
    client = PipelinedNbdClient(server.socket_path)
    if not is_repeated:
        assert client.write_bytes(NEW_BLOCK, BLOCK_SIZE) == 0
    assert client.execute_request(WRITE_ZEROES, 0, MIB, flags=FLAG_NO_HOLE) == 0
    assert cluster.run_json("volume", "verify", "volume")["compared_block_count"] == MIB // BLOCK_SIZE


def test_keep_alive_that_arrives_during_a_pause_counts(cluster):
    set_features, keep_alive_feature, keep_alive = 0x09, 0x0F, 0x18
    cluster.create_volume("volume")
    server = serve_nvme(cluster, mode="shared")
    admin_queue, queue = connect_queues(server)
    assert admin_queue.execute_command(set_features, (keep_alive_feature, 2000, 0))[0] == "ok"
    server.pause()
    with admin_queue.open_request() as command_id:
        admin_queue.send_bytes(admin_queue.encode_command(command_id, keep_alive, (0, 0, 0)))
        time.sleep(3.2)  # The timeout and its granularity.
        server.resume()
        assert admin_queue.wait_for_completion(command_id)[0] == "ok"
    assert queue.write(0, NEW_BLOCK)[0] == "ok"


def test_repeated_write_is_one_operation_of_the_iops_limit(cluster):
    cluster.run("volume", "update", cluster.create_volume("volume"), iops_limit=10)
    server = cluster.serve("volume", mode="shared")
    abandon_write(server.socket_path, OLD_BLOCK * 256)
    start_time = time.monotonic()
    assert PipelinedNbdClient(server.socket_path).write_bytes(OLD_BLOCK * 256) == 0
    assert time.monotonic() - start_time < 10  # 256 operations take 25 s.


@contextlib.contextmanager
def hold_reservation(cluster):
    register, acquire, release, write_exclusive = 0x0D, 0x11, 0x15, (1 << 8, 0, 0)
    _, queue = connect_queues(serve_nvme(cluster, mode="shared"))
    assert queue.execute_command(register, (0, 0, 0), struct.pack("<QQ", 0, 1))[0] == "ok"
    assert queue.execute_command(acquire, write_exclusive, struct.pack("<QQ", 1, 0))[0] == "ok"
    yield
    assert queue.execute_command(release, write_exclusive, struct.pack("<Q", 1))[0] == "ok"


def test_conflict_that_a_client_has_read_does_not_outlast_the_reservation(cluster):
    server = cluster.serve(cluster.create_volume("volume"), node="other", mode="shared")
    command = ["fio", "--name=job", "--ioengine=nbd", f"--uri={server.get_uri()}", "--rw=trim", "--size=16k"]
    with hold_reservation(cluster):
        assert "not permitted" in subprocess.run(command, capture_output=True, text=True).stderr
    subprocess.run(command, check=True)


def test_unread_conflict_does_not_outlast_the_reservation(cluster):
    server = cluster.serve(cluster.create_volume("volume"), node="other", mode="shared")
    with hold_reservation(cluster):
        abandon_write(server.socket_path, OLD_BLOCK)
    abandon_write(server.socket_path, OLD_BLOCK)
    assert PipelinedNbdClient(server.socket_path).write_bytes(OLD_BLOCK) == 0

"""The requests of a node's clients take bounded memory, and those of one export stall no other."""

import contextlib
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue

from frontend_support import HOST_NQN, Daemon
from harness.machine import get_memory_mib
from nvme_queue_support import NvmeQueue, connect_queues, serve_nvme
from pipelined_nbd_support import BLOCK_SIZE, MIB, READ, WRITE, PipelinedNbdClient


def test_partial_nbd_writes_hold_bounded_memory(cluster, exit_stack):
    server = cluster.serve(cluster.create_volume("volume"))
    initial_mib = get_memory_mib(server.pid)
    for client in [PipelinedNbdClient(server.socket_path) for _ in range(40)]:
        exit_stack.enter_context(client.socket).settimeout(5)
        with contextlib.suppress(OSError):  # A server may pause or close the connection.
            client.send_request(WRITE, 0, 32 * MIB, bytes(30 * MIB))
    assert get_memory_mib(server.pid, "VmHWM") - initial_mib < 900


def test_write_that_waits_for_memory_succeeds_after_another(cluster):
    server = cluster.serve(cluster.create_volume("volume"))
    clients = [PipelinedNbdClient(server.socket_path) for _ in range(17)]
    for client in clients[:-1]:
        client.send_request(WRITE, 0, 32 * MIB, bytes(MIB))
    with ThreadPoolExecutor() as executor:
        last_write = executor.submit(clients[-1].write_bytes, bytes(32 * MIB))
        clients[0].socket.sendall(bytes(31 * MIB))
        assert clients[0].receive_reply()[0] == last_write.result() == 0


def test_reads_that_wait_for_a_limit_stall_no_other_export(cluster):
    cluster.run("volume", "update", cluster.create_volume("limited"), bandwidth_limit="16K")
    daemon = Daemon(cluster)
    for name in ("limited", cluster.create_volume("volume")):
        daemon.attach(name)
    clients = [PipelinedNbdClient(daemon.socket_path, "limited") for _ in range(40)]
    for client in clients:
        client.send_request(READ, 0, 32 * MIB)
    assert PipelinedNbdClient(daemon.socket_path).read_bytes() == bytes(BLOCK_SIZE)


def test_reads_that_wait_for_limits_stall_no_nvme_admin_queue(cluster, monkeypatch):
    read, keep_alive = 2, 0x18
    monkeypatch.setattr("queues.HOST_NQN", HOST_NQN)
    daemon = Daemon(cluster)
    queues = []
    # Each holds 32 MiB or more of the server's 1 GiB.
    for index in range(36):
        name = cluster.create_volume(f"volume-{index}", "1M")
        cluster.run("volume", "update", name, bandwidth_limit="16K")
        export = daemon.attach(name)
        address = int(export["nvme_address"].rpartition(":")[2]), export["subsystem_nqn"]
        start_time = time.monotonic()
        admin_queue = NvmeQueue(*address, 0, 0xFFFF)
        queue = admin_queue.connect_io_queue()
        queues += [admin_queue, queue]
        for command_id in range(100, 132):
            queue.inboxes[command_id] = SimpleQueue()
            queue.send_bytes(
                queue.encode_command(command_id, read, queue.encode_range(0, MIB), read_size=MIB)
            )
        assert queues[0].execute_command(keep_alive, (0, 0, 0), namespace_id=0)[0] == "ok"
        assert time.monotonic() - start_time < 15  # A read takes 64 s.


def test_full_queues_of_deallocations_take_bounded_memory(cluster):
    dataset_management, range_count, command_ids = 9, 256, range(100, 130)
    cluster.create_volume("volume")
    server = serve_nvme(cluster)
    admin_queue, first_queue = connect_queues(server)
    queues = [first_queue] + [admin_queue.connect_io_queue(index) for index in range(2, 9)]
    ranges = b"".join(struct.pack("<IIQ", 0, 8, 16 * index) for index in range(range_count))
    initial_mib = get_memory_mib(server.pid)
    server.pause()
    for queue in queues:
        for command_id in command_ids:
            queue.inboxes[command_id] = SimpleQueue()
            queue.send_bytes(
                queue.encode_command(command_id, dataset_management, (range_count - 1, 4, 0), ranges)
            )
    server.resume()
    assert {queue.wait_for_completion(command_id)[0] for queue in queues for command_id in command_ids} == {
        "ok"
    }
    assert get_memory_mib(server.pid, "VmHWM") - initial_mib < 100

"""The timeout (G5) of requests that wait while a planned restart drains stalled IO."""

import errno
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from frontend_support import HOST_NQN, Daemon, create_volumes_on_disjoint_targets
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from nvme_queue_support import connect_queues, get_nvme_endpoint
from pipelined_nbd_support import BLOCK_SIZE, FLUSH, MIB, NEW_BLOCK, READ, PipelinedNbdClient

# Below the 15 s of a request whose group fails only after the restart, with room for a busy machine.
MAX_STALL_SECONDS = 13


def start_drain(executor, daemon, stalled_client):
    stalled_client.send_request(READ, 0, BLOCK_SIZE)
    assert stalled_client.execute_request(FLUSH) == 0  # The read has then started.
    restart = executor.submit(daemon.run, "daemon", "restart", check=False)
    wait_until(lambda: not (daemon.state_directory / "control.sock").exists(), "the start of the drain")
    return restart


def measure_call(function, *arguments):
    start_time = time.monotonic()
    return function(*arguments), time.monotonic() - start_time


def overfill_socket(client):
    for _ in range(2):
        client.send_write(bytes(MIB))
    return [client.receive_reply()[0] for _ in range(2)]


def test_request_during_a_planned_restart_ends_within_its_timeout(start_cluster, monkeypatch):
    monkeypatch.setattr("queues.HOST_NQN", HOST_NQN)
    cluster = start_cluster(targets=5, groups_per_volume=1)
    available_name, unavailable_name, target_ids = create_volumes_on_disjoint_targets(cluster)
    daemon = Daemon(cluster)
    daemon.attach(available_name)
    export = daemon.attach(unavailable_name)
    port = int(export["nvme_address"].rpartition(":")[2])
    admin_queue, queue = connect_queues(SimpleNamespace(port=port, subsystem_nqn=export["subsystem_nqn"]))
    stalled_client, held_client, available_client = (
        PipelinedNbdClient(daemon.socket_path, name)
        for name in (unavailable_name, unavailable_name, available_name)
    )
    blocked_client = PipelinedNbdClient(daemon.socket_path, unavailable_name)
    cluster.pause(*target_ids)
    with ThreadPoolExecutor() as executor:
        restart = start_drain(executor, daemon, stalled_client)
        nbd_write = executor.submit(measure_call, held_client.write_bytes, NEW_BLOCK)
        large_writes = executor.submit(measure_call, overfill_socket, blocked_client)
        nvme_read = executor.submit(measure_call, queue.read, 0, BLOCK_SIZE)
        assert available_client.write_bytes(NEW_BLOCK) == 0
        error_number, nbd_seconds = nbd_write.result()
        (nvme_status, _), nvme_seconds = nvme_read.result()
        large_error_numbers, large_seconds = large_writes.result()
        cluster.resume(*target_ids)
        restart.result()
    admin_queue.close()
    assert error_number == errno.EIO and nvme_status != "ok"
    assert 9 < nbd_seconds < MAX_STALL_SECONDS
    assert 9 < nvme_seconds < MAX_STALL_SECONDS
    assert large_error_numbers == [errno.EIO] * 2 and large_seconds < MAX_STALL_SECONDS


@known_issue("a held request keeps 5 s of its timeout unless its group was unavailable for longer")
def test_request_whose_group_fails_late_in_a_planned_restart_ends_within_its_timeout(start_cluster):
    cluster = start_cluster(targets=5, groups_per_volume=1)
    held_name, stalled_name, stalled_target_ids = create_volumes_on_disjoint_targets(cluster)
    daemon = Daemon(cluster)
    for name in (held_name, stalled_name):
        daemon.attach(name)
    held_client, stalled_client = (
        PipelinedNbdClient(daemon.socket_path, name) for name in (held_name, stalled_name)
    )
    other_target_ids = set(cluster.list_process_ids("target")) - stalled_target_ids
    cluster.pause(*stalled_target_ids)
    with ThreadPoolExecutor() as executor:
        restart = start_drain(executor, daemon, stalled_client)
        write = executor.submit(measure_call, held_client.write_bytes, NEW_BLOCK)
        time.sleep(6)  # The drain takes 10 s.
        cluster.pause(*other_target_ids)
        error_number, seconds = write.result()
        cluster.resume(*stalled_target_ids, *other_target_ids)
        restart.result()
    assert error_number == errno.EIO
    with expect_defect():
        assert seconds < MAX_STALL_SECONDS


def test_request_beside_a_stalled_nvme_host_ends_within_its_timeout(cluster, monkeypatch):
    monkeypatch.setattr("queues.HOST_NQN", HOST_NQN)
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("held"))
    port, subsystem_nqn = get_nvme_endpoint(daemon.attach(cluster.create_volume("stalled")))
    admin_queue, queue = connect_queues(SimpleNamespace(port=port, subsystem_nqn=subsystem_nqn))
    held_client = PipelinedNbdClient(daemon.socket_path, "held")
    with queue.open_request() as command_id, ThreadPoolExecutor() as executor:
        # The host never answers the R2T of this write.
        queue.send_bytes(queue.encode_command(command_id, 1, queue.encode_range(0, 65536), bytes(65536)))
        queue.wait_for_message(command_id)
        restart = executor.submit(daemon.run, "daemon", "restart", check=False)
        wait_until(lambda: not (daemon.state_directory / "control.sock").exists(), "the start of the drain")
        error_number, seconds = measure_call(held_client.write_bytes, NEW_BLOCK)
        restart.result()
    admin_queue.close()
    assert error_number == 0
    assert seconds < 10


@known_issue("a drain waits 15 s for a client that stalls after its start, and holds all other requests")
def test_request_beside_a_client_that_stalls_in_the_drain_ends_within_its_timeout(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    held_client, stalled_client = (PipelinedNbdClient(daemon.socket_path) for _ in range(2))
    target_ids = cluster.list_process_ids("target")
    cluster.pause(*target_ids)
    with ThreadPoolExecutor() as executor:
        stalled_client.send_request(READ, 0, 32 * MIB)  # Its reply overfills the socket, and is never read.
        restart = start_drain(executor, daemon, stalled_client)
        cluster.resume(*target_ids)
        error_number, seconds = measure_call(held_client.write_bytes, NEW_BLOCK)
        restart.result()
    assert error_number == 0 and seconds < 30
    with expect_defect():
        assert seconds < 10


@pytest.mark.parametrize("restart_kind", ["planned", "crash"])
def test_writes_of_one_block_end_within_their_timeout_across_a_restart(cluster, restart_kind):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    blocks = [bytes([index]) * size_bytes for index, size_bytes in enumerate([BLOCK_SIZE, 512, 1024] * 2, 1)]

    def send_writes(client):
        for data in blocks:
            client.send_write(data)

    def execute_writes(client):
        send_writes(client)
        return [client.receive_reply()[0] for _ in blocks]

    first_client, second_client = (PipelinedNbdClient(daemon.socket_path) for _ in range(2))
    cluster.pause(*cluster.list_process_ids("target"))
    with ThreadPoolExecutor() as executor:
        send_writes(first_client)
        if restart_kind == "planned":
            start_drain(executor, daemon, first_client)
        else:
            assert first_client.execute_request(FLUSH) == 0  # The writes have then started.
            daemon.process.kill()
            daemon.start()
            second_client = PipelinedNbdClient(daemon.socket_path)
        error_numbers, seconds = measure_call(execute_writes, second_client)
        cluster.resume(*cluster.list_process_ids("target"))
    assert error_numbers == [errno.EIO] * len(blocks)
    assert seconds < MAX_STALL_SECONDS

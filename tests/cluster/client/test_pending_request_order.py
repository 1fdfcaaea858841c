"""The order in which one queue serves its pending additions and chunks."""

import ctypes
import struct
import subprocess
import time

import pytest

from library_support import EXCLUSIVE, STATUS_NAMES, WRITE_OPERATION, Callback

WRITE_ZEROES_OPERATION, FETCH_AND_ADD_OPERATION, ALLOW_GAPS = 3, 6, 1
IO_REQUEST_FORMAT = "NiIQQPNPPPPQP"
MIB = 1 << 20
NODE_HOST, TARGET_SUBNET = "127.4.0.1", "127.3.0.0/16"


class RequestQueue:
    """A queue of `node`. A request is identified by the index of its submission."""

    def __init__(self, node):
        self.node, self.handle, self.callback = node, ctypes.c_void_p(), Callback(self.store_status)
        self.statuses = {}  # By request index, in the order of completion.
        self.previous_values = []
        self.data = ctypes.create_string_buffer(MIB)
        assert node.call_function("open_queue", node.handle, ctypes.byref(self.handle)) == "OK"

    def store_status(self, status, user_data):
        self.statuses[user_data or 0] = STATUS_NAMES[status]

    def submit_request(self, volume, operation, offset_bytes=0, size_bytes=0, flags=0, addend=0):
        index = len(self.previous_values)
        vector = (ctypes.c_size_t * 2)(ctypes.addressof(self.data), size_bytes)
        self.previous_values.append(ctypes.c_uint64())
        header = (struct.calcsize(IO_REQUEST_FORMAT), operation, flags, offset_bytes, size_bytes)
        buffers = (ctypes.addressof(vector), 1, 0, 0)
        completion = (ctypes.cast(self.callback, ctypes.c_void_p).value, index)
        addition = (addend, ctypes.addressof(self.previous_values[index]))
        request = struct.pack(IO_REQUEST_FORMAT, *header, *buffers, *completion, *addition)
        assert self.node.call_function("submit_queue_io", self.handle, volume.handle, request) == "OK"
        return index

    def submit_addition(self, volume, addend=1):
        return self.submit_request(volume, FETCH_AND_ADD_OPERATION, flags=ALLOW_GAPS, addend=addend)

    def poll_once(self, timeout_us=0):
        assert self.node.call_function("poll_queue", self.handle, timeout_us, None) == "OK"

    def complete_requests(self):
        while len(self.statuses) < len(self.previous_values):
            self.poll_once(timeout_us=10_000)
        assert set(self.statuses.values()) == {"OK"}


@pytest.fixture
def open_queue(open_node):
    """Returns a function that opens a node and a RequestQueue, which is closed before the node."""
    queues = []

    def open_node_with_queue():
        queues.append(RequestQueue(open_node("queue-node", NODE_HOST)))
        return queues[-1]

    yield open_node_with_queue
    for queue in queues:
        assert queue.node.call_function("close_queue", queue.handle) == "OK"


def test_addition_follows_a_write_that_returned_before_its_submission(cluster, open_node, open_queue):
    cluster.create_volume("data", "16M")
    queue, writer = open_queue(), open_node("writer").attach_volume("data")
    volume, reset_value, previous_values = queue.node.attach_volume("data"), 5000, []
    # In some rounds the first poll already receives the lock replies.
    for _ in range(20):
        assert writer.write_data(bytes(4096)) == "OK"
        queue.submit_addition(volume)
        queue.poll_once()
        time.sleep(0.05)
        assert writer.write_data(struct.pack("<Q4088x", reset_value)) == "OK"
        index = queue.submit_addition(volume, addend=100)
        queue.complete_requests()
        previous_values.append(queue.previous_values[index].value)
    assert min(previous_values) >= reset_value


def test_steady_additions_succeed_again_after_an_outage(cluster, open_queue):
    cluster.create_volume("data", "16M", fence_timeout="5m")
    queue = open_queue()
    volume = queue.node.attach_volume("data", io_timeout_ms=1000)
    # In the test's network namespace. A locked write then takes about 40 ms, or 3 arrivals.
    subprocess.run("ip link set lo mtu 1500".split(), check=True)
    subprocess.run("tc qdisc add dev lo root tbf rate 3mbit burst 2k limit 1m".split(), check=True)

    def count_successes(duration_seconds):
        queue.statuses.clear()
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            queue.submit_addition(volume)
            for _ in range(12):
                queue.poll_once()
                time.sleep(0.001)
        assert set(queue.statuses.values()) <= {"OK", "TIMEOUT"}
        return list(queue.statuses.values()).count("OK")

    assert count_successes(1) > 0
    cluster.network.cut([TARGET_SUBNET], [NODE_HOST])
    count_successes(1.2)
    cluster.network.heal()
    count_successes(4)
    success_count = count_successes(2)
    assert success_count > 0


def test_small_discards_do_not_wait_for_the_large_writes_of_other_groups(start_cluster, open_queue):
    cluster = start_cluster(targets=2, drive_size="512M", groups_per_volume=1)
    cluster.create_volume("data", "16M", stripe_width=1)
    cluster.run("volume", "resize", "data", size="32M")
    queue, write_count = open_queue(), 64
    volume = queue.node.attach_volume("data", mode=EXCLUSIVE, io_timeout_ms=60_000)
    for index in range(write_count):
        queue.submit_request(volume, WRITE_OPERATION, index % 16 * MIB, MIB)
    queue.submit_request(volume, WRITE_OPERATION, 16 * MIB, MIB)
    discard_index = queue.submit_request(volume, WRITE_ZEROES_OPERATION, 20 * MIB, 4096)
    queue.complete_requests()
    assert list(queue.statuses).index(discard_index) < write_count // 2

"""Plain use of a shared export neither fails it nor is taken for an unsafe resend."""

import errno
import json
import sys
from queue import SimpleQueue

from harness.machine import REPOSITORY_DIRECTORY, wait_until
from pipelined_nbd_support import BLOCK_SIZE, MIB, NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient, abandon_write

sys.path.append(str(REPOSITORY_DIRECTORY / "tests/independent"))

from queues import HOST_NQN, NvmeQueue  # noqa: E402


def test_throttled_writes_are_applied_after_a_controller_reset(cluster):
    def connect_queues():
        address = int(export["nvme_address"].rpartition(":")[2]), export["subsystem_nqn"]
        admin_queue = NvmeQueue(*address, 0, 0xFFFF)
        return admin_queue, NvmeQueue(*address, 1, admin_queue.controller_id)

    cluster.create_volume("volume")
    reader = PipelinedNbdClient(cluster.serve("volume", node="other", mode="shared").socket_path)
    cluster.run("volume", "update", "volume", bandwidth_limit="16K")
    server = cluster.serve("volume", mode="shared", nvme_tcp="0", nvme_host_nqn=HOST_NQN, json=True)
    export = json.loads(wait_until(server.stdout_path.read_text, "the endpoints"))
    admin_queue, queue = connect_queues()
    queue.inboxes[100] = SimpleQueue()
    # The read takes a minute of the limit. The flush shows that the daemon has started both.
    queue.send_bytes(queue.encode_command(100, 2, queue.encode_range(MIB, MIB), read_size=MIB))
    queue.send_bytes(queue.encode_command(101, 1, queue.encode_range(0, BLOCK_SIZE), NEW_BLOCK))
    assert queue.execute_command(0, (0, 0, 0))[0] == "ok"
    queue.close()
    admin_queue.close()

    _, queue = connect_queues()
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

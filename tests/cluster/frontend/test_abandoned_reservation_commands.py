"""An NVMe reservation command stops before its host sees it fail (F4)."""

import struct
import time

import pytest

from library_support import PREEMPT_AND_ABORT, REGISTER
from nvme_queue_support import connect_queues, serve_nvme

NODE_HOST, MANAGER_SUBNET = "127.5.0.1", "127.1.0.0/16"
REGISTER_OPCODE, UNUSED_COMMAND_ID = 0x0D, 127
HOST_KEY, SURVIVOR_KEY = 1, 2
OLD_BLOCK, NEW_BLOCK = b"o" * 4096, b"n" * 4096


@pytest.mark.parametrize("fault", ["pause", "cut"])
def test_register_that_failed_before_a_preemption_does_not_undo_it(cluster, open_node, fault):
    cluster.create_volume("volume", "16M", fence_timeout="5m")
    server = serve_nvme(cluster, node="host", mode="shared", source_host=NODE_HOST)
    admin_queue, queue = connect_queues(server)
    register_arguments = (REGISTER_OPCODE, (0, 0, 0), struct.pack("<QQ", 0, HOST_KEY))
    assert queue.execute_command(*register_arguments)[0] == "ok"
    survivor = open_node("survivor").attach_volume("volume")
    survivor.change_reservation(REGISTER, other_key=SURVIVOR_KEY)

    if fault == "pause":
        server.pause()
    else:
        cluster.network.cut([NODE_HOST], [MANAGER_SUBNET])
    queue.send_bytes(queue.encode_command(UNUSED_COMMAND_ID, *register_arguments))
    time.sleep(0.5)  # A running daemon sends the command to the manager.
    queue.close()
    admin_queue.close()
    survivor.change_reservation(PREEMPT_AND_ABORT, SURVIVOR_KEY, HOST_KEY)
    assert survivor.write_data(NEW_BLOCK) == "OK"
    server.resume()
    cluster.network.heal()

    admin_queue, queue = connect_queues(server)
    # The reply to a Reservation Report follows the node's earlier messages to the manager.
    assert queue.execute_command(0x0E, (63, 1, 0), read_size=256)[0] == "ok"
    queue.write(0, OLD_BLOCK)  # A write that has waited in the host's queue.
    assert survivor.read_block() == NEW_BLOCK

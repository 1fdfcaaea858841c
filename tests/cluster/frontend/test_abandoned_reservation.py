"""A reservation command whose NVMe host has closed its connection (rule F4)."""

import struct

from library_support import ACQUIRE, REGISTER, WRITE_EXCLUSIVE
from nvme_queue_support import connect_queues, serve_nvme

REGISTER_OPCODE, REPORT_OPCODE, ACQUIRE_OPCODE, PREEMPT_ACTION = 0x0D, 0x0E, 0x11, 1


def test_preempt_that_was_unread_at_the_close_does_not_start(cluster, open_node):
    holder = open_node("holder").attach_volume(cluster.create_volume("volume"))
    holder.change_reservation(REGISTER, other_key=1)
    holder.change_reservation(ACQUIRE, 1)
    server = serve_nvme(cluster, mode="shared")
    admin_queue, queue = connect_queues(server)
    assert queue.execute_command(REGISTER_OPCODE, (0, 0, 0), struct.pack("<QQ", 0, 2))[0] == "ok"

    server.pause()
    dwords = (WRITE_EXCLUSIVE << 8 | PREEMPT_ACTION, 0, 0)
    queue.send_bytes(queue.encode_command(1000, ACQUIRE_OPCODE, dwords, struct.pack("<QQ", 2, 1)))
    queue.close()
    admin_queue.close()
    server.resume()

    _admin_queue, queue = connect_queues(server)
    status, report = queue.execute_command(REPORT_OPCODE, (63, 1, 0), read_size=256)
    assert (status, struct.unpack_from("<H", report, 5)) == ("ok", (2,))

"""A remote NVMe host takes over an exclusive volume that has the reservation of an earlier node."""

import struct

from library_support import WRITE_EXCLUSIVE
from nvme_queue_support import connect_queues, serve_nvme
from pipelined_nbd_support import NEW_BLOCK

REGISTER_OPCODE, ACQUIRE_OPCODE, PREEMPT_ACTION = 0x0D, 0x11, 1


def register_key(queue, key):
    return queue.execute_command(REGISTER_OPCODE, (0, 0, 0), struct.pack("<QQ", 0, key))[0]


def acquire_reservation(queue, key, preempted_key=0):
    dwords = (WRITE_EXCLUSIVE << 8 | (PREEMPT_ACTION if preempted_key else 0), 0, 0)
    return queue.execute_command(ACQUIRE_OPCODE, dwords, struct.pack("<QQ", key, preempted_key))[0]


def test_host_without_write_access_registers_while_only_the_lock_owner_answers(cluster):
    cluster.create_volume("volume", stripe_width=1)
    first = serve_nvme(cluster, node="first")
    _first_admin_queue, queue = connect_queues(first)
    assert (register_key(queue, 1), acquire_reservation(queue, 1)) == ("ok", "ok")
    first.kill()
    cluster.run("volume", "fence", "volume", node="first")

    source_host = "127.4.0.2"
    _admin_queue, queue = connect_queues(serve_nvme(cluster, node="second", source_host=source_host))
    owner_id = cluster.get_replica_targets("volume")[0]
    other_ids = set(cluster.list_process_ids("target")) - {owner_id}
    cluster.network.cut([source_host], list(map(cluster.get_host, other_ids)))
    assert register_key(queue, 2) == "ok"
    cluster.network.heal()
    assert acquire_reservation(queue, 2, preempted_key=1) == "ok"
    assert queue.write(0, NEW_BLOCK)[0] == "ok"

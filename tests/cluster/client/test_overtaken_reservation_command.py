"""Concurrent reservation commands of one attachment, and a restart of the manager."""

import struct
from concurrent.futures import ThreadPoolExecutor

from harness.machine import wait_until
from library_support import PREEMPT_AND_ABORT, REGISTER, REPLACE, WRITE_EXCLUSIVE

PEER_HOST, MANAGER_SUBNET = "127.5.0.1", "127.1.0.0/16"
OLD_KEY, NEW_KEY, PEER_KEY, UNUSED_KEY = 1, 2, 3, 4
STORED_IDEMPOTENCY_KEY_COUNT = 4


def test_overtaken_command_acts_once(cluster, open_node):
    cluster.create_volume("data", "16M", fence_timeout="5m")
    volume = open_node("survivor").attach_volume("data")
    volume.change_reservation(REGISTER, other_key=OLD_KEY)
    open_node("peer", PEER_HOST).attach_volume("data").change_reservation(REGISTER, other_key=PEER_KEY)
    cluster.network.cut([MANAGER_SUBNET], [PEER_HOST], one_way=True)
    volume.change_reservation(PREEMPT_AND_ABORT, OLD_KEY, PEER_KEY)

    def change_reservation(action, current_key, other_key):
        change = struct.pack("iiQQ?7x", action, WRITE_EXCLUSIVE, current_key, other_key, False)
        return volume.call_function("change_reservation", change)

    def preempt_unused_key():
        return change_reservation(PREEMPT_AND_ABORT, NEW_KEY, UNUSED_KEY) == "OK"

    with ThreadPoolExecutor() as executor:
        # Unlike a preemption, it waits up to 2 s for the confirmation of the preempted peer.
        replacement = executor.submit(change_reservation, REPLACE, OLD_KEY, NEW_KEY)
        for _ in range(STORED_IDEMPOTENCY_KEY_COUNT):
            wait_until(preempt_unused_key, "a preemption with the new key", interval_seconds=0.001)
        cluster.kill("manager-1")
        cluster.network.heal()
        cluster.start()
    assert replacement.result() == "OK"

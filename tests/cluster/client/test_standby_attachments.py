"""Shared attachments that stay idle through an outage."""

import struct
import time

from library_support import ACQUIRE, PREEMPT, REGISTER
from maintenance_support import start_with_one_group
from metadata_support import kill_simultaneously

BLOCK = b"x" * 4096
EXCLUSIVE_ACCESS = 2
# A group record lists the sources of its last 16 merges.
RESTART_COUNT = 20
NODE_HOSTS = [f"127.5.0.{number}" for number in range(1, 5)]
FENCE_TIMEOUT_SECONDS, CUT_SECONDS = 20, 18.4


def reserve_exclusive_access(volume, action, current_key, other_key=0):
    change = struct.pack("iiQQ8x", action, EXCLUSIVE_ACCESS, current_key, other_key)
    assert volume.call_function("change_reservation", change) == "OK"


def test_excluded_standby_reads_after_many_restarts_of_both_mirrors(start_cluster, open_node):
    cluster, target_ids = start_with_one_group(start_cluster, targets=2)
    active, standby = (open_node(name).attach_volume("data") for name in ("active", "standby"))
    assert standby.write_data(BLOCK) == "OK"
    active.change_reservation(REGISTER, other_key=1)
    standby.change_reservation(REGISTER, other_key=2)
    reserve_exclusive_access(active, ACQUIRE, current_key=1)
    for _ in range(RESTART_COUNT):
        kill_simultaneously(cluster, *target_ids)
        cluster.start()
        cluster.wait_until_healthy()
        assert active.read_block() == BLOCK
    reserve_exclusive_access(standby, PREEMPT, current_key=2, other_key=1)
    assert standby.read_block() == BLOCK


def test_idle_attachment_outlasts_a_cut_below_its_fence_timeout(start_cluster, open_node):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    cluster.run("volume", "update", "data", fence_timeout=f"{FENCE_TIMEOUT_SECONDS}s")
    volumes = []
    for index, host in enumerate(NODE_HOSTS):
        volumes.append(open_node(f"node-{index}", host).attach_volume("data"))
        time.sleep(1 / len(NODE_HOSTS))  # Spreads the phases of the pings.
    assert {volume.call_function("flush") for volume in volumes} == {"OK"}
    start_time = time.monotonic()
    cluster.network.cut(NODE_HOSTS)
    time.sleep(start_time + CUT_SECONDS - time.monotonic())
    cluster.network.heal()
    time.sleep(5)
    assert {volume.write_data(BLOCK) for volume in volumes} == {"OK"}

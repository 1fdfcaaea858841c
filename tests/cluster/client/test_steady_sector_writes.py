"""Sector writes of one block of an exclusive volume that arrive faster than one write completes."""

import subprocess
import time

from library_support import EXCLUSIVE

NODE_HOST, TARGET_SUBNET = "127.4.0.1", "127.3.0.0/16"
SECTOR_BYTES, SECTORS_PER_BLOCK = 512, 8
ARRIVAL_INTERVAL_SECONDS = 0.03


def test_steady_sector_writes_succeed_again_after_an_outage(cluster, open_node):
    cluster.create_volume("data", "16M")
    volume = open_node("writer", NODE_HOST).attach_volume("data", mode=EXCLUSIVE, io_timeout_ms=2000)
    # In the test's network namespace. A write then takes about 80 ms, or 3 arrivals. Only the node is
    # limited, because the recovery of the targets after the cut would saturate a shared limit.
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        "tc class add dev lo parent 1: classid 1:1 htb rate 1mbit burst 2k",
        f"tc filter add dev lo parent 1: u32 match ip src {NODE_HOST} flowid 1:1",
    ):
        subprocess.run(command.split(), check=True)

    def submit_writes(duration_seconds):
        results = []
        for index in range(int(duration_seconds / ARRIVAL_INTERVAL_SECONDS)):
            results.append(volume.submit_write(b"s" * SECTOR_BYTES, index % SECTORS_PER_BLOCK * SECTOR_BYTES))
            time.sleep(ARRIVAL_INTERVAL_SECONDS)
        return results

    assert {result.get() for result in submit_writes(4)} == {"OK"}
    cluster.network.cut([TARGET_SUBNET], [NODE_HOST])
    submit_writes(2.4)
    cluster.network.heal()
    submit_writes(8)
    results = submit_writes(2)
    submit_writes(2)  # The arrivals continue until those have ended.
    assert {result.get() for result in results} == {"OK"}

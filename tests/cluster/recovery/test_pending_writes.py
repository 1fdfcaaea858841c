"""A failed write that only a former replica holds (rule R11) replaces no later write."""

import pytest

from drive_support import find_log_header
from half_write_support import NODE_HOST
from harness.machine import wait_until
from library_support import EXCLUSIVE, SHARED
from recovery_support import BLOCK_SIZE, make_block

FAILED_BLOCK, ZERO_BLOCK = make_block("failed", 0), bytes(BLOCK_SIZE)


@pytest.mark.parametrize("mode", [EXCLUSIVE, SHARED], ids=["exclusive", "shared"])
def test_failed_write_does_not_replace_a_later_compare_and_write_of_zeros(start_cluster, open_node, mode):
    cluster = start_cluster(targets=3, groups_per_volume=1)
    former_id, mirror_id = cluster.get_replica_targets(cluster.create_volume("data"))
    volume = open_node("writer", NODE_HOST).attach_volume("data", mode=mode, io_timeout_ms=1000)
    wait_until(lambda: volume.write_data(make_block("token", 1), BLOCK_SIZE) == "OK", "the first write")

    # The probes of a shared write pass, but neither the write nor its repair does.
    cluster.kill("manager-1")
    cluster.network.run_nft(
        "add chain ip faults input { type filter hook input priority 0; }",
        f"add rule ip faults input ip daddr {cluster.get_host(mirror_id)} meta length gt 4096 "
        "meta l4proto tcp reject with tcp reset",
    )
    assert volume.write_data(FAILED_BLOCK) == "TIMEOUT"
    wait_until(
        lambda: find_log_header(cluster.get_drive_path(former_id), FAILED_BLOCK), "the half-written block"
    )
    cluster.kill(former_id)
    cluster.network.heal()
    cluster.start(only="manager-1")
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    arguments = ("compare_and_write", 0, ZERO_BLOCK, ZERO_BLOCK, BLOCK_SIZE)
    wait_until(lambda: volume.call_function(*arguments) == "OK", "the compare-and-write")

    cluster.kill("manager-1", *cluster.get_replica_targets("data"))
    cluster.erase_commit_counters()
    cluster.start()
    cluster.wait_until_healthy()
    wait_until(lambda: volume.read_block() != "TIMEOUT", "a read")
    assert volume.read_block() == ZERO_BLOCK

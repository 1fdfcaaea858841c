"""The last in_sync replica crashes before the handover of its evicted mirror is complete (rule R9)."""

from drive_support import find_log_header
from frontend_support import connect_nbd
from harness.machine import wait_until
from maintenance_support import list_replicas, start_with_one_group, wait_for_target_state
from metadata_support import attempt_read
from recovery_support import BLOCK_SIZE, make_block
from resend_support import start_write

NODE_HOST = "127.5.0.1"
ACKNOWLEDGED_BLOCK = make_block("acknowledged", 0)
UNSETTLED_BLOCK = make_block("unsettled", 1)


def drop_copied_blocks(cluster):
    """Drops the packets between targets that carry the padding of make_block(). Large probes still pass."""
    cluster.network.run_nft(
        "add rule ip faults input ip saddr 127.3.0.0/16 ip daddr 127.3.0.0/16 "
        f"@th,{2000 * 8},8 {UNSETTLED_BLOCK[-1]} drop"
    )


def read_after_interrupted_handover(start_cluster, open_node, has_new_leader, is_fenced=False):
    cluster, target_ids = start_with_one_group(start_cluster, targets=3, no_encrypt=True)
    server = cluster.serve("data", source_host=NODE_HOST)
    handle = connect_nbd(server.get_uri())
    handle.pwrite(ACKNOWLEDGED_BLOCK, 0)

    # The mirrors cannot settle the next write, so one is evicted, and its successor cannot copy that write.
    first_host, second_host = map(cluster.get_host, target_ids)
    cluster.network.cut([first_host], [second_host])
    cluster.network.cut([first_host, second_host], [NODE_HOST], one_way=True)
    drop_copied_blocks(cluster)
    start_write(handle, UNSETTLED_BLOCK, BLOCK_SIZE)
    paths = list(map(cluster.get_drive_path, target_ids))
    wait_until(lambda: all(find_log_header(path, UNSETTLED_BLOCK) for path in paths), "the write")
    server.kill()
    wait_until(lambda: list_replicas(cluster, "syncing"), "the successor", 30)
    (mirror,) = list_replicas(cluster, "in_sync")
    if is_fenced:
        (attachment,) = cluster.show_volume("data")["attachments"]
        cluster.spawn("fence", [cluster.binary_path, "volume", "fence", "data", "--node", attachment["node"]])
        wait_until(lambda: not cluster.show_volume("data")["attachments"], "the start of the fence")
    cluster.kill(mirror["target"])
    if has_new_leader:
        cluster.kill("manager-1")
        cluster.start(only="manager-1")
    # Its kernel would still deliver the dropped replies, and so complete the handover.
    mirror_rule = f"add rule ip faults input ip saddr {cluster.get_host(mirror['target'])} drop"
    cluster.network.run_nft("flush table ip faults", mirror_rule)
    wait_for_target_state(cluster, mirror["target"], "down")

    block = attempt_read(open_node("reader"))
    cluster.network.heal()
    cluster.start()
    cluster.wait_until_healthy()
    assert block in (ACKNOWLEDGED_BLOCK, "TIMEOUT")
    return block


def test_group_serves_from_the_evicted_replica_and_its_successor(start_cluster, open_node):
    assert read_after_interrupted_handover(start_cluster, open_node, False) == ACKNOWLEDGED_BLOCK


def test_group_serves_from_the_evicted_replica_after_a_leader_change(start_cluster, open_node):
    assert read_after_interrupted_handover(start_cluster, open_node, True) == ACKNOWLEDGED_BLOCK


def test_group_serves_from_the_evicted_replica_after_a_fence(start_cluster, open_node):
    block = read_after_interrupted_handover(start_cluster, open_node, False, is_fenced=True)
    assert block == ACKNOWLEDGED_BLOCK

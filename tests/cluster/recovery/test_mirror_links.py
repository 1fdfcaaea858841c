"""Failed links between targets that the manager and the nodes still reach."""

import subprocess

import pytest

from drive_support import find_log_header, find_offset, read_bytes
from frontend_support import connect_nbd
from harness.machine import wait_until
from operations_support import issue_credential, write_client_config
from recovery_support import (
    MIB,
    check_pattern,
    check_volume,
    fill_volume,
    make_block,
    open_volume,
    write_pattern,
)

VOLUME_BYTES = 2 * MIB


def create_volume(start_cluster, copies=2, **options):
    cluster = start_cluster(groups_per_volume=16, **options)
    cluster.create_volume("data", 2 * VOLUME_BYTES, copies=copies)
    return cluster


def crash_writer_during_cut(cluster, target_id, peer_ids):
    """The writer dies before it settles its last writes, so every group needs a repair."""
    server = cluster.serve("data", node="writer", source_host="127.5.0.1")
    handle = connect_nbd(server.get_uri())
    cluster.network.cut([cluster.get_host(target_id)], [*map(cluster.get_host, peer_ids)])
    write_pattern(handle, "data", VOLUME_BYTES)
    for offset in range(0, VOLUME_BYTES, 128 << 10):
        handle.pwrite(handle.pread(4096, offset), offset)
    # Without the replies it cannot settle these, however late it is killed.
    cluster.network.cut(["0.0.0.0/0"], ["127.5.0.1"], one_way=True)
    blocks = {
        offset: make_block("last", offset) for offset in range(VOLUME_BYTES, 2 * VOLUME_BYTES, 128 << 10)
    }
    for offset, block in blocks.items():
        handle.aio_pwrite(block, offset)
    paths = [*map(cluster.get_drive_path, cluster.list_process_ids("target"))]

    def are_blocks_stored():
        content = b"".join(read_bytes(path, 0, 16 * MIB) for path in paths)
        return all(block in content for block in blocks.values())

    wait_until(are_blocks_stored, "the last writes")
    server.kill()


def list_complete_copies(cluster):
    return [
        {replica["target"] for replica in group["replicas"] if replica["state"] == "in_sync"}
        for group in cluster.show_volume("data")["groups"]
    ]


def fence_writer(cluster, timeout_seconds):
    try:
        cluster.run("volume", "fence", "data", node="writer", timeout_seconds=timeout_seconds)
    except subprocess.TimeoutExpired:
        return False
    return True


@pytest.mark.parametrize("isolated_id", ["target-1", "target-2", "target-3"])
def test_loss_of_target_that_is_cut_from_its_peers_loses_nothing(start_cluster, isolated_id):
    cluster = create_volume(start_cluster, targets=3)
    crash_writer_during_cut(cluster, isolated_id, set(cluster.list_process_ids("target")) - {isolated_id})

    def is_replaced():
        copies = list_complete_copies(cluster)
        assert {isolated_id} not in copies, f"{isolated_id} has the only complete copy of a group"
        return all(isolated_id not in targets for targets in copies)

    wait_until(is_replaced, f"the removal of {isolated_id}", interval_seconds=0.2)
    cluster.kill(isolated_id)
    assert fence_writer(cluster, 60)
    check_volume(cluster, "data", VOLUME_BYTES)


@pytest.mark.parametrize("options", [{"copies": 3}, {"racks": 2}], ids=["no_spare_target", "two_racks"])
def test_fence_completes_on_three_targets_with_a_failed_link(start_cluster, options):
    cluster = create_volume(start_cluster, targets=3, **options)
    crash_writer_during_cut(cluster, "target-1", ["target-2"])
    assert fence_writer(cluster, 30)
    check_volume(cluster, "data", VOLUME_BYTES)
    wait_until(lambda: all(len(copies) == 2 for copies in list_complete_copies(cluster)), "two copies")


def test_fence_completes_on_two_targets_with_a_failed_link(start_cluster):
    cluster = create_volume(start_cluster, targets=2)
    crash_writer_during_cut(cluster, "target-1", ["target-2"])
    assert fence_writer(cluster, 12)


@pytest.mark.parametrize("receiver_id, missed_id", [("target-1", "target-2"), ("target-2", "target-1")])
def test_new_writer_repairs_a_half_write_between_two_cut_targets(start_cluster, receiver_id, missed_id):
    cluster = create_volume(start_cluster, targets=2)
    handle = connect_nbd((server := cluster.serve("data", node="writer", source_host="127.5.0.1")).get_uri())
    write_pattern(handle, "data", VOLUME_BYTES)
    cluster.network.cut(["127.5.0.1", cluster.get_host(receiver_id)], [cluster.get_host(missed_id)])
    block = make_block("half", 0)
    handle.aio_pwrite(block, 0)
    wait_until(lambda: find_log_header(cluster.get_drive_path(receiver_id), block), "the half-written block")
    server.kill()
    config_path = write_client_config(cluster, issue_credential(cluster, "client", "successor"))
    successor = cluster.serve("data", node="successor", preempt=True, cluster=config_path)
    assert find_offset(cluster.get_drive_path(missed_id), block)
    write_pattern(connect_nbd(successor.get_uri()), "new", VOLUME_BYTES)
    assert all(len(copies) == 2 for copies in list_complete_copies(cluster))


def test_target_whose_large_packets_are_dropped_is_removed(start_cluster):
    cluster = create_volume(start_cluster)
    fill_volume(cluster, "data", VOLUME_BYTES)
    with open_volume(cluster, "data") as handle:
        cluster.network.run_nft(
            "add chain ip faults input { type filter hook input priority 0; }",
            f"add rule ip faults input ip saddr {cluster.get_host('target-1')} ip daddr != 127.1.0.0/16 "
            "meta length > 1500 drop",
        )
        check_pattern(handle, "data", VOLUME_BYTES)
        cluster.wait_until_removed("target-1", "data")

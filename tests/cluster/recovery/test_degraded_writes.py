"""A salvage keeps the writes that a replacement has acknowledged, also without a former complete replica."""

from drive_support import read_block
from harness.machine import wait_until
from maintenance_support import (
    block_copies,
    list_replicas,
    start_targets,
    start_with_one_group,
    terminate_targets,
    wait_for_problem,
)
from recovery_support import make_block, open_volume


def get_epoch(cluster):
    return cluster.show_volume("data")["groups"][0]["epoch"]


def test_salvage_keeps_a_write_from_before_the_restart_of_the_replacement(start_cluster):
    cluster, (lost_id, survivor_id) = start_with_one_group(start_cluster)
    block_copies(cluster, survivor_id)
    cluster.kill(lost_id)
    cluster.wait_until_removed(lost_id, "data")
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_block("new", 0), 0)
    replacement_id = list_replicas(cluster, "syncing")[0]["target"]
    previous_epoch = get_epoch(cluster)
    terminate_targets(cluster, replacement_id)
    start_targets(cluster, replacement_id)
    wait_until(lambda: get_epoch(cluster) > previous_epoch, "the next epoch")
    cluster.kill(survivor_id)
    cluster.network.heal()
    wait_for_problem(cluster, wait_cause="no_current_copy")
    cluster.run("volume", "salvage", "data", assume_lost=lost_id)
    with open_volume(cluster, "data") as handle:
        block = read_block(handle, 0)
    cluster.run("volume", "salvage", "data", accept_unproven_blocks=True, yes=True)
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, 0) == make_block("new", 0)
    assert block == make_block("new", 0)

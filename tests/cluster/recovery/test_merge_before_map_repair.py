"""A merge beside a damaged map page must keep the syncing replica that proves the blocks of that page."""

import pytest

from drive_support import read_block
from frontend_support import connect_nbd
from half_write_support import NODE_HOST
from harness.machine import wait_until
from maintenance_support import block_copies, list_replicas, prepare_stop, start_targets, wait_for_problem
from map_damage_support import damage_map_page, find_damage, start_with_stored_maps, write_until_checkpoint
from recovery_support import BLOCK_SIZE, make_block, open_volume
from resend_support import start_write


def report_failed_link(cluster, damaged_id, replacement_id, handle):
    """The node's report makes the other targets probe `damaged_id`."""
    cluster.network.cut([cluster.get_host(damaged_id)], [cluster.get_host(replacement_id), NODE_HOST])
    start_write(handle, make_block("data", 1000), 1000 * BLOCK_SIZE)
    wait_until(
        lambda: f"{replacement_id} cannot reach target {damaged_id}" in cluster.read_log("manager-1"),
        "the report of the link",
        25,
    )
    cluster.network.heal()


@pytest.mark.parametrize("fault", ["none", "planned_stop", "restored_link"])
def test_map_repair_uses_a_confirmed_replacement(start_cluster, fault):
    cluster, (former_id, damaged_id) = start_with_stored_maps(start_cluster, targets=3)
    block_copies(cluster, damaged_id)
    cluster.kill(former_id)
    cluster.wait_until_removed(former_id, "data")
    replacement_id = list_replicas(cluster, "syncing")[0]["target"]
    server = cluster.serve("data", source_host=NODE_HOST)
    handle = connect_nbd(server.get_uri())
    handle.pwrite(make_block("new", 0), 0)
    # The second checkpoint began after the write.
    for _ in range(2):
        write_until_checkpoint(handle, cluster.get_drive_path(damaged_id))
    damage_map_page(cluster, damaged_id, 0)
    find_damage(cluster)
    wait_until(lambda: "has damaged metadata" in cluster.read_log(damaged_id), "the damage report")
    wait_for_problem(cluster, cause="groups_unavailable")
    cluster.network.heal()
    if fault == "restored_link":
        report_failed_link(cluster, damaged_id, replacement_id, handle)
    server.kill()

    cluster.pause(damaged_id, replacement_id)
    cluster.kill(damaged_id, replacement_id)
    cluster.erase_commit_counters()
    start_targets(cluster, former_id, replacement_id, damaged_id)
    if fault == "planned_stop":
        prepare_stop(cluster, replacement_id)
    assert "confirmed 3 drives" in cluster.run("cluster", "confirm-drives").stdout
    if fault == "planned_stop":
        cluster.run("target", "resume", replacement_id)
    cluster.wait_until_healthy()

    with open_volume(cluster, "data") as handle:
        block = read_block(handle, 0)
    assert block == make_block("new", 0)

"""An operator continues a group on a drive image, and the mirror with the later writes returns."""

import pytest

from frontend_support import connect_nbd
from harness.machine import wait_until
from maintenance_support import format_drive, start_with_one_group
from metadata_support import (
    back_up_manager,
    kill_simultaneously,
    read_block,
    restore_drive_image,
    restore_manager,
    save_drive_image,
    start_processes,
    wait_for_running_targets,
)
from operations_support import assert_refused
from recovery_support import erase_metadata, make_block


@pytest.mark.parametrize("is_metadata_lost", [False, True])
def test_mirror_with_later_writes_of_the_same_epoch_is_kept(start_cluster, is_metadata_lost):
    cluster, (restored_id, mirror_id) = start_with_one_group(start_cluster, targets=3)
    (spare_id,) = set(cluster.list_process_ids("target")) - {restored_id, mirror_id}
    server = cluster.serve("data", node="writer")
    handle = connect_nbd(server.get_uri())
    back_up_manager(cluster)
    save_drive_image(cluster, restored_id)
    handle.pwrite(make_block("new", 0), 0)
    kill_simultaneously(cluster, *cluster.list_process_ids())
    server.kill()
    restore_drive_image(cluster, restored_id)
    cluster.erase_commit_counters()
    (erase_metadata if is_metadata_lost else restore_manager)(cluster)

    start_processes(cluster, "manager-1", restored_id, spare_id)
    wait_for_running_targets(cluster, 2)
    if is_metadata_lost:
        cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
        wait_for_running_targets(cluster, 2)
        cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
    cluster.run("cluster", "confirm-drives")
    # This ends the wait of 60 s for the absent mirror.
    cluster.run("target", "drain", mirror_id, timeout=1, check=False)
    cluster.wait_until_healthy()
    assert_refused(format_drive(cluster, mirror_id), "may have writes that the cluster lacks")

    cluster.run("volume", "fence", "data", node="writer")
    cluster.start()
    wait_until(
        lambda: sum(target["state"] != "down" for target in cluster.get_status()["targets"]) == 3,
        "the mirror",
    )
    cluster.run("cluster", "recover-metadata", set_aside=f"{restored_id},{spare_id}")
    wait_for_running_targets(cluster, 3)
    cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
    cluster.run("cluster", "confirm-drives")
    cluster.run("cluster", "delete-diverged-replicas")
    cluster.wait_until_healthy()
    assert read_block(cluster) == make_block("new", 0)

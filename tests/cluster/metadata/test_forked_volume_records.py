"""Two histories have created or resized volumes independently."""

import pytest

from metadata_support import (
    back_up_manager,
    connect_all_targets,
    force_recovery_without,
    kill_simultaneously,
    restore_drive_image,
    restore_manager,
    save_drive_image,
    start_processes,
    wait_for_running_targets,
)
from recovery_support import (
    MIB,
    check_volume,
    fill_volume,
    recover_with_all_targets,
)

CURRENT_IDS = ["target-2", "target-3"]
RESTORED_IDS = ["target-1", "target-2"]
OUTDATED_IDS = ["target-1", "target-4"]


def add_targets(cluster, target_count, **options):
    cluster.start(targets=target_count, drive_size="256M", **options)
    wait_for_running_targets(cluster, target_count)


def start_with_former_replicas(start_cluster, groups_per_volume, **options):
    """The volume "data" is on CURRENT_IDS, and the stopped target-1 has its former replicas."""
    cluster = start_cluster(targets=2, groups_per_volume=groups_per_volume, drive_size="256M", **options)
    fill_volume(cluster, cluster.create_volume("data", 4 * MIB), 4 * MIB)
    add_targets(cluster, 4, **options)
    cluster.run("target", "drain", "target-4")
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    cluster.wait_until_healthy()
    return cluster


def set_aside(cluster, entries):
    cluster.run("cluster", "recover-metadata", set_aside=",".join(entries))
    wait_for_running_targets(cluster, 4)
    cluster.wait_until_healthy()


def choose_outdated_history(cluster):
    force_recovery_without(cluster, "target-1", CURRENT_IDS)
    connect_all_targets(cluster)
    set_aside(cluster, CURRENT_IDS)


def list_group_ids(cluster, volume_name):
    return {group["group_id"] for group in cluster.show_volume(volume_name)["groups"]}


def list_replicas(cluster, volume_name):
    return [
        f"{group['group_id']}:{replica['drive_uuid']}"
        for group in cluster.show_volume(volume_name)["groups"]
        for replica in group["replicas"]
    ]


@pytest.mark.parametrize("are_diverged_replicas_deleted", [False, True])
def test_volume_of_the_other_history_is_not_restored_on_replicas_without_its_blocks(
    start_cluster, are_diverged_replicas_deleted
):
    options = {"drives": 2, "shards": 1}
    cluster = start_with_former_replicas(start_cluster, 16, **options)
    fill_volume(cluster, cluster.create_volume("missed", MIB), MIB)
    assert list_group_ids(cluster, "missed") <= list_group_ids(cluster, "data")
    diverged_replicas = list_replicas(cluster, "data")
    choose_outdated_history(cluster)
    assert "missed" not in cluster.run("volume", "list").stdout
    # Each group moves to the other drives of the shards that have its diverged replicas.
    cluster.run("target", "drain", *OUTDATED_IDS)
    if are_diverged_replicas_deleted:
        cluster.run("cluster", "delete-diverged-replicas")
        cluster.run("cluster", "recover-metadata")
        cluster.wait_until_healthy()
    else:
        set_aside(cluster, diverged_replicas)
    assert "missed" not in cluster.run("volume", "list").stdout
    if not are_diverged_replicas_deleted:
        set_aside(cluster, list_replicas(cluster, "data"))
        check_volume(cluster, "missed", MIB)


def test_volume_is_not_restored_on_the_diverged_replicas_beside_it(start_cluster):
    cluster = start_with_former_replicas(start_cluster, 16, drives=2, shards=1)
    fill_volume(cluster, cluster.create_volume("missed", MIB), MIB)
    force_recovery_without(cluster, "target-1", CURRENT_IDS)
    outdated_replicas = list_replicas(cluster, "data")
    connect_all_targets(cluster)
    set_aside(cluster, OUTDATED_IDS)
    cluster.run("target", "drain", *CURRENT_IDS)
    current_replicas = list_replicas(cluster, "data")
    set_aside(cluster, current_replicas)
    assert "missed" not in cluster.run("volume", "list").stdout
    # The shards have served "missed", and have since activated the replicas that lack it.
    set_aside(cluster, current_replicas)
    assert "missed" not in cluster.run("volume", "list").stdout
    set_aside(cluster, outdated_replicas)
    check_volume(cluster, "missed", MIB)


def test_missed_resize_survives_a_move_to_the_drives_of_its_history(start_cluster):
    cluster = start_with_former_replicas(start_cluster, 16, drives=2, shards=1)
    cluster.run("volume", "resize", "data", size="8M")
    fill_volume(cluster, "data", MIB, offset_bytes=4 * MIB)
    choose_outdated_history(cluster)
    cluster.run("target", "drain", *OUTDATED_IDS)
    set_aside(cluster, list_replicas(cluster, "data"))
    assert cluster.show_volume("data")["size_bytes"] == 8 * MIB
    check_volume(cluster, "data", MIB, offset_bytes=4 * MIB)


def test_missed_resize_survives_the_move_of_a_group_that_another_volume_uses(start_cluster):
    cluster = start_with_former_replicas(start_cluster, 1)
    forked_group_ids = list_group_ids(cluster, "data")
    # With four groups on each drive, the resize creates none. It does not fit in the group of "data".
    other_group_ids = set()
    for index in range(3):
        other_group_ids |= list_group_ids(cluster, cluster.create_volume(f"other-{index}", MIB))
    cluster.run("volume", "resize", "data", size="8M")
    (shared_group_id,) = list_group_ids(cluster, "data") - forked_group_ids
    assert shared_group_id in other_group_ids
    fill_volume(cluster, "data", MIB, offset_bytes=4 * MIB)
    choose_outdated_history(cluster)
    assert cluster.show_volume("data")["size_bytes"] == 4 * MIB
    cluster.run("target", "drain", *CURRENT_IDS)
    set_aside(cluster, OUTDATED_IDS)
    assert cluster.show_volume("data")["size_bytes"] == 8 * MIB
    check_volume(cluster, "data", MIB, offset_bytes=4 * MIB)


def create_volumes_around_site_restore(start_cluster):
    """The stopped target-3 and target-4 have the volume "first", and the restored targets have "second"."""
    cluster = start_cluster(targets=2, groups_per_volume=1, drive_size="256M")
    # Both targets store a revision before their images are saved.
    cluster.run("credential", "revoke", 12345)
    for target_id in RESTORED_IDS:
        save_drive_image(cluster, target_id)
    back_up_manager(cluster)
    add_targets(cluster, 4)
    cluster.run("target", "drain", *RESTORED_IDS)
    fill_volume(cluster, cluster.create_volume("first", MIB), MIB)
    kill_simultaneously(cluster, *cluster.list_process_ids())
    restore_manager(cluster)
    for target_id in RESTORED_IDS:
        restore_drive_image(cluster, target_id)
    start_processes(cluster, "manager-1", *RESTORED_IDS)
    wait_for_running_targets(cluster, 2)
    fill_volume(cluster, cluster.create_volume("second", MIB), MIB)
    return cluster


@pytest.mark.parametrize("is_second_deleted", [False, True])
def test_recovery_after_a_site_restore_has_the_volumes_of_both_histories(start_cluster, is_second_deleted):
    cluster = create_volumes_around_site_restore(start_cluster)
    if is_second_deleted:
        cluster.run("volume", "delete", "second")
    connect_all_targets(cluster)
    recover_with_all_targets(cluster)
    wait_for_running_targets(cluster, 4)
    cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
    check_volume(cluster, "first", MIB)
    if is_second_deleted:
        assert "second" not in cluster.run("volume", "list").stdout
    else:
        check_volume(cluster, "second", MIB)

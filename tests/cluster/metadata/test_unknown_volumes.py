"""Volumes that targets hold and the metadata lacks, while their groups change."""

import errno
import time

import pytest

from harness.cluster import format_flags
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK
from metadata_support import (
    erase_record,
    get_database_path,
    kill_simultaneously,
    read_block,
    restore_drive_image,
    save_drive_image,
    start_processes,
    wait_for_problem,
    wait_for_running_targets,
    write_block,
)
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_volume,
    fill_volume,
    get_error_number,
    make_block,
    open_volume,
)

# Far longer than a copy, merge or salvage of the small volumes takes.
RECOVERY_SECONDS = 5


def create_volume_in_same_group(cluster):
    """Returns the name of a new volume whose only group is that of `data`."""

    def get_group_id(name):
        (group,) = cluster.show_volume(name)["groups"]
        return group["group_id"]

    for index in range(64):
        name = cluster.create_volume(f"other-{index}", size="128K")
        if get_group_id(name) == get_group_id("data"):
            return name
    pytest.fail("no volume shares the group of `data`")


def erase_volume_record(cluster, volume_id):
    erase_record(get_database_path(cluster.directory), f"volume/{volume_id}")


def test_unknown_volumes_are_kept_until_they_are_deleted_or_restored(cluster):
    volume_ids = {}
    for name in ("deleted", "restored"):
        fill_volume(cluster, cluster.create_volume(name), MIB)
        volume_ids[name] = cluster.show_volume(name)["volume_id"]
    cluster.kill("manager-1")
    for volume_id in volume_ids.values():
        erase_volume_record(cluster, volume_id)
    cluster.start()
    wait_for_problem(cluster, "unknown to the metadata")
    cluster.run("cluster", "delete-unknown-volumes", volume_ids["deleted"])
    cluster.run("cluster", "recover-metadata")
    check_volume(cluster, "restored", MIB)
    assert cluster.get_status()["volume_count"] == 1


@pytest.mark.parametrize("has_known_volume", [True, False])
def test_former_replica_that_rejoins_while_its_volume_is_unknown_returns_no_old_data(
    start_cluster, has_known_volume
):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", size="128K")
    if has_known_volume:
        create_volume_in_same_group(cluster)
    write_block(cluster, "old")
    former_id, drained_id = cluster.get_replica_targets("data")
    cluster.kill(former_id)
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    write_block(cluster, "new")
    (source_id,) = set(cluster.get_replica_targets("data")) - {drained_id}

    volume_id = cluster.show_volume("data")["volume_id"]
    cluster.kill("manager-1")
    erase_volume_record(cluster, volume_id)
    # The outdated replica returns only now, because a manager that knows the volume would delete it.
    cluster.start()
    wait_for_problem(cluster, "unknown to the metadata")
    wait_for_running_targets(cluster, 3)
    cluster.run("target", "drain", drained_id, timeout=10, check=False)

    cluster.run("cluster", "recover-metadata")
    cluster.run("target", "drain", drained_id)
    assert set(cluster.get_replica_targets("data")) == {former_id, source_id}
    cluster.kill(source_id)
    assert read_block(cluster) == make_block("new", 0)


@pytest.mark.parametrize("has_known_volume", [True, False])
def test_replica_that_needs_a_merge_while_its_volume_is_unknown_returns_no_old_data(
    start_cluster, has_known_volume
):
    cluster = start_cluster(targets=2)
    volume_id = cluster.show_volume(cluster.create_volume("data", size="128K"))["volume_id"]
    if has_known_volume:
        create_volume_in_same_group(cluster)
    write_block(cluster, "old")
    restored_id, intact_id = cluster.get_replica_targets("data")
    save_drive_image(cluster, restored_id)
    write_block(cluster, "new")

    kill_simultaneously(cluster, "manager-1", restored_id, intact_id)
    restore_drive_image(cluster, restored_id)
    erase_volume_record(cluster, volume_id)
    cluster.start()
    wait_for_problem(cluster, "unknown to the metadata")
    wait_for_running_targets(cluster, 2)
    time.sleep(RECOVERY_SECONDS)

    cluster.run("cluster", "recover-metadata")
    cluster.wait_until_healthy()
    cluster.kill(intact_id)
    assert read_block(cluster) == make_block("new", 0)


@known_issue("a merge does not complete while its replicas hold an unknown volume")
def test_known_volume_serves_after_a_restart_beside_an_unknown_one(start_cluster):
    cluster = start_cluster(targets=2)
    volume_id = cluster.show_volume(cluster.create_volume("data", size="128K"))["volume_id"]
    known_name = create_volume_in_same_group(cluster)
    write_block(cluster, "old")

    kill_simultaneously(cluster, "manager-1", "target-1", "target-2")
    erase_volume_record(cluster, volume_id)
    cluster.start()
    wait_for_problem(cluster, "unknown to the metadata")
    wait_for_running_targets(cluster, 2)
    time.sleep(RECOVERY_SECONDS)
    phase = cluster.show_volume(known_name)["groups"][0]["phase"]
    assert phase in ("merging", "serving")

    cluster.run("cluster", "recover-metadata")
    cluster.wait_until_healthy()
    with expect_defect():
        assert phase == "serving"


def test_replica_that_is_salvaged_while_its_volume_is_unknown_returns_no_old_data(start_cluster):
    cluster = start_cluster(targets=3)
    volume_id = cluster.show_volume(cluster.create_volume("data", size="128K"))["volume_id"]
    known_name = create_volume_in_same_group(cluster)
    write_block(cluster, "old")
    former_id = cluster.get_replica_targets("data")[0]
    cluster.kill(former_id)
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    write_block(cluster, "new")

    lost_ids = cluster.get_replica_targets("data")
    kill_simultaneously(cluster, "manager-1", *lost_ids)
    erase_volume_record(cluster, volume_id)
    start_processes(cluster, "manager-1", former_id)
    wait_for_problem(cluster, "unknown to the metadata")
    wait_for_running_targets(cluster, 1)
    cluster.run("cluster", "confirm-metadata")
    salvage_options = {"accept_total_loss": True, "assume_lost": ",".join(lost_ids)}
    cluster.spawn("salvage", [TWINBLOCK, "volume", "salvage", known_name, *format_flags(salvage_options)])
    time.sleep(RECOVERY_SECONDS)

    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    wait_for_running_targets(cluster, 1)
    with open_volume(cluster, "data") as handle:
        assert get_error_number(lambda: handle.pread(BLOCK_SIZE, 0)) == errno.EIO

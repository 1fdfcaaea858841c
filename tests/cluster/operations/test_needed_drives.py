"""No command reports a drive as drained, forgets it or formats it while a group needs its data."""

import os
import tomllib

import pytest

from drive_support import find_offset, flip_bit
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from maintenance_support import (
    VOLUME_BYTES,
    block_copies,
    format_drive,
    get_config_path,
    list_replicas,
    prepare_stop,
    start_targets,
    start_with_one_group,
    terminate_targets,
    wait_for_problem,
    wait_for_target_state,
)
from metadata_support import back_up_manager, kill_simultaneously, restore_manager
from operations_support import assert_refused, get_problems
from recovery_support import check_volume, corrupt_pattern, erase_metadata, fill_volume, make_block


def list_configured_drives(cluster, target_id):
    return tomllib.loads(get_config_path(cluster, target_id).read_text())["drives"]


def test_drain_of_a_former_replica_waits_for_the_rebuild(start_cluster):
    cluster, (drained_id, mirror_id) = start_with_one_group(start_cluster)
    block_copies(cluster, mirror_id)
    prepare_stop(cluster, drained_id)
    assert_refused(cluster.run("target", "drain", drained_id, timeout=1, check=False), "timed out")
    cluster.kill(drained_id)
    wait_for_target_state(cluster, drained_id, "down")
    assert_refused(cluster.run("target", "remove", drained_id, check=False), "the group lacks a copy")
    assert_refused(format_drive(cluster, drained_id), "a group still needs this drive")

    cluster.network.heal()
    cluster.run("target", "drain", drained_id, timeout=60)
    assert len(list_replicas(cluster, "in_sync")) == 2
    assert format_drive(cluster, drained_id).returncode == 0
    cluster.run("target", "remove", drained_id)


@pytest.mark.parametrize("fill_byte", [b"\x00", b"\xa5"], ids=["zeros", "other_bytes"])
def test_last_copy_with_misread_superblocks_is_not_formatted(start_cluster, fill_byte):
    cluster, (stopped_id, last_id) = start_with_one_group(start_cluster)
    block_copies(cluster, last_id)
    terminate_targets(cluster, stopped_id)
    cluster.kill(last_id)
    wait_for_target_state(cluster, last_id, "down")
    with open(cluster.get_drive_path(last_id), "r+b", buffering=0) as drive:
        superblocks = drive.read(8192)
        os.pwrite(drive.fileno(), fill_byte * len(superblocks), 0)
        assert_refused(format_drive(cluster, last_id), "no readable superblock")
        os.pwrite(drive.fileno(), superblocks, 0)
    start_targets(cluster, last_id)
    wait_until(lambda: cluster.get_status()["health"] == "degraded", "the return of the last copy")

    with open(cluster.get_drive_path(stopped_id), "r+b") as drive:
        drive.write(fill_byte * (128 << 10))
    assert_refused(format_drive(cluster, stopped_id), "drives that the groups still need")
    cluster.network.heal()
    check_volume(cluster, "data", VOLUME_BYTES)


def test_refused_drive_removal_leaves_the_drive_in_service(start_cluster):
    cluster, (drained_id, mirror_id) = start_with_one_group(start_cluster, drives=2)
    drive_uuid = list_replicas(cluster, "in_sync")[0]["drive_uuid"]
    block_copies(cluster, mirror_id)
    terminate_targets(cluster, drained_id)
    cluster.run("drive", "drain", drained_id, drive_uuid, no_wait=True)
    cluster.kill(mirror_id)
    start_targets(cluster, drained_id)
    wait_for_problem(cluster, cause="groups_unavailable", targets=[mirror_id])

    assert_refused(cluster.run("drive", "remove", drained_id, drive_uuid, check=False), "depends on drive")
    assert list_configured_drives(cluster, drained_id) == ["drive-1.img", "drive-2.img"]
    cluster.network.heal()
    cluster.run("volume", "salvage", "data")
    check_volume(cluster, "data", VOLUME_BYTES)


@pytest.mark.parametrize("is_lost", [False, True], ids=["returned", "assumed_lost"])
def test_drive_with_the_last_intact_copy_of_a_block_is_kept(start_cluster, is_lost):
    cluster, (crashed_id, mirror_id) = start_with_one_group(start_cluster)
    assert corrupt_pattern(cluster.get_drive_path(mirror_id), make_block("data", 100))
    cluster.kill(crashed_id)
    wait_for_problem(cluster, cause="lost_blocks")
    cluster.wait_until_healthy()

    assert_refused(format_drive(cluster, crashed_id), "a group still needs this drive")
    for command in ["remove", "drain"]:
        assert_refused(cluster.run("target", command, crashed_id, check=False), "last intact copy")
    if is_lost:
        cluster.run("target", "remove", crashed_id, assume_lost=True)
        assert crashed_id not in [target["id"] for target in cluster.get_status()["targets"]]
    else:
        cluster.start(only=crashed_id)
        wait_for_target_state(cluster, crashed_id, "drained")
        check_volume(cluster, "data", VOLUME_BYTES)


def test_drain_keeps_a_damaged_block_that_may_be_readable_again(start_cluster):
    cluster, (crashed_id, mirror_id) = start_with_one_group(start_cluster)
    path = cluster.get_drive_path(mirror_id)
    offset = find_offset(path, make_block("data", 100))
    flip_bit(path, offset)
    cluster.kill(crashed_id)
    wait_for_problem(cluster, cause="lost_blocks")
    cluster.wait_until_healthy()

    assert_refused(cluster.run("target", "drain", mirror_id, check=False), "may be readable again")
    flip_bit(path, offset)
    wait_until(lambda: cluster.run("volume", "verify", "data", check=False).returncode == 0, "the repair")
    wait_until(lambda: "lost_blocks" not in get_problems(cluster), "the end of the problem")
    cluster.run("target", "drain", mirror_id)
    check_volume(cluster, "data", VOLUME_BYTES)


def test_drive_commands_do_not_ask_another_cluster(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster)
    cluster.run("cluster", "down", cluster.directory)
    own_directory, cluster.directory = cluster.directory, cluster.work_directory / "other"
    cluster.start(targets=5, drive_size="256M")

    config_path = own_directory / target_ids[0] / "config.toml"
    drive_path = config_path.with_name("drive-1.img")
    for arguments in [
        ["format", drive_path, "--force"],
        ["remove", target_ids[0], drive_path],
        ["replace", target_ids[0], drive_path, drive_path],
    ]:
        assert_refused(
            cluster.run("drive", *arguments, config=config_path, check=False), "belongs to cluster"
        )


def test_removal_of_a_dead_drive_keeps_the_successor_with_its_device_name(start_cluster):
    cluster = start_cluster(targets=3, drives=2, drive_size="256M")
    old_uuid = cluster.get_target_status("target-1")["drives"][1]["uuid"]
    config_path, device_path = get_config_path(cluster, "target-1"), cluster.get_drive_path("target-1", 2)
    cluster.run("target", "stop", "target-1")
    device_path.unlink()
    cluster.run("drive", "format", device_path, config=config_path, size="256M")
    device_path.with_name("by-id").symlink_to(device_path)
    config_path.write_text(config_path.read_text().replace(device_path.name, "by-id"))
    start_targets(cluster, "target-1")
    wait_until(lambda: len(cluster.get_target_status("target-1")["drives"]) == 3, "the successor")

    cluster.run("drive", "remove", "target-1", old_uuid)
    assert list_configured_drives(cluster, "target-1") == ["drive-1.img", "by-id"]


def test_concurrent_additions_list_every_drive(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    paths = [cluster.get_drive_path("target-1", number) for number in range(1, 8)]
    additions = [
        cluster.spawn("add", [TWINBLOCK, "drive", "add", "target-1", path, "--size", "64M"])
        for path in paths[1:]
    ]
    assert [addition.wait() for addition in additions] == [0] * len(additions)
    assert sorted(list_configured_drives(cluster, "target-1")) == [path.name for path in paths]


def test_manager_without_metadata_beside_a_blank_target_confirms_no_format(start_cluster):
    cluster, (blank_id, mirror_id) = start_with_one_group(start_cluster, targets=2)
    cluster.kill("manager-1", blank_id, mirror_id)
    erase_metadata(cluster)
    assert format_drive(cluster, blank_id, skip_last_copy_check=True).returncode == 0
    for process_id in ("manager-1", blank_id):
        cluster.start(only=process_id)
    wait_until(lambda: cluster.get_status()["targets"], "the blank target")
    assert_refused(format_drive(cluster, mirror_id), "the cluster is unavailable")
    cluster.run("cluster", "bootstrap")
    assert_refused(format_drive(cluster, mirror_id), "may have lost its metadata")


def test_manager_without_metadata_confirms_no_drain_and_no_format(start_cluster):
    cluster, (drained_id, mirror_id) = start_with_one_group(start_cluster)
    for target_id in (drained_id, mirror_id):
        block_copies(cluster, target_id)
    drain = cluster.spawn("drain", [TWINBLOCK, "target", "drain", drained_id, "--timeout", "6"])
    wait_until(lambda: list_replicas(cluster, "syncing"), "the move")
    cluster.kill("manager-1", mirror_id)
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    wait_for_problem(cluster, cause="metadata_unusable")
    assert_refused(format_drive(cluster, mirror_id), "the cluster is unavailable")
    assert drain.wait() == 1


def test_manager_on_an_unverified_backup_confirms_no_drain_and_unlists_no_drive(start_cluster):
    cluster = start_cluster(targets=5, drives=2, groups_per_volume=1, drive_size="256M")
    back_up_manager(cluster)
    fill_volume(cluster, cluster.create_volume("data", VOLUME_BYTES), VOLUME_BYTES)
    drained_id, mirror_id = cluster.get_replica_targets("data")
    for target_id in (drained_id, mirror_id):
        block_copies(cluster, target_id)
    drain = cluster.spawn("drain", [TWINBLOCK, "target", "drain", drained_id, "--timeout", "6"])
    wait_until(lambda: list_replicas(cluster, "syncing"), "the move")
    kill_simultaneously(cluster, *cluster.list_process_ids())
    restore_manager(cluster)
    cluster.start(only="manager-1")
    assert drain.wait() == 1

    drive_paths = list_configured_drives(cluster, mirror_id)
    result = cluster.run("drive", "remove", mirror_id, cluster.get_drive_path(mirror_id), check=False)
    assert_refused(result, "the manager changes nothing")
    assert list_configured_drives(cluster, mirror_id) == drive_paths


def test_drain_of_an_unused_target_ends_during_an_outage_with_verified_metadata(start_cluster):
    cluster, replica_ids = start_with_one_group(start_cluster)
    unused_id = min(set(cluster.list_process_ids("target")) - set(replica_ids))
    cluster.kill(unused_id)
    wait_for_target_state(cluster, unused_id, "down")  # So that it cannot become a replacement.
    kill_simultaneously(cluster, *(set(cluster.list_process_ids("target")) - {unused_id}))
    wait_for_problem(cluster, cause="no_quorum")
    assert "is drained" in cluster.run("target", "drain", unused_id, timeout=60).stdout


@needs_previous_release
def test_drive_is_looked_up_during_an_outage_under_an_earlier_release(stopped_cluster):
    cluster = stopped_cluster
    cluster.binary_path = PREVIOUS_TWINBLOCK
    cluster.start(targets=5, groups_per_volume=1, drive_size="256M")
    replica_ids = cluster.get_replica_targets(cluster.create_volume("data", VOLUME_BYTES))
    cluster.binary_path = TWINBLOCK
    kill_simultaneously(cluster, *replica_ids)
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the outage")
    result = cluster.run("drive", "remove", "target-1", "absent.img", check=False)
    assert_refused(result, "has 0 drives that match")

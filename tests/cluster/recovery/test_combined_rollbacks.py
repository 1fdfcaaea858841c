"""Drives that went back to earlier content, in combination with another fault."""

import shutil

import pytest

from drive_support import (
    find_log_header,
    find_offset,
    flip_bit,
    get_checkpoint_offset,
    get_map_page_offset,
    zero_sectors,
)
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from maintenance_support import start_with_one_group, wait_for_problem
from metadata_support import (
    attempt_read,
    kill_simultaneously,
    read_block,
    restore_drive_image,
    restore_manager,
    save_drive_image,
    set_reboot_confirmation,
    start_processes,
    wait_for_running_targets,
    wait_for_status_text,
    write_block,
)
from operations_support import assert_refused
from recovery_support import BLOCK_SIZE, MIB, erase_metadata, make_block

OLD_BLOCK, NEW_BLOCK = make_block("data", 0), make_block("new", 0)


@pytest.mark.parametrize("has_witness, is_restored", [(True, True), (False, True), (False, False)])
def test_replica_with_a_damaged_map_page_takes_no_data_from_an_unproven_mirror(
    start_cluster, has_witness, is_restored
):
    cluster, (damaged_id, mirror_id) = start_with_one_group(start_cluster, targets=2)
    handle = connect_nbd((server := cluster.serve("data")).get_uri())
    cluster.kill("manager-1")
    save_drive_image(cluster, mirror_id)
    handle.pwrite(NEW_BLOCK, 0)
    path = cluster.get_drive_path(damaged_id)
    # The second checkpoint began after the write.
    checkpoint_offsets = set()
    while len(checkpoint_offsets) < 3:
        checkpoint_offsets.add(get_checkpoint_offset(path))
        handle.pwrite(b"x" * MIB, 3 * MIB)
    server.kill()
    cluster.kill(damaged_id, mirror_id)
    flip_bit(path, get_map_page_offset(path) + 24)
    if is_restored:
        restore_drive_image(cluster, mirror_id)
    if not has_witness:
        cluster.erase_commit_counters()
    cluster.start()
    wait_for_problem(cluster, wait_cause="unproven_replica")
    if is_restored:
        return
    cluster.run("cluster", "confirm-drives")
    cluster.wait_until_healthy()
    assert connect_nbd(cluster.serve("data", mode="read-only").get_uri()).pread(BLOCK_SIZE, 0) == NEW_BLOCK


def check_undetectable_restore(cluster, node, requires_confirmation):
    """A boundary: the restore equals a power loss, so only `confirm_site_reboot` prevents old data."""
    if requires_confirmation:
        wait_for_status_text(cluster, "confirm-drives")
        assert isinstance(attempt_read(node), str)
    else:
        cluster.wait_until_healthy()
        assert attempt_read(node) == OLD_BLOCK


# With five targets, the majority has not rebooted.
@pytest.mark.parametrize("requires_confirmation, target_count", [(False, 2), (True, 2), (True, 5)])
def test_restored_mirrors_without_witnesses(start_cluster, open_node, requires_confirmation, target_count):
    cluster, target_ids = start_with_one_group(start_cluster, targets=target_count)
    set_reboot_confirmation(cluster, requires_confirmation)
    handle = connect_nbd((server := cluster.serve("data")).get_uri())
    cluster.kill("manager-1")
    for target_id in target_ids:
        save_drive_image(cluster, target_id)
    handle.pwrite(NEW_BLOCK, 0)
    server.kill()
    cluster.kill(*target_ids)
    for target_id in target_ids:
        restore_drive_image(cluster, target_id)
    cluster.start()
    check_undetectable_restore(cluster, open_node("reader"), requires_confirmation)


def test_restored_mirror_beside_a_corrupt_last_commit_returns_no_old_data(start_cluster, open_node):
    """The write must still be the last log record at the power loss."""
    cluster, (corrupt_id, restored_id) = start_with_one_group(start_cluster, targets=2)
    handle = connect_nbd((server := cluster.serve("data")).get_uri())
    cluster.kill("manager-1")
    save_drive_image(cluster, restored_id)
    handle.pwrite(NEW_BLOCK, 0)
    cluster.kill(corrupt_id, restored_id)
    server.kill()
    path = cluster.get_drive_path(corrupt_id)
    flip_bit(path, find_offset(path, NEW_BLOCK) + 100)
    restore_drive_image(cluster, restored_id)
    cluster.erase_commit_counters()
    cluster.start()
    result = attempt_read(open_node("reader"))
    assert result != OLD_BLOCK


def restore_members_after_resent_write(start_cluster):
    """Returns the stopped cluster and its members. Only the former replica still has the write."""
    cluster, (former_id, mirror_id) = start_with_one_group(start_cluster, targets=3)
    handle = connect_nbd((server := cluster.serve("data", source_host="127.5.0.1")).get_uri())
    handle.pwrite(OLD_BLOCK, 0)
    cluster.network.cut(["127.5.0.1"], [cluster.get_host(mirror_id)])
    cookie = handle.aio_pwrite(NEW_BLOCK, 0)
    wait_until(
        lambda: find_log_header(cluster.get_drive_path(former_id), NEW_BLOCK), "the half-written block"
    )
    server.pause()
    cluster.kill(former_id)
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    member_ids = cluster.get_replica_targets("data")
    cluster.kill("manager-1")
    for target_id in member_ids:
        save_drive_image(cluster, target_id)
    cluster.network.heal()
    server.resume()
    wait_until(lambda: handle.poll(50) >= 0 and handle.aio_command_completed(cookie), "the acknowledgement")
    server.kill()
    cluster.kill(*member_ids)
    for target_id in member_ids:
        restore_drive_image(cluster, target_id)
    return cluster, member_ids


def test_write_that_only_a_former_replica_has_kept_is_not_replaced_by_old_data(start_cluster, open_node):
    cluster, _ = restore_members_after_resent_write(start_cluster)
    cluster.start()
    cluster.wait_until_healthy()
    assert attempt_read(open_node("reader")) == NEW_BLOCK


@pytest.mark.parametrize("requires_confirmation", [False, True])
def test_restored_members_without_the_former_replica_that_has_the_write(
    start_cluster, open_node, requires_confirmation
):
    cluster, member_ids = restore_members_after_resent_write(start_cluster)
    set_reboot_confirmation(cluster, requires_confirmation)
    start_processes(cluster, "manager-1", *member_ids)
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "confirm-metadata")
    node = open_node("reader")
    (former_id,) = set(cluster.list_process_ids("target")) - set(member_ids)
    check_undetectable_restore(cluster, node, requires_confirmation=True)

    start_processes(cluster, former_id)
    wait_for_running_targets(cluster, 3)
    if requires_confirmation:
        check_undetectable_restore(cluster, node, requires_confirmation)
        assert find_offset(cluster.get_drive_path(former_id), NEW_BLOCK)
    else:
        cluster.wait_until_healthy()
        assert attempt_read(node) == NEW_BLOCK
        cluster.verify_volume("data")


@pytest.mark.slow
def test_operator_restores_the_write_of_a_former_replica_that_returns_too_late(start_cluster, open_node):
    cluster, member_ids = restore_members_after_resent_write(start_cluster)
    start_processes(cluster, "manager-1", *member_ids)
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "confirm-metadata")
    cluster.wait_until_healthy()
    cluster.start()
    wait_for_status_text(cluster, "--restore-late-writes")
    for attachment in cluster.show_volume("data")["attachments"]:
        cluster.run("volume", "fence", "data", node=attachment["node"])
    assert "restored" in cluster.run("volume", "salvage", "data", restore_late_writes=True).stdout
    assert attempt_read(open_node("reader")) == NEW_BLOCK
    cluster.verify_volume("data")


def test_truthful_confirmation_after_a_zeroed_commit_returns_no_old_data(start_cluster, open_node):
    """The write must still be the last log record at the power loss, which a late pause misses."""
    cluster, (damaged_id, lost_id) = start_with_one_group(start_cluster, targets=3)
    handle = connect_nbd((server := cluster.serve("data")).get_uri())
    cluster.kill("manager-1")
    handle.pwrite(NEW_BLOCK, 0)
    cluster.kill(*cluster.list_process_ids("target"))
    server.kill()
    cluster.erase_commit_counters()
    path = cluster.get_drive_path(damaged_id)
    zero_sectors(path, [find_log_header(path, NEW_BLOCK).offset_bytes])
    start_processes(cluster, *(set(cluster.list_process_ids()) - {lost_id}))
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "confirm-drives")
    assert attempt_read(open_node("reader")) == NEW_BLOCK


def restore_site_without_its_newer_targets(
    start_cluster, replace_metadata=restore_manager, requires_confirmation=False
):
    """Returns the cluster and the restored targets."""
    cluster, old_ids = start_with_one_group(start_cluster, targets=2)
    cluster.kill("manager-1")
    shutil.copytree(cluster.directory / "manager-1", cluster.work_directory / "backup")
    for target_id in old_ids:
        save_drive_image(cluster, target_id)
    cluster.start(targets=4)
    wait_for_running_targets(cluster, 4)
    for target_id in old_ids:
        cluster.run("target", "drain", target_id)
    write_block(cluster, "new")
    kill_simultaneously(cluster, *cluster.list_process_ids())
    replace_metadata(cluster)
    set_reboot_confirmation(cluster, requires_confirmation)
    for target_id in old_ids:
        restore_drive_image(cluster, target_id)
    start_processes(cluster, "manager-1", *old_ids)
    return cluster, old_ids


def test_recovery_does_not_replace_the_data_of_the_newer_targets(start_cluster):
    cluster, old_ids = restore_site_without_its_newer_targets(start_cluster)
    cluster.wait_until_healthy()

    cluster.start()
    wait_for_status_text(cluster, "recover-metadata")
    wait_for_running_targets(cluster, 4)
    assert_refused(cluster.run("cluster", "recover-metadata", check=False), "take out or format")
    cluster.kill(*old_ids)
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
    assert read_block(cluster) == make_block("new", 0)


def test_recovered_site_does_not_replace_the_data_of_the_newer_targets(start_cluster, open_node):
    cluster, _ = restore_site_without_its_newer_targets(start_cluster, erase_metadata)
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "recover-metadata")
    cluster.wait_until_healthy()
    cluster.start()
    wait_for_running_targets(cluster, 4)
    assert attempt_read(open_node("reader")) != OLD_BLOCK
    assert_refused(cluster.run("cluster", "recover-metadata", check=False), "take out or format")


@pytest.mark.parametrize("requires_confirmation", [False, True])
def test_restored_metadata_with_all_its_targets(start_cluster, open_node, requires_confirmation):
    cluster, _ = restore_site_without_its_newer_targets(
        start_cluster, requires_confirmation=requires_confirmation
    )
    check_undetectable_restore(cluster, open_node("reader"), requires_confirmation)
    if requires_confirmation:
        cluster.start()
        wait_for_status_text(cluster, "recover-metadata")
        wait_for_running_targets(cluster, 4)
        cluster.run("cluster", "recover-metadata")
        wait_for_status_text(cluster, "confirm_site_reboot")
        wait_for_running_targets(cluster, 4)
        cluster.run("cluster", "confirm-drives")
        assert read_block(cluster) == NEW_BLOCK


@known_issue("one absent target after a site reboot needs an operator, even after a clean stop")
def test_cleanly_stopped_site_serves_after_a_reboot_without_one_target(start_cluster, open_node):
    cluster, target_ids = start_with_one_group(start_cluster, targets=3)
    cluster.run("cluster", "down", cluster.directory)
    cluster.erase_commit_counters()
    start_processes(cluster, "manager-1", *target_ids)
    wait_for_running_targets(cluster, 2)
    result = attempt_read(open_node("reader"))
    if result != OLD_BLOCK:
        assert isinstance(result, str)
        wait_for_status_text(cluster, "confirm-drives")
    with expect_defect():
        assert result == OLD_BLOCK

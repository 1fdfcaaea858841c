"""A salvage keeps the versions of the blocks that it cannot prove, and an operator can accept them (R12)."""

import errno
import os
import pty
import subprocess

import pytest

from drive_support import find_log_header, find_offset, flip_bit, get_map_page_offset, read_block
from frontend_support import connect_nbd
from half_write_support import NODE_HOST, write_to_one_mirror
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK
from maintenance_support import (
    VOLUME_BYTES,
    block_copies,
    format_drive,
    list_replicas,
    start_targets,
    start_with_one_group,
    terminate_targets,
    wait_for_problem,
    wait_for_target_state,
)
from map_damage_support import find_damage, start_with_stored_maps
from operations_support import ApiClient, assert_refused, get_problems, issue_credential, wait_for_audit_entry
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_pattern,
    check_volume,
    corrupt_pattern,
    erase_metadata,
    fill_volume,
    get_error_number,
    make_block,
    open_volume,
    recover_with_all_targets,
    write_pattern,
)
from resend_support import start_write
from upgrade_support import restart_processes, wait_for_highest_feature_level


def list_ranges(ranges):
    return [(entry["offset_bytes"], entry["size_bytes"]) for entry in ranges]


def accept_blocks(cluster, *arguments):
    reply = cluster.run_json("volume", "salvage", "data", "--accept-unproven-blocks", *arguments)
    assert reply["lost_ranges"] == []
    return list_ranges(reply["accepted_ranges"])


def is_kept(cluster, target_id):
    return target_id in wait_for_problem(cluster, cause="lost_blocks")["description"]


def check_that_later_data_is_accepted(cluster, returned_id):
    wait_for_target_state(cluster, returned_id, "up")
    wait_until(lambda: not is_kept(cluster, returned_id), "its copy", 60)
    assert accept_blocks(cluster) == [(0, VOLUME_BYTES)]
    with open_volume(cluster, "data") as handle:
        check_pattern(handle, "later", MIB)


def read_first_block(cluster):
    server = cluster.serve("data", mode="read-only")
    handle = connect_nbd(server.get_uri())
    block = read_block(handle, 0)
    handle.shutdown()
    assert server.terminate() == 0
    return block


def leave_only_a_stale_replica(start_cluster, written_bytes=VOLUME_BYTES):
    """Its first MiB is outdated. Returns the cluster, its target, and the killed current targets."""
    cluster = start_cluster(targets=6, groups_per_volume=1, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", VOLUME_BYTES), written_bytes)
    stale_id, _ = cluster.get_replica_targets("data")
    cluster.kill(stale_id)
    cluster.wait_until_removed(stale_id, "data")
    cluster.wait_until_healthy()
    with open_volume(cluster, "data") as handle:
        write_pattern(handle, "later", MIB)
    current_ids = cluster.get_replica_targets("data")
    cluster.pause(*current_ids)
    cluster.kill(*current_ids)
    wait_for_problem(cluster, wait_cause="no_current_copy")
    start_targets(cluster, stale_id)
    return cluster, stale_id, current_ids


def salvage_from_a_stale_replica(start_cluster):
    cluster, stale_id, current_ids = leave_only_a_stale_replica(start_cluster)
    reply = cluster.run_json("volume", "salvage", "data", assume_lost=",".join(current_ids))
    assert list_ranges(reply["lost_ranges"]) == [(0, VOLUME_BYTES)]
    cluster.wait_until_healthy()
    assert read_first_block(cluster) is None
    return cluster, stale_id, current_ids


def test_content_before_a_fenced_half_write_needs_no_acceptance(start_cluster):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    server = write_to_one_mirror(cluster, "target-2", "target-1", make_block("fenced", 0))
    # The start of the next commit shows that the first write is durable.
    handle = connect_nbd(server.get_uri())
    start_write(handle, make_block("next", 2), 2 * BLOCK_SIZE)
    wait_until(
        lambda: find_log_header(cluster.get_drive_path("target-2"), make_block("next", 2)), "the write"
    )
    cluster.kill("target-2")
    assert server.terminate() == 0
    cluster.kill("target-1")
    cluster.network.heal()
    start_targets(cluster, "target-2")
    cluster.run("cluster", "confirm-metadata")
    assert cluster.run_json("volume", "salvage", "data")["lost_ranges"] == []
    assert read_first_block(cluster) == make_block("data", 0)
    assert accept_blocks(cluster) == []


def test_versions_survive_restarts_a_metadata_recovery_and_the_format_of_their_source(start_cluster):
    cluster, stale_id, current_ids = salvage_from_a_stale_replica(start_cluster)
    assert "--accept-unproven-blocks" in wait_for_problem(cluster, cause="lost_blocks")["action"]
    with open_volume(cluster, "data") as handle:
        write_pattern(handle, "restored", MIB)
    for target_id in current_ids:
        cluster.run("target", "remove", target_id)
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    recover_with_all_targets(cluster)
    cluster.wait_until_healthy()
    replica_ids = cluster.get_replica_targets("data")
    cluster.kill(*replica_ids)
    start_targets(cluster, *replica_ids)
    cluster.wait_until_healthy()
    for target_id in replica_ids:
        cluster.run("target", "drain", target_id)
    terminate_targets(cluster, stale_id)
    assert format_drive(cluster, stale_id).returncode == 0

    assert accept_blocks(cluster) == [(MIB, VOLUME_BYTES - MIB)]
    with open_volume(cluster, "data") as handle:
        check_pattern(handle, "restored", MIB)
        check_pattern(handle, "data", VOLUME_BYTES - MIB, MIB)
    cluster.verify_volume("data")
    wait_until(lambda: "lost_blocks" not in get_problems(cluster), "the end of the problem")


def test_copy_that_was_assumed_lost_is_kept_until_it_has_supplied_its_versions(start_cluster):
    cluster, _, (returned_id, _) = salvage_from_a_stale_replica(start_cluster)
    block_copies(cluster, returned_id)
    start_targets(cluster, returned_id)
    wait_until(lambda: is_kept(cluster, returned_id), "the kept replica")
    cluster.kill(returned_id)
    cluster.wait_until_removed(returned_id, "data")
    assert_refused(cluster.run("target", "remove", returned_id, check=False), "--assume-lost")
    assert format_drive(cluster, returned_id).returncode == 1

    cluster.network.heal()
    start_targets(cluster, returned_id)
    wait_until(lambda: not is_kept(cluster, returned_id), "its copy", 60)
    cluster.kill(returned_id)
    cluster.wait_until_removed(returned_id, "data")
    assert accept_blocks(cluster) == [(0, VOLUME_BYTES)]
    with open_volume(cluster, "data") as handle:
        check_pattern(handle, "later", MIB)


def test_copy_that_returns_while_the_members_restart_supplies_its_versions(start_cluster):
    cluster, _, (returned_id, _) = salvage_from_a_stale_replica(start_cluster)
    member_ids = cluster.get_replica_targets("data")
    cluster.kill(*member_ids)
    cluster.run(
        "cluster", "up", cluster.directory, *(f"--only={name}" for name in [returned_id, *member_ids])
    )
    cluster.wait_until_healthy()
    check_that_later_data_is_accepted(cluster, returned_id)


def test_rejoined_copy_supplies_its_versions_after_a_metadata_recovery(start_cluster):
    cluster, _, (returned_id, removed_id) = salvage_from_a_stale_replica(start_cluster)
    cluster.run("target", "remove", removed_id)
    block_copies(cluster, returned_id)
    start_targets(cluster, returned_id)
    wait_until(lambda: returned_id in cluster.get_replica_targets("data"), "the rejoin")
    cluster.kill(returned_id)
    cluster.wait_until_removed(returned_id, "data")
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.run("cluster", "up", cluster.directory, "--only=manager-1", f"--only={returned_id}")
    recover_with_all_targets(cluster)
    cluster.network.heal()
    check_that_later_data_is_accepted(cluster, returned_id)


def test_copy_that_returns_under_the_previous_release_supplies_its_versions_after_its_upgrade(
    stopped_cluster,
):
    cluster = stopped_cluster
    cluster.binary_path = PREVIOUS_TWINBLOCK
    _, _, current_ids = leave_only_a_stale_replica(lambda **options: cluster.start(**options) or cluster)
    running_ids = list(filter(cluster.is_running, cluster.list_process_ids()))
    restart_processes(cluster, TWINBLOCK, *running_ids)
    for target_id in set(running_ids) - {"manager-1"}:
        wait_for_target_state(cluster, target_id, "up")
    cluster.run("volume", "salvage", "data", assume_lost=",".join(current_ids))
    cluster.wait_until_healthy()
    restart_processes(cluster, PREVIOUS_TWINBLOCK, *current_ids)
    wait_until(lambda: all(is_kept(cluster, target_id) for target_id in current_ids), "the kept replicas")
    assert not set(current_ids) & set(cluster.get_replica_targets("data"))
    restart_processes(cluster, TWINBLOCK, *current_ids)
    wait_for_highest_feature_level(cluster)
    check_that_later_data_is_accepted(cluster, current_ids[0])


def test_blocks_that_the_stale_replica_has_never_written_are_accepted_as_zeros(start_cluster):
    cluster, _, current_ids = leave_only_a_stale_replica(start_cluster, VOLUME_BYTES - MIB)
    assert accept_blocks(cluster, "--assume-lost", ",".join(current_ids)) == [(0, VOLUME_BYTES)]
    with open_volume(cluster, "data") as handle:
        assert handle.pread(MIB, VOLUME_BYTES - MIB) == bytes(MIB)


def test_discard_frees_the_versions(start_cluster):
    cluster, _, _ = salvage_from_a_stale_replica(start_cluster)

    def get_used_bytes():
        return sum(
            drive["used_bytes"]
            for entry in cluster.get_status()["targets"]
            if entry["state"] == "up"
            for drive in entry["drives"]
        )

    wait_until(lambda: get_used_bytes() == 2 * VOLUME_BYTES, "two copies of the versions", 60)
    with open_volume(cluster, "data") as handle:
        handle.trim(VOLUME_BYTES, 0)
    wait_until(lambda: get_used_bytes() == 0, "the free space", 60)
    assert accept_blocks(cluster) == []


def test_api_salvages_and_accepts_in_one_audited_request(start_cluster):
    cluster, _, current_ids = leave_only_a_stale_replica(start_cluster)
    client = ApiClient(cluster, issue_credential(cluster, "administrator", "operator"))
    body = {"accept_unproven_blocks": True, "assumed_lost": current_ids}
    status, reply = client.send_request("POST", "/v1/volumes/data/salvage", body)
    assert (status, list_ranges(reply["accepted_ranges"])) == (200, [(0, VOLUME_BYTES)])
    assert "accept_unproven_blocks" in str(wait_for_audit_entry(cluster, command="salvage_volume"))
    check_volume(cluster, "data", VOLUME_BYTES)


@pytest.mark.parametrize("answer", ["n", "y"])
def test_command_asks_on_a_terminal(start_cluster, answer):
    cluster, _, _ = salvage_from_a_stale_replica(start_cluster)
    controller, terminal = pty.openpty()
    os.write(controller, f"{answer}\n".encode())
    arguments = ["volume", "salvage", "data", "--accept-unproven-blocks", "--cluster", cluster.directory]
    result = subprocess.run(
        [cluster.binary_path, *arguments],
        stdin=terminal,
        stderr=terminal,
        stdout=subprocess.PIPE,
        check=False,
    )
    assert b"cannot be undone" in os.read(controller, 4096)
    for descriptor in (controller, terminal):
        os.close(descriptor)
    is_accepted = answer == "y"
    assert (result.returncode == 0, b"ACCEPTED BYTES" in result.stdout) == (is_accepted, is_accepted)
    assert read_first_block(cluster) == (make_block("data", 0) if is_accepted else None)


def test_page_that_is_readable_again_after_a_salvage_is_accepted(start_cluster):
    cluster, (stopped_id, damaged_id) = start_with_stored_maps(start_cluster, targets=5)
    cluster.run("target", "stop", stopped_id)
    path = cluster.get_drive_path(damaged_id)
    flip_bit(path, offset_bytes := get_map_page_offset(path) + 24)
    find_damage(cluster)
    wait_for_problem(cluster, wait_cause="no_current_copy")
    lost_ranges = cluster.run_json("volume", "salvage", "data", assume_lost=stopped_id)["lost_ranges"]
    reply = cluster.run_json("volume", "salvage", "data", "--accept-unproven-blocks")
    assert (reply["accepted_ranges"], reply["lost_ranges"]) == ([], lost_ranges)
    flip_bit(path, offset_bytes)
    assert read_first_block(cluster) is None
    assert accept_blocks(cluster) == list_ranges(lost_ranges)
    assert read_first_block(cluster) == make_block("data", 0)


def test_block_whose_fault_ends_after_a_salvage_is_accepted(start_cluster):
    cluster, stale_id, current_ids = leave_only_a_stale_replica(start_cluster)
    path = cluster.get_drive_path(stale_id)
    flip_bit(path, offset_bytes := find_offset(path, make_block("data", MIB // BLOCK_SIZE)))
    cluster.run("volume", "salvage", "data", assume_lost=",".join(current_ids))
    cluster.wait_until_healthy()
    cluster.kill(stale_id)
    start_targets(cluster, stale_id)
    wait_until(
        lambda: stale_id in cluster.get_replica_targets("data") and not list_replicas(cluster, "syncing"),
        "the rejoin",
    )
    wait_until(lambda: is_kept(cluster, stale_id), "the kept replica")
    assert_refused(cluster.run("target", "drain", stale_id, check=False), "may be readable again")
    flip_bit(path, offset_bytes)
    assert accept_blocks(cluster) == [(0, VOLUME_BYTES)]
    check_volume(cluster, "data", VOLUME_BYTES)


def test_content_before_a_corrupt_failed_write_is_accepted(start_cluster):
    cluster, (crashed_id, holder_id) = start_with_one_group(start_cluster, targets=3)
    block_copies(cluster, holder_id)
    cluster.kill(crashed_id)
    (successor,) = wait_until(lambda: list_replicas(cluster, "syncing"), "the successor")
    server = cluster.serve("data", source_host=NODE_HOST)
    handle = connect_nbd(server.get_uri())
    handle.pwrite(make_block("token", 1), BLOCK_SIZE)
    cluster.network.run_nft(
        f"add rule ip faults input ip saddr {NODE_HOST} ip daddr != {cluster.get_host(holder_id)} "
        "meta length gt 4096 meta l4proto tcp reject with tcp reset"
    )
    path, failed_block = cluster.get_drive_path(holder_id), make_block("failed", 0)
    start_write(handle, failed_block, 0)
    wait_until(lambda: find_log_header(path, failed_block), "the write")
    server.kill()
    assert corrupt_pattern(path, failed_block) > 0
    cluster.network.heal()
    cluster.wait_until_healthy()
    assert successor["target"] in cluster.get_replica_targets("data")
    handle = connect_nbd((server := cluster.serve("data", preempt=True)).get_uri())
    assert get_error_number(lambda: handle.pread(BLOCK_SIZE, 0)) == errno.EIO
    assert server.terminate() == 0
    assert accept_blocks(cluster) == [(0, BLOCK_SIZE)]
    assert read_first_block(cluster) == make_block("data", 0)

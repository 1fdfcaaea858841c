"""Two histories of one group keep their blocks, and an operator can serve either."""

import mmap
import re

import pytest

from drive_support import flip_bit, get_checkpoint_offset, read_bytes
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from maintenance_support import format_drive, start_with_one_group, wait_for_problem, wait_for_target_state
from map_damage_support import write_until_checkpoint
from metadata_support import (
    kill_simultaneously,
    read_block,
    start_processes,
    wait_for_running_targets,
    wait_for_status_text,
    write_block,
)
from operations_support import ApiClient, assert_refused, get_problems, issue_credential, write_client_config
from recovery_support import MIB, check_volume, erase_metadata, fill_volume, make_block


class ForkedCluster:
    """Only the current targets have the last write. A forced recovery continues on the outdated ones."""

    def __init__(self, start_cluster):
        self.cluster, (former_id, self.mirror_id) = start_with_one_group(start_cluster, targets=4)
        self.cluster.kill(former_id)
        self.cluster.wait_until_removed(former_id, "data")
        self.cluster.wait_until_healthy()
        self.current_ids = self.cluster.get_replica_targets("data")
        (spare_id,) = set(self.cluster.list_process_ids("target")) - {former_id, *self.current_ids}
        self.outdated_ids = [former_id, spare_id]
        self.cluster.run("target", "drain", spare_id)
        write_block(self.cluster, "current")

    def continue_on_outdated_targets(self, accepts_total_loss=False, **recovery_options):
        kill_simultaneously(self.cluster, "manager-1", self.outdated_ids[1], *self.current_ids)
        erase_metadata(self.cluster)
        start_processes(self.cluster, "manager-1", *self.outdated_ids)
        wait_for_running_targets(self.cluster, 2)
        self.cluster.run("cluster", "recover-metadata", allow_missing_targets=True, **recovery_options)
        wait_for_running_targets(self.cluster, 2)
        assert_refused(self.cluster.run("volume", "salvage", "data", check=False), "--accept-total-loss")
        if accepts_total_loss:
            self.cluster.run("volume", "salvage", "data", accept_total_loss=True, assume_lost=self.mirror_id)
        else:
            self.cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
        # This ends the wait of 60 s for the absent mirror.
        self.cluster.run("target", "drain", self.mirror_id, timeout=1, check=False)
        self.cluster.wait_until_healthy()
        write_block(self.cluster, "outdated")

    def return_current_targets(self):
        self.cluster.start()
        wait_for_status_text(self.cluster, "recover-metadata")
        wait_until(self.are_all_targets_connected, "the targets")

    def are_all_targets_connected(self):
        return sum(target["state"] != "down" for target in self.cluster.get_status()["targets"]) == 4

    def set_aside(self, target_ids):
        self.cluster.run("cluster", "recover-metadata", set_aside=",".join(target_ids))
        self.cluster.wait_until_healthy()
        wait_for_running_targets(self.cluster, 4)
        assert set(wait_for_problem(self.cluster, cause="drive_diverged")["targets"]) == set(target_ids)


@pytest.fixture
def fork(start_cluster):
    return ForkedCluster(start_cluster)


def test_name_selects_the_volume_of_the_chosen_history(fork):
    cluster = fork.cluster
    chosen_id = cluster.show_volume(cluster.create_volume("contested", MIB))["volume_id"]
    fork.continue_on_outdated_targets()
    other_id = cluster.show_volume(cluster.create_volume("contested", MIB))["volume_id"]
    fork.return_current_targets()
    result = cluster.run("cluster", "recover-metadata", set_aside=",".join(fork.outdated_ids))
    assert f"contested to contested.{other_id}" in result.stdout
    cluster.wait_until_healthy()
    assert cluster.show_volume("contested")["volume_id"] == chosen_id


@pytest.mark.parametrize("has_later_revocation", [False, True])
def test_missed_revocation_applies_after_its_targets_return(fork, has_later_revocation):
    cluster = fork.cluster
    config_path = write_client_config(cluster, issue_credential(cluster, "administrator", "former"))

    def is_revoked():
        return "has been revoked" in cluster.run("volume", "list", cluster=config_path, check=False).stderr

    cluster.pause(fork.outdated_ids[1])
    cluster.run("credential", "revoke", "administrator:former")
    # With the cluster directory, the command would repeat the revocation.
    fork.continue_on_outdated_targets(cluster=cluster.directory / "client.toml")
    assert not is_revoked()
    if has_later_revocation:
        issue_credential(cluster, "client", "later")
        cluster.run("credential", "revoke", "client:later", check=False)
    fork.return_current_targets()
    wait_until(is_revoked, "the revocation")
    cluster.run("volume", "update", "data", label="key=value")  # A later commit.
    kill_simultaneously(cluster, "manager-1", *fork.current_ids)
    start_processes(cluster, "manager-1")
    assert is_revoked()


def test_format_is_refused_until_the_diverged_replicas_are_deleted(fork):
    cluster = fork.cluster

    def stop_and_format():
        cluster.kill(fork.mirror_id)
        wait_for_target_state(cluster, fork.mirror_id, "down")
        return format_drive(cluster, fork.mirror_id)

    fork.continue_on_outdated_targets()
    for target_id in fork.current_ids:
        assert_refused(format_drive(cluster, target_id), "may have writes that the cluster lacks")
    fork.return_current_targets()
    assert_refused(stop_and_format(), "it has diverged replicas")
    fork.return_current_targets()
    cluster.run("cluster", "delete-diverged-replicas")
    assert stop_and_format().returncode == 0


def test_deletion_is_refused_while_the_history_in_use_has_lost_blocks(fork):
    cluster = fork.cluster
    fork.continue_on_outdated_targets(accepts_total_loss=True)
    fork.return_current_targets()
    wait_for_problem(cluster, cause="lost_blocks")
    assert_refused(cluster.run("cluster", "delete-diverged-replicas", check=False), "only intact copy")
    assert "deleted 2" in cluster.run("cluster", "delete-diverged-replicas", accept_data_loss=True).stdout


def test_format_is_refused_if_the_records_are_unreadable(start_cluster):
    cluster = start_cluster(drive_size="256M")
    path = cluster.get_drive_path("target-1")
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    write_until_checkpoint(handle, path)
    cluster.kill("target-1")
    wait_for_target_state(cluster, "target-1", "down")
    cluster.wait_until_healthy()
    checkpoint = read_bytes(path, get_checkpoint_offset(path), 512)
    with open(path, "rb") as drive, mmap.mmap(drive.fileno(), 0, prot=mmap.PROT_READ) as content:
        offsets = [match.start() for match in re.finditer(re.escape(checkpoint), content)]
    for offset_bytes in offsets:
        flip_bit(path, offset_bytes + 24)
    assert_refused(format_drive(cluster, "target-1"), "--skip-last-copy-check")


def test_operator_serves_either_history_and_deletes_the_other(fork):
    cluster = fork.cluster
    fork.continue_on_outdated_targets()
    fork.return_current_targets()
    assert_refused(cluster.run("cluster", "recover-metadata", check=False), "two histories")
    server = cluster.serve("data", node="writer")
    result = cluster.run("cluster", "recover-metadata", set_aside=",".join(fork.outdated_ids), check=False)
    assert_refused(result, "node writer uses volume data")
    cluster.run("volume", "fence", "data", node="writer")
    server.kill()
    fork.set_aside(fork.outdated_ids)
    assert read_block(cluster) == make_block("current", 0)
    fork.set_aside(fork.current_ids)
    assert read_block(cluster) == make_block("outdated", 0)
    assert "deleted 2 diverged replicas" in cluster.run("cluster", "delete-diverged-replicas").stdout
    assert "drive_diverged" not in [problem["cause"] for problem in cluster.get_status()["problems"]]
    cluster.run("target", "drain", fork.outdated_ids[0])
    cluster.verify_volume("data")
    assert read_block(cluster) == make_block("outdated", 0)


@pytest.mark.parametrize("is_deleted_before_return", [False, True])
def test_volume_deletion_keeps_the_blocks_of_diverged_replicas(fork, is_deleted_before_return):
    cluster = fork.cluster
    fork.continue_on_outdated_targets()
    if not is_deleted_before_return:
        fork.return_current_targets()
    cluster.run("volume", "delete", "data")
    fork.return_current_targets()
    # The reply needs a later vote than the one that releases the deletion.
    cluster.run("credential", "revoke", 12345, check=False)
    fork.set_aside(fork.outdated_ids)
    assert read_block(cluster) == make_block("current", 0)


def test_missed_resize_and_volume_survive_a_second_resize_and_a_drain(fork):
    cluster = fork.cluster
    cluster.run("volume", "resize", "data", size="8M")
    fill_volume(cluster, "data", MIB, offset_bytes=6 * MIB)
    fill_volume(cluster, cluster.create_volume("missed", MIB), MIB)
    fork.continue_on_outdated_targets()
    assert cluster.show_volume("data")["size_bytes"] == 4 * MIB
    cluster.run("volume", "resize", "data", size="8M")
    fork.return_current_targets()
    fork.set_aside(fork.current_ids)
    for target_id in fork.current_ids:
        cluster.run("target", "drain", target_id)
    fork.set_aside(fork.outdated_ids)
    check_volume(cluster, "data", MIB, offset_bytes=6 * MIB)
    check_volume(cluster, "missed", MIB)


@known_issue("a group keeps the retained segments of a history whose diverged replicas are deleted")
def test_deleted_history_frees_the_blocks_of_its_resize(fork):
    cluster = fork.cluster
    for index in range(32):  # The resize then shares a group with the last.
        cluster.create_volume(f"missed-{index}", MIB)
    cluster.run("volume", "resize", "data", size="8M")
    fill_volume(cluster, "data", 4 * MIB, offset_bytes=4 * MIB)
    assert len({cluster.show_volume(name)["groups"][-1]["group_id"] for name in ("data", "missed-31")}) == 1
    fork.continue_on_outdated_targets()
    fork.return_current_targets()
    fork.set_aside(fork.current_ids)
    wait_until(lambda: cluster.get_status()["used_bytes"] >= 16 * MIB, "the usage reports")
    cluster.run("cluster", "delete-diverged-replicas")
    wait_until(lambda: "drive_diverged" not in get_problems(cluster), "the deletion")
    # Two copies of the 4 MiB that the volume has in the chosen history.
    with expect_defect():
        wait_until(lambda: cluster.get_status()["used_bytes"] < 12 * MIB, "the free space", 5)


def test_forced_recovery_on_the_rejected_history_waits_for_an_operator(fork):
    cluster = fork.cluster
    fork.continue_on_outdated_targets()
    fork.return_current_targets()
    fork.set_aside(fork.current_ids)
    kill_simultaneously(cluster, "manager-1", *fork.outdated_ids)
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    wait_for_running_targets(cluster, 2)
    result = cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    assert "may be outdated: data" in result.stdout
    wait_for_problem(cluster, wait_cause="incomplete_recovery")


def test_http_retry_does_not_undo_a_later_choice_of_a_history(fork):
    cluster = fork.cluster
    fork.continue_on_outdated_targets()
    fork.return_current_targets()
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    api.headers["Idempotency-Key"] = "choice"
    request = ("POST", "/v1/recover-metadata", {"set_aside": fork.current_ids})
    assert api.send_request(*request)[0] == 200
    cluster.wait_until_healthy()
    fork.set_aside(fork.outdated_ids)
    assert api.send_request(*request)[0] == 504
    cluster.wait_until_healthy()
    assert read_block(cluster) == make_block("current", 0)

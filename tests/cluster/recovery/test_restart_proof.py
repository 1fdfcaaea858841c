"""A restarted replica returns current data or an error, and serves by itself once it has a proof."""

import errno
import json
import re
import signal

import nbd
import pytest

from drive_support import find_log_header, zero_log_headers
from frontend_support import connect_nbd, run_program
from harness.machine import TWINBLOCK, wait_until
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    copy_sparse_file,
    erase_metadata,
    make_block,
    open_volume,
    recover_with_all_targets,
)

OLD_BLOCK = make_block("old", 0)
NEW_BLOCK = make_block("new", 0)


class MirroredBlock:
    """One block on two of five targets, so that the others keep their majority."""

    def __init__(self, cluster):
        self.cluster = cluster
        cluster.create_volume("v", size="128K")
        self.targets = self.first, self.second = cluster.get_replica_targets("v")
        self.server = cluster.serve("v")
        self.handle = connect_nbd(self.server.get_uri())
        self.handle.pwrite(OLD_BLOCK, 0)

    def crash_after_unseen_write(self):
        """Saves an image of each drive before the write. No manager learns of its commit."""
        self.cluster.kill("manager-1")
        self.cluster.pause(*self.targets)
        for target_id in self.targets:
            copy_sparse_file(self.cluster.get_drive_path(target_id), self.cluster.work_directory / target_id)
        self.cluster.resume(*self.targets)
        self.handle.pwrite(NEW_BLOCK, 0)
        self.cluster.kill(*self.targets)
        # The client would be a witness too.
        self.server.kill()

    def swap_drive_and_image(self, target_id):
        drive_path, image_path = (
            self.cluster.get_drive_path(target_id),
            self.cluster.work_directory / target_id,
        )
        temporary_path = drive_path.rename(image_path.with_suffix(".swap"))
        image_path.rename(drive_path)
        temporary_path.rename(image_path)

    def zero_last_commit_header(self, target_id):
        """Also zeroes its copy, and the empty record that may have followed it."""
        path = self.cluster.get_drive_path(target_id)
        zero_log_headers(path, find_log_header(path, NEW_BLOCK).record_sequence)

    def wait_for_problem(self, text):
        def find_problem():
            problems = self.cluster.get_status()["problems"]
            return next((problem for problem in problems if text in problem["description"]), None)

        problem = wait_until(find_problem, text)
        assert problem["volumes"] == ["v"]
        assert self.cluster.get_status()["health"] == "unavailable"
        return problem

    def end_cold_start(self):
        wait_until(lambda: self.cluster.get_target_status(self.first)["state"] == "up", self.first)
        self.cluster.run("target", "drain", self.second, "--no-wait")

    def assert_current(self):
        server = self.cluster.serve("v", mode="read-only")
        assert connect_nbd(server.get_uri()).pread(BLOCK_SIZE, 0) == NEW_BLOCK


@pytest.fixture
def block(start_cluster):
    return MirroredBlock(start_cluster(targets=5, drive_size=64 * MIB))


@pytest.mark.parametrize(
    "revert", [MirroredBlock.swap_drive_and_image, MirroredBlock.zero_last_commit_header]
)
@pytest.mark.parametrize("is_rebooted", [False, True])
def test_reverted_drive_waits_for_its_late_mirror(block, revert, is_rebooted):
    block.crash_after_unseen_write()
    revert(block, block.first)
    if is_rebooted:
        block.cluster.erase_commit_counters()
    block.cluster.start(only="manager-1")
    block.cluster.start(only=block.first)
    block.end_cold_start()
    description = "without a proof" if is_rebooted else "no reachable in_sync copy"
    if revert is MirroredBlock.zero_last_commit_header:
        description = "last commit was torn or corrupted"
    problem = block.wait_for_problem(description)
    assert block.second in problem["action"]
    block.cluster.start(only=block.second)
    block.assert_current()
    block.cluster.run("target", "drain", block.second)
    block.cluster.wait_until_healthy()
    block.cluster.verify_volume("v")


def test_counters_expose_the_restored_images_of_all_mirrors(block):
    reader = connect_nbd(block.cluster.serve("v", mode="read-only").get_uri())
    block.crash_after_unseen_write()
    for target_id in block.targets:
        block.swap_drive_and_image(target_id)
    block.cluster.start()
    with pytest.raises(nbd.Error) as error:
        reader.pread(BLOCK_SIZE, 0)
    assert error.value.errnum == errno.EIO
    block.wait_for_problem("no reachable in_sync copy")
    block.cluster.kill(block.first)
    block.swap_drive_and_image(block.first)
    block.cluster.start()
    block.cluster.wait_until_healthy()
    assert reader.pread(BLOCK_SIZE, 0) == NEW_BLOCK


def test_rollback_stays_known_after_a_reboot_and_the_loss_of_the_metadata(block):
    cluster = block.cluster
    block.crash_after_unseen_write()
    for target_id in block.targets:
        block.swap_drive_and_image(target_id)
    cluster.start()
    block.wait_for_problem("no reachable in_sync copy")
    cluster.kill("manager-1", *block.targets)
    cluster.erase_commit_counters()
    erase_metadata(cluster)
    cluster.run("cluster", "up", cluster.directory, check=False)
    recover_with_all_targets(cluster)
    block.wait_for_problem("may have had newer copies")
    cluster.run("cluster", "confirm-metadata", "--accept-unproven-groups")
    block.wait_for_problem("no reachable in_sync copy")
    cluster.kill(block.first)
    block.swap_drive_and_image(block.first)
    cluster.start()
    block.wait_for_problem("without a proof")
    cluster.run("cluster", "confirm-drives")
    block.assert_current()


def test_counter_lets_a_crashed_replica_serve_without_its_mirror(block):
    block.crash_after_unseen_write()
    block.cluster.start(only="manager-1")
    block.cluster.start(only=block.first)
    block.end_cold_start()
    block.assert_current()


def test_one_command_ends_the_wait_after_a_site_power_loss(block):
    cluster = block.cluster
    block.crash_after_unseen_write()
    cluster.kill(*filter(cluster.is_running, cluster.list_process_ids()))
    cluster.erase_commit_counters()
    start_all_except(cluster, block.second)
    assert "`twinblock cluster confirm-drives`" in block.wait_for_problem("without a proof")["action"]
    assert "confirm-drives" in cluster.run("volume", "salvage", "v", check=False).stderr
    assert block.first in cluster.run("cluster", "confirm-drives").stdout
    block.assert_current()
    assert "no drive waits" in cluster.run("cluster", "confirm-drives").stdout
    audit_lines = (cluster.directory / "manager-1" / "audit.log").read_text().splitlines()
    assert "confirm_drives" in [json.loads(line)["command"] for line in audit_lines]


def test_outdated_clone_of_a_running_target_names_the_original(block):
    cluster = block.cluster
    clone_directory = cluster.directory.with_name("clone")
    cluster.kill(block.first)
    run_program("cp", "-a", "--sparse=always", cluster.directory / block.first, clone_directory)
    cluster.start()
    cluster.wait_until_healthy()
    block.handle.pwrite(NEW_BLOCK, 0)
    addresses = cluster.get_target_status(block.first)["addresses"]
    config_path = clone_directory / "config.toml"
    config_path.write_text(re.sub(r"127\.3\.0\.\d+", "127.3.0.99", config_path.read_text()))
    clone = cluster.spawn("clone", [TWINBLOCK, "target", "run", "--config", config_path])
    wait_until(lambda: "closed the connection" in clone.stderr_path.read_text(), "the refusal")
    assert "another process is running" in clone.stderr_path.read_text()
    assert cluster.get_target_status(block.first)["addresses"] == addresses


def test_clones_at_the_addresses_of_all_mirrors_wait_for_an_original(block):
    cluster = block.cluster
    block.crash_after_unseen_write()
    cluster.erase_commit_counters()
    for target_id in block.targets:
        block.swap_drive_and_image(target_id)
    cluster.start()
    block.wait_for_problem("without a proof")
    cluster.kill(block.first)
    cluster.erase_commit_counters()
    block.swap_drive_and_image(block.first)
    cluster.start()
    block.assert_current()


def start_all_except(cluster, absent_id):
    for process_id in cluster.list_process_ids():
        if process_id != absent_id:
            cluster.start(only=process_id)


def test_seals_of_a_cluster_stop_survive_a_reboot(block):
    cluster = block.cluster
    block.handle.pwrite(NEW_BLOCK, 0)
    epoch = cluster.show_volume("v")["groups"][0]["epoch"]
    assert "not sealed" not in cluster.run("cluster", "down", cluster.directory).stdout
    cluster.erase_commit_counters()
    start_all_except(cluster, block.second)
    wait_until(lambda: "restarted_voters" in json.dumps(cluster.get_status()), "the wait for all targets")
    # Unlike `confirm-drives`, this command leaves the proof of the replica to its seal.
    cluster.run("cluster", "confirm-metadata")
    block.wait_for_problem("cold start")
    assert cluster.show_volume("v")["groups"][0]["epoch"] == epoch
    block.end_cold_start()
    assert block.handle.pread(BLOCK_SIZE, 0) == NEW_BLOCK


def test_three_of_four_sealed_targets_serve_after_a_confirmation(cluster):
    with open_volume(cluster, cluster.create_volume("v", size="128K")) as handle:
        handle.pwrite(NEW_BLOCK, 0)
    absent_id = cluster.get_replica_targets("v")[0]
    cluster.run("cluster", "down", cluster.directory)
    cluster.erase_commit_counters()
    start_all_except(cluster, absent_id)
    wait_until(lambda: "confirm-drives" in json.dumps(cluster.get_status()), "the advice to confirm")
    assert "proved the metadata current" in cluster.run("cluster", "confirm-drives").stdout
    cluster.run("target", "drain", absent_id)
    with open_volume(cluster, "v") as handle:
        assert handle.pread(BLOCK_SIZE, 0) == NEW_BLOCK


def test_sigterm_and_cluster_stop_seal_every_shard_and_keep_the_counters(start_cluster):
    cluster = start_cluster(targets=3, drives=2, shards=2)
    with open_volume(cluster, cluster.create_volume("v")) as handle:
        handle.pwrite(NEW_BLOCK, 0)
    incarnations = {str(target["incarnation"]) for target in cluster.get_status()["targets"]}

    def count_counters():
        return sum(path.name.split("-")[1] in incarnations for path in cluster.list_commit_counters())

    assert count_counters() == 6
    cluster.send_signal(signal.SIGTERM, ["target-1"])
    cluster.wait_for_exit(["target-1"])
    assert "6 of 6 drives are sealed" in cluster.run("cluster", "stop").stdout
    assert cluster.get_target_status("target-2")["state"] == "stopped"
    assert count_counters() == 6


@pytest.mark.parametrize("killed_role", [None, "manager", "target"])
def test_stopped_cluster_is_reported_and_cluster_up_restarts_it(cluster, killed_role):
    with open_volume(cluster, cluster.create_volume("v")) as handle:
        handle.pwrite(NEW_BLOCK, 0)
    cluster.run("cluster", "stop")
    if killed_role == "target":
        cluster.kill(*cluster.list_process_ids("target"))
        wait_until(
            lambda: {target["state"] for target in cluster.get_status()["targets"]} == {"down"},
            "the exit of all targets",
        )
    status = cluster.get_status()
    assert status["health"] == "unavailable"
    assert status["problems"][0]["description"] == "the cluster is stopped"
    assert "cluster up" in status["problems"][0]["action"]
    for command in ["confirm-metadata", "confirm-drives", "salvage"]:
        assert command not in json.dumps(status["problems"])
    if killed_role == "manager":
        cluster.kill(*cluster.list_process_ids("manager"))
    cluster.run("cluster", "up", cluster.directory)
    cluster.wait_until_healthy()
    with open_volume(cluster, "v") as handle:
        assert handle.pread(BLOCK_SIZE, 0) == NEW_BLOCK
    incarnations = [target["incarnation"] for target in cluster.get_status()["targets"]]
    cluster.run("cluster", "up", cluster.directory)
    assert [target["incarnation"] for target in cluster.get_status()["targets"]] == incarnations

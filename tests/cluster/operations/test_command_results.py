"""What a command reports, and what the audit log records, is what has happened."""

import re
import signal

import nbd
import pytest

from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from operations_support import assert_refused
from recovery_support import BLOCK_SIZE, MIB, corrupt_pattern, fill_volume, make_block, open_volume


def test_concurrent_relative_resizes_all_add_up(cluster):
    cluster.create_volume("data", size="16M")
    growths_mib = [1, 1, 1, 1, 2, 2, 3, 3]
    commands = [[TWINBLOCK, "volume", "resize", "data", "--size", f"+{size}M"] for size in growths_mib]
    exit_statuses = set()
    for _ in range(3):
        cluster.pause("manager-1")
        processes = [cluster.spawn("resize", command) for command in commands]
        cluster.resume("manager-1")
        exit_statuses |= {process.wait() for process in processes}
    assert cluster.show_volume("data")["size_bytes"] == (16 + 3 * sum(growths_mib)) * MIB
    assert exit_statuses == {0}


@needs_previous_release
def test_rolling_restart_notices_whether_a_manager_of_the_previous_release_restarts(stopped_cluster):
    cluster = stopped_cluster
    cluster.binary_path = old_program = PREVIOUS_TWINBLOCK
    cluster.start(targets=3)
    cluster.binary_path = TWINBLOCK
    result = cluster.run("cluster", "restart", exec="true", timeout=2, check=False)
    assert_refused(result, "manager-1 did not restart")

    old_pid = cluster.get_pid("manager-1")
    steps = [
        f"{old_program} cluster {verb} {cluster.directory} --only $TWINBLOCK_ID" for verb in ("down", "up")
    ]
    cluster.run("cluster", "restart", exec=" && ".join(steps))
    assert cluster.get_pid("manager-1") != old_pid


def terminate_leader(cluster, leader_id):
    cluster.send_signal(signal.SIGTERM, [leader_id])


def revoke_leadership(cluster, leader_id):
    (standby_id,) = set(cluster.list_process_ids("manager")) - {leader_id}
    term_count = cluster.read_log(standby_id).count("begins term")
    cluster.pause(leader_id)
    wait_until(lambda: cluster.read_log(standby_id).count("begins term") > term_count, "the takeover")
    cluster.resume(leader_id)


@pytest.mark.parametrize("end_term", [terminate_leader, revoke_leadership])
def test_change_without_a_reply_is_audited_when_its_term_ends(start_cluster, end_term):
    cluster = start_cluster(managers=2)
    cluster.serve(cluster.create_volume("data"), node="node-1")
    leader_id = cluster.get_leader()
    cluster.pause(*cluster.get_replica_targets("data"))
    command = cluster.spawn("fence", [TWINBLOCK, "volume", "fence", "data", "--node", "node-1"])
    wait_until(lambda: not cluster.show_volume("data")["attachments"], "the start of the fence")
    command.assert_running()
    command.kill()
    end_term(cluster, leader_id)
    audit_path = cluster.directory / leader_id / "audit.log"
    wait_until(
        lambda: re.search("fence_node.*may have taken effect", audit_path.read_text()), "the audit entry"
    )


def test_degraded_health_means_that_all_data_is_readable(start_cluster):
    cluster = start_cluster(targets=3)
    fill_volume(cluster, cluster.create_volume("data", copies=3), MIB)
    for target_id in cluster.list_process_ids("target"):
        assert corrupt_pattern(cluster.get_drive_path(target_id), make_block("data", 0)) > 0
    cluster.kill("target-3")
    cluster.wait_until_removed("target-3", "data")
    with open_volume(cluster, "data") as handle, pytest.raises(nbd.Error):
        handle.pread(BLOCK_SIZE, 0)
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the report of the block")
    assert "unavailable" in cluster.run("volume", "list").stdout
    fill_volume(cluster, "data", MIB)
    wait_until(lambda: cluster.get_status()["health"] == "degraded", "the end of the report")

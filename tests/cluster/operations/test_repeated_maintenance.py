"""A command that has failed or was interrupted can be repeated, and leaves the cluster in service."""

import resource
import signal
import subprocess
import tomllib
from pathlib import Path

import pytest

from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK, wait_until
from maintenance_support import get_config_path, start_with_one_group, wait_for_target_state
from metadata_support import start_processes, wait_for_running_targets
from operations_support import assert_refused, get_problems, issue_credential, write_client_config
from recovery_support import erase_metadata


def format_stop_command(cluster):
    return f"{TWINBLOCK} cluster down {cluster.directory} --only $TWINBLOCK_ID"


def format_restart_command(cluster):
    return f"{format_stop_command(cluster)}; {TWINBLOCK} cluster up {cluster.directory} --only $TWINBLOCK_ID"


def read_peer_url(cluster, member_id):
    return tomllib.loads((cluster.directory / member_id / "config.toml").read_text())["peer_url"]


def add_etcd_learner(cluster, member_id, peer_url):
    """Returns the result of a replacement that times out, because its new member does not start."""
    options = {"peer_url": peer_url, "config": cluster.directory / "manager-1/config.toml", "timeout": 1}
    return cluster.run("cluster", "replace-etcd-member", member_id, check=False, **options)


def test_running_etcd_member_is_not_replaced(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    cluster.kill("etcd-2")
    cluster.create_volume("before")
    assert_refused(add_etcd_learner(cluster, "etcd-1", read_peer_url(cluster, "etcd-1")), "stop it first")
    cluster.create_volume("after")


def test_running_etcd_member_is_not_replaced_while_its_reads_time_out(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    cluster.kill("etcd-2")
    cluster.pause("etcd-3")
    assert_refused(add_etcd_learner(cluster, "etcd-1", read_peer_url(cluster, "etcd-1")), "stop it first")


@pytest.mark.slow
@known_issue("an etcd member that has started without a quorum answers nothing, and counts as stopped")
def test_etcd_member_that_has_started_without_a_quorum_counts_as_running(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    command = Path(f"/proc/{cluster.get_pid('etcd-1')}/cmdline").read_text().split("\0")[:-1]
    cluster.kill(*cluster.list_process_ids("etcd"))
    member = cluster.spawn("etcd", command)
    result = add_etcd_learner(cluster, "etcd-1", read_peer_url(cluster, "etcd-1"))
    member.assert_running()
    assert result.returncode != 0
    with expect_defect():
        assert "stop it first" in result.stderr


def test_credential_that_is_issued_after_a_short_write_is_revoked_by_name(start_cluster):
    cluster = start_cluster(targets=2)
    # As on a full disk, only 2 bytes of the next line are written.
    limit_bytes = (cluster.directory / "issued-credentials.txt").stat().st_size + 2

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limit_bytes))

    command = [TWINBLOCK, "credential", "issue", "administrator", "alice", "--cluster", cluster.directory]
    failure = subprocess.run(command, cwd=cluster.work_directory, preexec_fn=limit_file_size)
    assert failure.returncode == 1
    config_path = write_client_config(cluster, issue_credential(cluster, "administrator", "alice"))
    cluster.run("volume", "list", cluster=config_path)

    cluster.run("credential", "revoke", "administrator:alice", yes=True)
    assert cluster.run("volume", "list", cluster=config_path, check=False).returncode == 1


def test_repeated_stop_of_a_stopped_target_keeps_its_deferral(start_cluster):
    cluster, (target_id, _) = start_with_one_group(start_cluster, targets=3)
    cluster.run("target", "stop", target_id, defer="2h", exec=format_stop_command(cluster))
    assert "planned_stop" in get_problems(cluster)

    cluster.run("target", "stop", target_id, defer="8h", exec=format_stop_command(cluster), check=False)
    problems = get_problems(cluster)
    assert "planned_stop" in problems


def test_stopped_target_keeps_its_deferral_until_its_restart_succeeds(start_cluster):
    cluster, (target_id, _) = start_with_one_group(start_cluster, targets=3)
    cluster.run("target", "stop", target_id, defer="2h", exec=format_stop_command(cluster))
    cluster.run("target", "stop", target_id, defer="8h", exec="false")
    assert_refused(cluster.run("target", "restart", target_id, exec="false", check=False), "command failed")
    assert "planned_stop" in get_problems(cluster)
    assert_refused(cluster.run("cluster", "restart", check=False), "requires full health")

    host_check = f"test $TWINBLOCK_HOST = {cluster.get_host(target_id)} || exit 1"
    cluster.run("target", "restart", target_id, exec=f"{host_check}; {format_restart_command(cluster)}")
    assert not get_problems(cluster)


def test_last_copy_is_restarted_after_its_exit_but_not_while_it_is_silent(start_cluster):
    cluster, (stopped_id, last_id) = start_with_one_group(start_cluster, targets=4)
    cluster.run("target", "stop", stopped_id)
    cluster.network.cut([cluster.get_host(last_id)], [cluster.get_host("manager-1")])
    wait_for_target_state(cluster, last_id, "down")
    assert_refused(cluster.run("target", "restart", last_id, timeout=3, check=False), "last in_sync copy")

    cluster.network.heal()
    wait_for_target_state(cluster, last_id, "up")
    cluster.kill(last_id)
    wait_for_target_state(cluster, last_id, "down")
    cluster.run("target", "restart", last_id, no_wait=True)


def test_addition_of_drives_can_be_repeated_after_one_has_failed(start_cluster):
    cluster = start_cluster(targets=2)
    first_path, second_path = (cluster.get_drive_path("target-1", number) for number in (2, 3))
    command = ["drive", "add", "target-1", first_path, second_path, "--size", "64M"]
    second_path.touch()
    assert_refused(cluster.run(*command, check=False), "already exists")
    with open(first_path, "rb") as drive:
        superblock = drive.read(512)
    second_path.unlink()

    assert f"skipping {first_path}" in cluster.run(*command).stderr
    with open(first_path, "rb") as drive:
        assert drive.read(512) == superblock
    assert len(tomllib.loads(get_config_path(cluster, "target-1").read_text())["drives"]) == 3
    assert_refused(cluster.run(*command, check=False), "already lists")


def test_rolling_restart_keeps_the_leader_if_the_standbys_cannot_use_etcd(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    leader_id = cluster.get_leader()
    for manager_id in cluster.list_process_ids("manager"):
        path = cluster.directory / manager_id / "config.toml"
        path.write_text(path.read_text().replace("https://127.2.0.", "https://127.2.1."))

    result = cluster.run("cluster", "restart", exec=format_restart_command(cluster), timeout=30, check=False)
    assert result.returncode == 1
    assert f"restarting {leader_id}" not in result.stderr
    assert cluster.get_leader() == leader_id


def test_rolling_restart_can_be_repeated_after_a_hangup(start_cluster):
    cluster, (target_id, _) = start_with_one_group(start_cluster, targets=3)
    restart_command = format_restart_command(cluster)
    hangup_command = (
        f"if [ $TWINBLOCK_ID = {target_id} ]; then kill -HUP $PPID; exit 1; fi; {restart_command}"
    )
    first_run = cluster.spawn(
        "restart", ["env", "--default-signal=HUP", TWINBLOCK, "cluster", "restart", "--exec", hangup_command]
    )
    assert first_run.wait() != 0

    result = cluster.run("cluster", "restart", exec=restart_command, check=False)
    assert result.returncode == 0, result.stderr


@pytest.mark.slow
def test_etcd_replacement_can_be_repeated_with_a_corrected_peer_url(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    peer_url = read_peer_url(cluster, "etcd-2")
    cluster.kill("etcd-2")
    assert "ETCD_NAME" in add_etcd_learner(cluster, "etcd-2", peer_url.replace("127.2.0.", "127.2.1.")).stdout

    result = add_etcd_learner(cluster, "etcd-2", peer_url)
    assert "ETCD_NAME" in result.stdout, result.stderr


@pytest.mark.slow
def test_local_rolling_restart_keeps_the_etcd_quorum_beside_a_learner(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    pid_path = cluster.directory / "etcd-2/pid"
    cluster.kill("etcd-2")
    old_pid_text = pid_path.read_text()
    # The learner cannot catch up, so the replacement is interrupted before its promotion.
    peer_port = read_peer_url(cluster, "etcd-2").rpartition(":")[2]
    cluster.network.run_nft(
        "add chain ip faults input { type filter hook input priority 0; }",
        f"add rule ip faults input tcp dport {peer_port} drop",
    )
    start = cluster.spawn("start", [TWINBLOCK, "cluster", "up", cluster.directory, "--only", "etcd-2"])
    wait_until(lambda: pid_path.read_text() not in ("", old_pid_text), "the learner", interval_seconds=0.002)
    start.kill()
    assert start.wait() != 0
    cluster.network.heal()
    wait_until(lambda: "learner" in str(get_problems(cluster)), "the status to list the learner")

    result = cluster.run("cluster", "restart", check=False)
    assert result.returncode == 0, result.stderr


def test_recovery_can_be_repeated_without_a_removed_and_revoked_target(start_cluster):
    cluster, (target_id, _) = start_with_one_group(start_cluster, targets=4)
    cluster.kill(target_id)
    cluster.wait_until_removed(target_id, "data")
    cluster.wait_until_healthy()
    # With a configuration file in place of the directory, the target keeps its own configuration.
    config_path = cluster.directory / "client.toml"
    cluster.run("target", "remove", target_id, cluster=config_path)
    cluster.run("credential", "revoke", f"target:{target_id}", yes=True)
    cluster.kill("manager-1")
    erase_metadata(cluster)
    start_processes(cluster, "manager-1", target_id)
    wait_for_running_targets(cluster, 4)
    cluster.run("cluster", "recover-metadata", cluster=config_path, check=False)

    cluster.kill(target_id)
    wait_for_running_targets(cluster, 3)
    result = cluster.run("cluster", "recover-metadata", cluster=config_path, check=False)
    assert result.returncode == 0, result.stderr

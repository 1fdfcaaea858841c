"""A slow or full etcd, and the loss of a server that runs both the leading manager and an etcd member."""

import itertools
import json
import re
import shutil
import subprocess
import time
import tomllib

import nbd
import pytest

from drive_support import read_block
from etcd_support import exceed_etcd_quota, run_etcdctl
from frontend_support import connect_nbd
from harness.history import History
from harness.known_issue import expect_defect, known_issue
from harness.machine import get_stall_limit_seconds, wait_until


def find_etcd_leader(cluster):
    def is_leader(member_id):
        url = tomllib.loads((cluster.directory / member_id / "config.toml").read_text())["client_url"]
        command = [
            "curl",
            "--silent",
            "--noproxy",
            "*",
            "--cacert",
            "etcd-authority.crt",
            "--cert",
            "etcd-client.pem",
        ]
        output = subprocess.check_output(
            [*command, "--data", "{}", f"{url}/v3/maintenance/status"], cwd=cluster.directory
        )
        status = json.loads(output)
        return status["leader"] == status["header"]["member_id"]

    return next(filter(is_leader, cluster.list_process_ids("etcd")))


@pytest.mark.parametrize("member", ["first", "leader"])
def test_standby_takes_over_when_an_etcd_member_freezes_with_the_leader(start_cluster, member):
    cluster = start_cluster(managers=3, targets=2)
    cluster.create_volume("before")
    old_leader = cluster.get_leader()
    cluster.pause(old_leader, "etcd-1" if member == "first" else find_etcd_leader(cluster))
    start_time = time.monotonic()
    cluster.run("volume", "update", "before", iops_limit=1000)
    elapsed_seconds = time.monotonic() - start_time
    print(f"the next commit took {elapsed_seconds:.2f} s")
    assert cluster.get_leader() != old_leader and elapsed_seconds < get_stall_limit_seconds(3)


def has_read_timed_out(handle):
    """Any other failure of the read fails the test."""
    start_time = time.monotonic()
    try:
        handle.pread(4096, 0)
        return False
    except nbd.Error as error:
        assert error.errno == "EIO" and 5 < time.monotonic() - start_time < 10 + get_stall_limit_seconds(5)
        return True


def count_terms(cluster):
    return sum(cluster.read_log(name).count("begins term") for name in cluster.list_process_ids("manager"))


def delay_etcd_syncs(cluster, delay_ms):
    """Returns the processes that cause the delay."""
    command = ["strace", "-f", "--output=/dev/null", "-e", "trace=fdatasync"]
    command += ["-e", f"inject=fdatasync:delay_enter={delay_ms * 1000}", "-p"]
    return [
        cluster.spawn("strace", [*command, cluster.get_pid(name)])
        for name in cluster.list_process_ids("etcd")
    ]


def test_target_and_manager_fail_over_with_300_ms_per_etcd_sync(start_cluster):
    cluster = start_cluster(managers=3, targets=4)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("writer")

    def is_etcd_reported_slow():
        return any("etcd is slow" in problem["description"] for problem in cluster.get_status()["problems"])

    expected_term_count = count_terms(cluster)
    tracers = delay_etcd_syncs(cluster, 300)
    wait_until(is_etcd_reported_slow, "the report of the slow etcd")
    target_id = cluster.get_replica_targets("data")[0]
    cluster.kill(target_id)
    cluster.wait_until_removed(target_id, "data")
    cluster.wait_until_healthy()
    assert count_terms(cluster) == expected_term_count

    cluster.kill(cluster.get_leader())
    cluster.run("volume", "update", "data", iops_limit=0)
    assert count_terms(cluster) == expected_term_count + 1

    for tracer in tracers:
        tracer.terminate()
    wait_until(lambda: not is_etcd_reported_slow(), "the end of the report")
    recorder.stop_without_errors()
    history.check()


def start_sync_delay(cluster, delay_ms):
    tracers = delay_etcd_syncs(cluster, delay_ms)
    wait_until(lambda: all("attached" in tracer.stderr_path.read_text() for tracer in tracers), "strace")
    return tracers


@pytest.fixture
def long_election_timeout(tmp_path, monkeypatch):
    """With syncs longer than its election timeout, etcd can lose its own leader and commit nothing."""
    wrapper_path = tmp_path / "etcd"
    wrapper_path.write_text(f'#!/bin/sh\nexec {shutil.which("etcd")} "$@" --election-timeout=5000\n')
    wrapper_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")


def start_with_export(start_cluster):
    """Returns the cluster, a connection to a volume with one group, and a target of that group."""
    cluster = start_cluster(managers=3, targets=3, groups_per_volume=1)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    return cluster, handle, cluster.get_replica_targets("data")[0]


def test_leader_stays_and_fails_a_target_over_with_1500_ms_per_etcd_sync(
    long_election_timeout, start_cluster
):
    cluster, handle, target_id = start_with_export(start_cluster)
    expected_term_count = count_terms(cluster)
    start_sync_delay(cluster, 1500)
    cluster.kill(target_id)
    wait_until(lambda: read_block(handle, 0), "the failover", timeout_seconds=120)
    assert count_terms(cluster) == expected_term_count


def test_takeover_does_not_overtake_a_heartbeat_that_a_slow_sync_delays(long_election_timeout, start_cluster):
    """The leader's pause stands for a member that forwards the heartbeat only after its sync."""
    cluster = start_cluster(managers=3, targets=2)
    leader_id, expected_term_count = cluster.get_leader(), count_terms(cluster)
    standby_ids = set(cluster.list_process_ids("manager")) - {leader_id}
    cluster.pause(*standby_ids, leader_id)
    start_sync_delay(cluster, 1500)
    cluster.resume(*standby_ids)
    time.sleep(1.5)
    cluster.resume(leader_id)
    wait_until(lambda: re.search(" ended: |etcd is slow", cluster.read_log(leader_id)), "a slow heartbeat")
    cluster.run("volume", "create", "data", size="1M", check=False)
    assert " ended: " not in cluster.read_log(leader_id) and count_terms(cluster) == expected_term_count


@known_issue("an etcd whose syncs outlast its election timeout elects no leader")
def test_target_fails_over_with_etcd_syncs_above_its_election_timeout(start_cluster):
    """It passes with the fixture long_election_timeout."""
    cluster, handle, target_id = start_with_export(start_cluster)
    member_id = find_etcd_leader(cluster)
    tracers = start_sync_delay(cluster, 1500)
    cluster.kill(member_id, target_id)
    has_failed_over = not all(has_read_timed_out(handle) for _ in range(5))
    for tracer in tracers:
        tracer.terminate()
    wait_until(lambda: read_block(handle, 0), "the failover with fast syncs")
    with expect_defect():
        assert has_failed_over


def test_leader_stays_and_reports_the_latency_with_10_s_per_etcd_sync(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    leader_id = cluster.get_leader()
    start_sync_delay(cluster, 10_000)
    pattern = r" ended: |a write takes up to ([5-9]|\d\d)\d{3} ms"
    wait_until(lambda: re.search(pattern, cluster.read_log(leader_id)), "a write latency above 5 s")
    assert " ended: " not in cluster.read_log(leader_id)


@known_issue("on an etcd that takes seconds per sync, a failover outlasts the IO timeout")
def test_leader_stays_and_fails_a_target_over_with_10_s_per_etcd_sync(start_cluster):
    cluster = start_cluster(managers=3, targets=3)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    leader_id, target_id = cluster.get_leader(), cluster.get_replica_targets("data")[0]
    start_sync_delay(cluster, 10_000)
    cluster.kill(target_id)
    has_timed_out = has_read_timed_out(handle)
    assert " ended: " not in cluster.read_log(leader_id)
    with expect_defect():
        assert not has_timed_out


def test_standby_waits_for_the_published_lease_although_etcd_is_fast(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    leader_id, term_count = cluster.get_leader(), count_terms(cluster)
    standby_ids = set(cluster.list_process_ids("manager")) - {leader_id}
    cluster.pause(*standby_ids)
    cluster.kill(leader_id)
    run_etcdctl(cluster, "put", "/twinblock/heartbeat", "3000").check_returncode()
    start_time = time.monotonic()
    cluster.resume(*standby_ids)
    wait_until(lambda: count_terms(cluster) > term_count, "the takeover")
    assert time.monotonic() - start_time >= 4


def test_target_fails_over_after_the_history_has_filled_etcd(start_cluster, monkeypatch):
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(4 << 20))
    cluster = start_cluster(managers=3, targets=3, groups_per_volume=1)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    target_id = cluster.get_replica_targets("data")[0]
    exceed_etcd_quota(cluster, itertools.repeat("filler"))
    cluster.kill(target_id)
    wait_until(lambda: read_block(handle, 0), "the failover")


@known_issue("an etcd whose current keys exceed its quota commits no failover")
def test_target_fails_over_while_current_keys_exceed_the_quota(start_cluster, monkeypatch):
    cluster = start_cluster(managers=3, targets=3, groups_per_volume=1)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    target_id = cluster.get_replica_targets("data")[0]
    for index in range(5):
        run_etcdctl(cluster, "put", f"filler-{index}", value=b"x" * (1 << 20)).check_returncode()
    cluster.kill(*cluster.list_process_ids("etcd"))
    monkeypatch.setenv("ETCD_QUOTA_BACKEND_BYTES", str(4 << 20))
    cluster.start()
    cluster.kill(target_id)
    has_timed_out = has_read_timed_out(handle)
    run_etcdctl(cluster, "del", "--prefix", "filler-").check_returncode()
    wait_until(lambda: read_block(handle, 0), "the failover after the deletion")
    with expect_defect():
        assert not has_timed_out

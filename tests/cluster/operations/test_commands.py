"""The cluster and volume commands, and their refusals."""

import json
import os
import signal

import pytest

from harness.machine import wait_until
from operations_support import assert_refused


def get_addresses(status):
    return {target["id"]: target["addresses"] for target in status["targets"]}


@pytest.mark.sanitizer
def test_cluster_lifecycle(start_cluster):
    cluster = start_cluster(targets=3, drives=2, shards=2, racks=3, drive_size="256 mib")
    status = cluster.get_status()
    assert status["health"] == "ok" and status["problems"] == []
    assert [(manager["id"], manager["pid"], manager["leader"]) for manager in status["managers"]] == [
        ("manager-1", cluster.get_pid("manager-1"), True)
    ]
    for number, target in enumerate(status["targets"], 1):
        assert (target["id"], target["state"], target["rack"]) == (f"target-{number}", "up", f"rack-{number}")
        assert target["pid"] == cluster.get_pid(target["id"]) and len(target["addresses"]) == 2
        assert [os.path.getsize(drive["path"]) for drive in target["drives"]] == [256 << 20] * 2
    cluster.create_volume("data", size="16M")

    pids = list(map(cluster.get_pid, cluster.list_process_ids()))
    cluster.start()
    assert list(map(cluster.get_pid, cluster.list_process_ids())) == pids

    cluster.run("cluster", "down", cluster.directory)
    assert not any(map(cluster.is_running, cluster.list_process_ids()))
    result = cluster.run("cluster", "status", "--json", check=False)
    assert_refused(result, "no manager is running")
    assert json.loads(result.stdout)["health"] == "unavailable"

    cluster.start(targets=4, drive_size="256M")
    cluster.wait_until_healthy()
    addresses = get_addresses(cluster.get_status())
    assert addresses.pop("target-4") and addresses == get_addresses(status)
    assert cluster.show_volume("data")["size_bytes"] == 16 << 20


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_up_waits_for_a_process_that_is_still_exiting(cluster, signal_number):
    cluster.create_volume("data")
    for process_id in ["target-1", "manager-1", "target-2"]:
        cluster.wait_until_healthy()
        old_pid = cluster.get_pid(process_id)
        os.kill(old_pid, signal_number)
        cluster.start(only=process_id)
        assert cluster.is_running(process_id) and cluster.get_pid(process_id) != old_pid
    cluster.wait_until_healthy()


def test_status_says_what_is_wrong_and_wait_times_out(start_cluster):
    cluster = start_cluster(targets=2)
    cluster.create_volume("data")
    cluster.kill("target-2")
    assert_refused(cluster.run("cluster", "wait", timeout=0.5, check=False), "timed out")
    wait_until(lambda: cluster.get_status()["health"] == "degraded", "degraded health")
    text = cluster.run("cluster", "status").stdout
    assert "target-2 is down" in text and "volumes:  data" in text and "action:" in text

    cluster.kill("target-1")
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "unavailable health")
    cluster.start(only="target-1")
    assert not cluster.is_running("target-2")
    cluster.start()
    cluster.wait_until_healthy()


def test_up_reports_a_process_that_cannot_start(cluster):
    cluster.kill("target-1", "target-2")
    with open(cluster.directory / "target-1" / "config.toml", "a") as config:
        config.write("shard = 2\n")
    result = cluster.run("cluster", "up", cluster.directory, check=False)
    assert_refused(result, 'key "shard": unknown key')
    assert cluster.is_running("target-2")
    assert_refused(
        cluster.run("cluster", "up", cluster.directory, only="target-9", check=False), "no process"
    )
    assert_refused(cluster.run("cluster", "up", cluster.directory, managers=3, check=False), "cannot change")
    assert_refused(cluster.run("cluster", "down", cluster.work_directory, check=False), "not a local cluster")


@pytest.mark.sanitizer
def test_volume_lifecycle(cluster):
    volume = cluster.run_json("volume", "create", "a.B_c-1", size="10 mb", copies=3)
    assert volume["size_bytes"] == 10_002_432 and volume["attachments"] == []
    assert all(group["epoch"] >= 1 and len(group["replicas"]) == 3 for group in volume["groups"])
    name = volume["name"]
    assert cluster.run_json("volume", "resize", name, size="1.5G")["size_bytes"] == 3 << 29
    volume = cluster.run_json(
        "volume", "update", name, iops_limit=100, bandwidth_limit="1M", allow_nodes="x,y"
    )
    assert (volume["iops_limit"], volume["bytes_per_second_limit"]) == (100, 1 << 20)
    assert volume["allowed_nodes"] == ["x", "y"]
    volume = cluster.run_json("volume", "update", name, iops_limit=0, allow_all_nodes=True)
    assert (volume["iops_limit"], volume["bytes_per_second_limit"], volume["allowed_nodes"]) == (
        0,
        1 << 20,
        [],
    )

    cluster.serve(name, node="node-1", mode="read-only")
    assert [(entry["node"], entry["mode"]) for entry in cluster.show_volume(name)["attachments"]] == [
        ("node-1", "read-only")
    ]
    assert "node-1" in cluster.run("volume", "show", name).stdout
    assert name in cluster.run("volume", "list").stdout
    assert cluster.run_json("volume", "verify", name)["identical"]
    assert_refused(cluster.run("volume", "delete", name, check=False), "attached")
    cluster.run("volume", "fence", name, node="node-1")
    cluster.run("volume", "delete", name)
    assert cluster.run_json("volume", "list") == {"volumes": []}


def test_bad_arguments_change_nothing(cluster):
    cluster.create_volume("data", size="64M")
    original_list = cluster.run_json("volume", "list")
    for name in ["", "a b", "../x", "a/b", ".hidden", "é", "a\nb", "\x1b[2J", "x" * 65]:
        result = cluster.run("volume", "create", name, size="1M", check=False)
        assert_refused(result, "NAME", exit_status=2)
        assert "\x1b" not in result.stderr
    for size in ["", "G", "-1G", "1.2.3G", "1,5G", "1Q", "1e9", "9999999T"]:
        assert_refused(cluster.run("volume", "create", "x", f"--size={size}", check=False), "--size", 2)
    for arguments in [
        "volume",
        "volume explode",
        "volume create x",
        "volume create x --size 1M --copies 1",
        "volume show data extra",
        "volume fence data",
        "volume update data",
        "volume update data --iops-limit -1",
        "volume update data --bandwidth-limit 200",
        "cluster wait --timeout -1",
        "cluster wait --timeout nan",
        f"cluster up {cluster.work_directory}/new --targets 0",
        f"cluster up {cluster.work_directory}/new --drive-size 1K",
        f"cluster up {cluster.work_directory}/new --overcommit 0.5",
        f"cluster up {cluster.work_directory}/new --overcommit nan",
    ]:
        assert_refused(cluster.run(*arguments.split(), check=False), "--help", exit_status=2)
    assert_refused(cluster.run("volume", "craete", "x", check=False), "craete", exit_status=2)
    assert_refused(cluster.run("volume", "show", "a b", check=False), ': volume name "a b"', exit_status=2)
    assert "typing error" in cluster.run("credential", "revoke", "12345").stderr
    regular_file = cluster.work_directory / "file"
    regular_file.write_text("content")
    assert_refused(cluster.run("serve", "data", nbd=regular_file, check=False), "is not a socket")
    assert regular_file.read_text() == "content"
    for arguments, expected_text in [
        ("volume create data --size 1M", "exists"),
        ("volume create x --size 0", "size"),
        ("volume create x --size 1000", "size"),
        ("volume create x --size 1T", "space"),
        ("volume resize data --size 32M", "shrink"),
        ("volume resize data --size 1T", "space"),
        ("volume show missing", "missing"),
        ("volume delete missing", "missing"),
        ("volume verify missing", "missing"),
        ("volume fence missing --node x", "missing"),
        ("target drain missing", "missing"),
        ("drive drain target-1 missing", "missing"),
        ("volume list --cluster /nonexistent", "/nonexistent"),
    ]:
        assert_refused(cluster.run(*arguments.split(), check=False), expected_text)
    assert cluster.run_json("volume", "list") == original_list
    assert not (cluster.work_directory / "new").exists()

"""The drive, target and etcd commands."""

import json
import os
import shutil
import subprocess
import tomllib

from harness.history import History
from harness.machine import TWINBLOCK, wait_until
from operations_support import assert_refused


def list_drives(cluster, target_id):
    return {
        os.path.basename(drive["path"]): drive for drive in cluster.get_target_status(target_id)["drives"]
    }


def read_config(cluster, process_id):
    return tomllib.loads((cluster.directory / process_id / "config.toml").read_text())


def test_format_refuses_a_drive_that_holds_data(cluster):
    def format_drive(path, **options):
        config_path = cluster.directory / "target-1" / "config.toml"
        return cluster.run("drive", "format", path, config=config_path, check=False, **options)

    path = cluster.work_directory / "drive.img"
    subprocess.run(["mkfs.ext4", "-q", path, "64M"], check=True)
    content = path.read_bytes()
    assert_refused(format_drive(path), "--force")
    assert_refused(format_drive(path, size="64M"), "already exists")
    assert path.read_bytes() == content
    result = format_drive(path, force=True)
    assert result.returncode == 0 and f"destroying all data on {path}" in result.stderr
    assert_refused(format_drive(path), "--force")
    assert_refused(format_drive(cluster.get_drive_path("target-2"), force=True), "another process")
    assert_refused(format_drive(cluster.work_directory / "small.img", size="1M"), "small.img")
    assert not (cluster.work_directory / "small.img").exists()


def test_forced_format_refuses_the_last_in_sync_copy(start_cluster):
    def format_drive(target_id, **options):
        config_path = cluster.directory / target_id / "config.toml"
        path = cluster.get_drive_path(target_id)
        return cluster.run("drive", "format", path, config=config_path, force=True, check=False, **options)

    cluster = start_cluster(targets=2, drive_size="1G")
    cluster.create_volume("data")
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    cluster.kill("target-2")
    assert_refused(format_drive("target-2"), "last in_sync copy")
    cluster.start(only="target-2")
    wait_until(lambda: cluster.get_status()["health"] == "degraded", "the return of target-2")

    missing_path = cluster.work_directory / "missing.toml"
    assert_refused(format_drive("target-1", cluster=missing_path), "--skip-last-copy-check")
    assert_refused(format_drive("target-1"), "a group still needs this drive")
    assert format_drive("target-1", cluster=missing_path, skip_last_copy_check=True).returncode == 0
    result = format_drive("target-1")
    assert result.returncode == 0 and "of this cluster" in result.stderr
    cluster.start()
    cluster.wait_until_healthy()
    cluster.verify_volume("data")


def test_drives_and_targets_are_added_replaced_and_removed_under_load(start_cluster):
    cluster = start_cluster(drive_size="1G")
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("node", nodes=2)
    directory = cluster.directory / "target-1"

    cluster.run("drive", "add", "target-1", directory / "added.img", size="1G")
    assert_refused(
        cluster.run("drive", "add", "target-1", directory / "added.img", check=False), "already lists"
    )
    cluster.run("target", "restart", "target-1")
    assert list_drives(cluster, "target-1")["added.img"]["state"] == "up"

    old_path = cluster.get_drive_path("target-1")
    assert_refused(cluster.run("drive", "remove", "target-1", old_path, check=False), "drain it first")
    cluster.run("drive", "replace", "target-1", old_path, directory / "new.img", size="1G")
    assert read_config(cluster, "target-1")["drives"] == ["added.img", "new.img"]
    assert set(list_drives(cluster, "target-1")) == {"added.img", "new.img"}

    cluster.run("cluster", "rebalance")
    cluster.run("drive", "drain", "target-1", directory / "added.img")
    cluster.run("drive", "remove", "target-1", directory / "added.img")
    assert set(list_drives(cluster, "target-1")) == {"new.img"}

    assert_refused(cluster.run("target", "remove", "target-2", check=False), "drain it first")
    cluster.run("target", "drain", "target-2")
    cluster.run("target", "remove", "target-2")
    cluster.start(targets=4)
    assert not cluster.is_running("target-2")
    status = cluster.get_status()
    assert [target["id"] for target in status["targets"]] == ["target-1", "target-3", "target-4"]
    assert status["problems"] == []
    recorder.stop_without_errors()
    history.check()


def test_failed_drive_is_replaced_at_the_same_path(start_cluster):
    cluster = start_cluster(drives=2, drive_size="1G")
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("node")
    path = cluster.get_drive_path("target-1")
    old_uuid = list_drives(cluster, "target-1")[path.name]["uuid"]
    cluster.kill("target-1")
    path.unlink()
    cluster.start()
    cluster.wait_until_healthy()
    assert str(path) in cluster.run("cluster", "status").stdout

    cluster.run("drive", "replace", "target-1", path, path, size="1G")
    drive = list_drives(cluster, "target-1")[path.name]
    assert drive["state"] == "up" and drive["uuid"] != old_uuid and cluster.get_status()["problems"] == []
    recorder.stop_without_errors()
    history.check()


def test_etcd_member_is_replaced_with_the_documented_procedure(start_cluster):
    cluster = start_cluster(managers=3)
    cluster.create_volume("before")
    with open(f"/proc/{cluster.get_pid('etcd-2')}/cmdline") as command_line:
        etcd_command = [word for word in command_line.read().split("\0")[:-1] if "--initial-" not in word]
    cluster.kill("etcd-2")
    shutil.rmtree(cluster.directory / "etcd-2" / "data")

    replacement = cluster.spawn(
        "replacement",
        [TWINBLOCK, "cluster", "replace-etcd-member", "etcd-2", "--json"]
        + ["--peer-url", read_config(cluster, "etcd-2")["peer_url"]]
        + ["--config", cluster.directory / "manager-1" / "config.toml"],
    )
    output = wait_until(
        lambda: replacement.assert_running() or replacement.stdout_path.read_text(), "the settings"
    )
    # The learner is not running, and does not count toward the quorum.
    cluster.create_volume("during")
    settings = [f"{name}={value}" for name, value in json.loads(output).items() if name != "ETCD_NAME"]
    cluster.spawn("etcd", ["env", *settings, *etcd_command])
    assert replacement.wait() == 0

    cluster.kill("etcd-1")
    cluster.create_volume("after")
    assert len(cluster.run_json("volume", "list")["volumes"]) == 3

"""`drive format` with a second path to the drive of another target."""

import shutil
import signal

import pytest

from drive_support import list_drive_states
from harness.machine import wait_until
from harness.media import attach_loop_device
from lease_support import format_second_path
from maintenance_support import get_config_path
from operations_support import assert_refused
from recovery_support import MIB, check_volume, fill_volume


def test_format_refuses_a_second_path_to_the_drive_of_another_target(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    config_path = get_config_path(cluster, "target-2")
    with attach_loop_device(cluster.get_drive_path("target-1")) as device_path:
        result = cluster.run("drive", "format", device_path, config=config_path, force=True, check=False)
        assert_refused(result, "has the lease of target")
        result = cluster.run("drive", "release-lease", device_path, config=config_path, check=False)
    assert_refused(result, "a running target has open")
    fill_volume(cluster, cluster.create_volume("data", "4M"), MIB)
    assert list_drive_states(cluster, "target-1") == ["up"]


@pytest.mark.parametrize("is_same_host", [False, True])
def test_format_refuses_the_drive_of_a_paused_target(start_cluster, is_same_host):
    cluster = start_cluster(targets=2, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", "4M"), MIB)
    cluster.pause("target-1")
    if not is_same_host:
        shutil.rmtree(cluster.list_commit_counters()[0].parent)
    assert_refused(format_second_path(cluster), "twinblock drive release-lease")
    cluster.resume("target-1")
    cluster.wait_until_healthy()
    cluster.verify_volume("data")
    check_volume(cluster, "data", MIB)


@pytest.mark.parametrize("is_same_host", [False, True])
@pytest.mark.parametrize("is_clean_stop", [False, True])
def test_format_needs_a_statement_only_after_a_crash_on_another_host(
    start_cluster, is_same_host, is_clean_stop
):
    cluster = start_cluster(targets=3, drive_size="256M")
    cluster.send_signal(signal.SIGTERM if is_clean_stop else signal.SIGKILL, ["target-1"])
    cluster.wait_for_exit(["target-1"])
    if not is_same_host:
        shutil.rmtree(cluster.list_commit_counters()[0].parent)
    assert (format_second_path(cluster).returncode == 0) == (is_same_host or is_clean_stop)


def test_paused_target_fails_its_drive_after_a_false_statement_and_a_format(start_cluster):
    """Not promised: that copy is destroyed. The target notices, and its mirrors keep the data."""
    cluster = start_cluster(targets=3, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", "4M"), MIB)
    options = {"config": get_config_path(cluster, "target-2"), "force": True, "skip_last_copy_check": True}
    cluster.pause("target-1")
    with attach_loop_device(cluster.get_drive_path("target-1")) as device_path:
        cluster.run("drive", "release-lease", device_path, config=options["config"])
        cluster.run("drive", "format", device_path, **options)
    cluster.resume("target-1")
    wait_until(lambda: "its medium has been formatted" in cluster.read_log("target-1"), "the failure", 20)
    wait_until(lambda: list_drive_states(cluster, "target-1") == ["failed"], "the report")
    check_volume(cluster, "data", MIB)

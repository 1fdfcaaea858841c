"""`drive format` with a second path to the drive of another target."""

from drive_support import list_drive_states
from harness.machine import wait_until
from harness.media import attach_loop_device
from maintenance_support import get_config_path
from operations_support import assert_refused
from recovery_support import MIB, check_volume, fill_volume


def test_format_refuses_a_second_path_to_the_drive_of_another_target(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    config_path = get_config_path(cluster, "target-2")
    with attach_loop_device(cluster.get_drive_path("target-1")) as device_path:
        result = cluster.run("drive", "format", device_path, config=config_path, force=True, check=False)
    assert_refused(result, "a running target has open")
    fill_volume(cluster, cluster.create_volume("data", "4M"), MIB)
    assert list_drive_states(cluster, "target-1") == ["up"]


def test_paused_target_fails_its_drive_after_a_format_through_a_second_path(start_cluster):
    cluster = start_cluster(targets=3, drive_size="256M")
    fill_volume(cluster, cluster.create_volume("data", "4M"), MIB)
    options = {"config": get_config_path(cluster, "target-2"), "force": True, "skip_last_copy_check": True}
    cluster.pause("target-1")
    with attach_loop_device(cluster.get_drive_path("target-1")) as device_path:
        cluster.run("drive", "format", device_path, **options)
    cluster.resume("target-1")
    wait_until(lambda: "its medium has been formatted" in cluster.read_log("target-1"), "the failure", 20)
    wait_until(lambda: list_drive_states(cluster, "target-1") == ["failed"], "the report")
    check_volume(cluster, "data", MIB)

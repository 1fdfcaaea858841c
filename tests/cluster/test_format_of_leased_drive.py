"""`drive format` with a second path to the drive of another target."""

from drive_support import list_drive_states
from harness.media import attach_loop_device
from maintenance_support import get_config_path
from operations_support import assert_refused
from recovery_support import MIB, fill_volume


def test_format_refuses_a_second_path_to_the_drive_of_another_target(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    config_path = get_config_path(cluster, "target-2")
    with attach_loop_device(cluster.get_drive_path("target-1")) as device_path:
        result = cluster.run("drive", "format", device_path, config=config_path, force=True, check=False)
    assert_refused(result, "a running target has open")
    fill_volume(cluster, cluster.create_volume("data", "4M"), MIB)
    assert list_drive_states(cluster, "target-1") == ["up"]

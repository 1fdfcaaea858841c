"""`drive format` with a second path to the drive of another target."""

from harness.known_issue import expect_defect, known_issue
from harness.media import attach_loop_device
from maintenance_support import get_config_path


@known_issue("`drive format --force` ignores the lease of another target")
def test_format_refuses_a_second_path_to_the_drive_of_another_target(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    config_path = get_config_path(cluster, "target-2")
    with attach_loop_device(cluster.get_drive_path("target-1")) as device_path:
        result = cluster.run("drive", "format", device_path, config=config_path, force=True, check=False)
    with expect_defect():
        assert result.returncode != 0, result.stdout

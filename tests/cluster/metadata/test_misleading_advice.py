"""A refusal or a problem names a step that the operator can take."""

import time

from metadata_support import start_processes, wait_for_running_targets, wait_for_status_text
from recovery_support import MIB, check_volume, erase_metadata, fill_volume


def format_drive_of_replaced_target(cluster):
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "volume")
    cluster.wait_until_healthy()
    config_path = cluster.directory / "target-1/config.toml"
    cluster.run("drive", "format", cluster.get_drive_path("target-1"), config=config_path, force=True)


def test_missing_drive_that_no_group_needs_does_not_block_a_recovery(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("volume", "4M")
    fill_volume(cluster, "volume", 4 * MIB)
    format_drive_of_replaced_target(cluster)
    start_processes(cluster, "target-1")
    wait_for_status_text(cluster, "drive_missing")
    # The leader updates the target list each second. A revocation returns once a majority has stored both.
    time.sleep(2)
    cluster.run("credential", "revoke", 12345)

    cluster.kill("manager-1")
    erase_metadata(cluster)
    start_processes(cluster, "manager-1")
    wait_for_running_targets(cluster, 3)
    cluster.run("cluster", "recover-metadata")
    cluster.wait_until_healthy()
    check_volume(cluster, "volume", 4 * MIB)


def test_recovery_without_a_formatted_drive_does_not_advise_to_start_its_running_target(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("volume", "4M")
    fill_volume(cluster, "volume", 4 * MIB)
    format_drive_of_replaced_target(cluster)

    # No manager has seen the target run without that drive.
    cluster.kill("manager-1")
    erase_metadata(cluster)
    start_processes(cluster, "target-1", "manager-1")
    wait_for_running_targets(cluster, 3)
    refusal = cluster.run("cluster", "recover-metadata", check=False)
    assert "--allow-missing-targets" in refusal.stderr
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    cluster.wait_until_healthy()
    check_volume(cluster, "volume", 4 * MIB)

    assert "(target-1); start their targets" not in refusal.stderr
    assert "formatted drives of the running target-1" in refusal.stderr

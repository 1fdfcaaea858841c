"""A manager that has lost its metadata and meets only blank targets confirms nothing about the others."""

from frontend_support import Daemon
from harness.machine import wait_until
from maintenance_support import format_drive, start_with_one_group
from metadata_support import wait_for_running_targets
from operations_support import assert_refused
from recovery_support import erase_metadata, recover_with_all_targets


def restart_with_blank_targets(start_cluster):
    """Returns the cluster, and the stopped targets that hold the volume."""
    cluster, mirror_ids = start_with_one_group(start_cluster, targets=4)
    blank_ids = set(cluster.list_process_ids("target")) - set(mirror_ids)
    cluster.kill(*cluster.list_process_ids())
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    for target_id in blank_ids:
        assert format_drive(cluster, target_id, skip_last_copy_check=True).returncode == 0
        cluster.start(only=target_id)
    wait_until(lambda: cluster.get_status()["shard_count"] == 2, "the blank targets")
    return cluster, mirror_ids


def test_format_is_refused_for_a_drive_of_the_lost_history(start_cluster):
    cluster, (mirror_id, _) = restart_with_blank_targets(start_cluster)
    cluster.run("cluster", "bootstrap")
    cluster.create_volume("data", "4M")
    assert_refused(format_drive(cluster, mirror_id), "may have lost its metadata")


def test_format_is_permitted_for_a_removed_drive_with_old_replicas(start_cluster):
    cluster, (removed_id, _) = start_with_one_group(start_cluster, targets=4)
    cluster.kill(removed_id)
    cluster.wait_until_removed(removed_id, "data")
    cluster.wait_until_healthy()
    cluster.run("target", "remove", removed_id, cluster=cluster.directory / "client.toml")
    assert format_drive(cluster, removed_id).returncode == 0


def test_stop_and_node_fence_are_refused_on_an_empty_store(start_cluster):
    cluster, _ = restart_with_blank_targets(start_cluster)
    for command in (["cluster", "stop"], ["node", "fence", "writer"]):
        assert_refused(cluster.run(*command, check=False), "store is empty")


def test_stop_fails_without_the_list_of_issued_credentials(start_cluster):
    cluster, _ = restart_with_blank_targets(start_cluster)
    result = cluster.run("cluster", "stop", cluster=cluster.directory / "client.toml", check=False)
    assert result.returncode == 1


def test_revocation_fails_beside_blank_targets(start_cluster):
    cluster, _ = restart_with_blank_targets(start_cluster)
    result = cluster.run("credential", "revoke", 12345, check=False)
    assert result.returncode == 1


def test_revocation_succeeds_after_the_missed_targets_have_returned(start_cluster):
    cluster, mirror_ids = start_with_one_group(start_cluster, targets=4)
    cluster.kill(*set(cluster.list_process_ids()) - set(mirror_ids))
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    assert_refused(cluster.run("credential", "revoke", 12345, check=False), "recovery missed")
    cluster.start()
    wait_for_running_targets(cluster, 4)
    result = cluster.run("credential", "revoke", 12345, check=False)
    assert result.returncode == 0


def test_lost_metadata_without_targets_is_not_reported_as_an_empty_cluster(start_cluster):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    cluster.kill(*cluster.list_process_ids())
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    health = cluster.get_status()["health"]
    result = cluster.run("volume", "show", "data", check=False)
    assert_refused(cluster.run("volume", "create", "data", size="1M", check=False), "targets")
    cluster.start()
    recover_with_all_targets(cluster)
    assert cluster.show_volume("data")["name"] == "data"
    assert health != "ok" and "does not exist" not in result.stderr


def test_refused_detach_completes_after_the_recovery(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster, targets=2)
    daemon = Daemon(cluster)
    daemon.attach("data")
    cluster.pause(*target_ids)
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    assert_refused(daemon.run("detach", "data", check=False), "store is empty")
    cluster.resume(*target_ids)
    wait_until(lambda: len(cluster.get_status()["targets"]) == 2, "the targets")
    assert_refused(cluster.run("cluster", "status", check=False), "no manager leads")
    cluster.run("cluster", "recover-metadata")
    wait_until(lambda: not cluster.show_volume("data")["attachments"], "the detach", timeout_seconds=30)


def test_bootstrap_is_refused_beside_the_drives_of_a_cluster(start_cluster):
    cluster, _ = start_with_one_group(start_cluster, targets=2)
    assert_refused(cluster.run("cluster", "bootstrap", check=False), "exists already")
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.start()
    wait_for_running_targets(cluster, 2)
    assert_refused(cluster.run("cluster", "bootstrap", check=False), "recover-metadata")


def test_new_cluster_can_be_stopped(start_cluster):
    assert "2 of 2 drives are sealed" in start_cluster(targets=2).run("cluster", "stop").stdout

"""Managers with old or incomplete metadata never serve a former replica."""

import shutil

import nbd
import pytest

from frontend_support import connect_nbd
from harness.machine import wait_until
from metadata_support import back_up_manager, read_block, restore_manager, wait_for_status_text, write_block
from operations_support import assert_refused, issue_credential, write_client_config
from recovery_support import BLOCK_SIZE, erase_metadata, make_block, recover_with_all_targets


def attempt_attach(cluster, /, **options):
    socket_path = cluster.work_directory / "refused.sock"
    return cluster.run("serve", "data", nbd=socket_path, mode="read-only", check=False, **options)


def start_with_former_replica(start_cluster, target_count):
    """Returns the cluster and a target that is cut off, has stayed up, and holds the block "old".

    The manager's backup still names that replica. The current ones hold "new"."""
    cluster = start_cluster(targets=target_count)
    cluster.create_volume("data", size="128K")
    # Sends every target a revision. Release 1.0.0 stores only the first, which must precede the backup.
    cluster.run("credential", "revoke", 12345)
    write_block(cluster, "old")
    former_id = cluster.get_replica_targets("data")[0]
    back_up_manager(cluster)
    cluster.network.cut([cluster.get_host(former_id)])
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    write_block(cluster, "new")
    return cluster, former_id


def test_managers_on_a_backup_refuse_to_lead_without_any_current_replica(start_cluster):
    cluster, former_id = start_with_former_replica(start_cluster, 7)
    current_ids = cluster.get_replica_targets("data")
    other_ids = set(cluster.list_process_ids("target")) - {former_id, *current_ids}
    cluster.kill("manager-1", *current_ids, *other_ids)
    restore_manager(cluster)
    cluster.network.allow_new_connections()
    for process_id in ["manager-1", *other_ids]:
        cluster.start(only=process_id)
    wait_for_status_text(cluster, "recover-metadata")
    assert_refused(attempt_attach(cluster), "recover-metadata")

    cluster.start()
    recover_with_all_targets(cluster)
    assert read_block(cluster) == make_block("new", 0)


def test_revoked_manager_cannot_lead_the_target_that_missed_the_revocation(start_cluster, work_directory):
    cluster, former_id = start_with_former_replica(start_cluster, 4)
    # These two never learn of the revocation.
    node_config = write_client_config(cluster, issue_credential(cluster, "client", "reader"))
    observer_config = write_client_config(cluster, issue_credential(cluster, "administrator", "observer"))
    manager_directory = cluster.directory / "manager-1"
    credentials = cluster.run_json("credential", "list")["credentials"]
    (old_serial,) = [entry["serial"] for entry in credentials if entry["principal"] == "manager:manager-1"]
    cluster.kill("manager-1")
    issue_credential(cluster, "manager", "manager-1").rename(next(manager_directory.glob("*.pem")))
    cluster.start(only="manager-1")
    cluster.run("credential", "revoke", old_serial)
    cluster.kill("manager-1")
    shutil.copytree(manager_directory, work_directory / "current")
    restore_manager(cluster)
    (manager_directory / "log").write_text("")
    cluster.network.allow_new_connections()
    cluster.start(only="manager-1")
    wait_until(lambda: f"{former_id} shard 0 registered" in cluster.read_log("manager-1"), "the registration")
    wait_for_status_text(cluster, "until a majority of the targets", cluster=observer_config)
    assert_refused(attempt_attach(cluster, cluster=node_config), "until a majority of the targets")

    cluster.kill("manager-1")
    (work_directory / "current").rename(work_directory / "backup")
    restore_manager(cluster)
    cluster.start()
    assert read_block(cluster) == make_block("new", 0)


@pytest.mark.parametrize("are_targets_lost", [False, True])
def test_forced_recovery_does_not_serve_a_former_replica(start_cluster, are_targets_lost):
    cluster, _ = start_with_former_replica(start_cluster, 5)
    cluster.kill("manager-1", *cluster.get_replica_targets("data"))
    erase_metadata(cluster)
    cluster.network.allow_new_connections()
    cluster.start(only="manager-1")
    wait_until(
        lambda: [target["state"] for target in cluster.get_status()["targets"]].count("up") == 3,
        "the running targets",
    )
    assert_refused(cluster.run("cluster", "recover-metadata", check=False), "--allow-missing-targets")
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    wait_for_status_text(cluster, "the metadata recovery did not reach")

    if are_targets_lost:
        result = cluster.run("volume", "salvage", "data", accept_total_loss=True)
        assert "131072 bytes could not be proved" in result.stdout
        with pytest.raises(nbd.Error):
            read_block(cluster)
    else:
        cluster.start()
        wait_for_status_text(cluster, "recover-metadata")
        recover_with_all_targets(cluster)
        assert read_block(cluster) == make_block("new", 0)


def test_drives_keep_revocations_for_a_metadata_recovery(cluster):
    cluster.create_volume("data")
    revoked_config, operator_config = (
        write_client_config(cluster, issue_credential(cluster, "administrator", name))
        for name in ["revoked", "operator"]
    )
    cluster.run("credential", "revoke", "administrator:revoked")
    cluster.kill(*cluster.list_process_ids())
    erase_metadata(cluster)
    cluster.start()
    assert_refused(cluster.run("cluster", "recover-metadata", cluster=revoked_config, check=False), "revoked")
    # This configuration has no access to the list in the cluster's directory.
    cluster.run("cluster", "recover-metadata", cluster=operator_config)
    cluster.wait_until_healthy()
    assert_refused(cluster.run("volume", "list", cluster=revoked_config, check=False), "has been revoked")


def test_operator_replaces_one_of_two_targets(start_cluster):
    cluster = start_cluster(targets=2)
    cluster.create_volume("data", size="128K")
    write_block(cluster, "old")
    cluster.network.cut([cluster.get_host("target-1")])
    wait_for_status_text(cluster, "cluster confirm-metadata")
    reader = connect_nbd(cluster.serve("data", mode="read-only").get_uri())
    assert reader.pread(BLOCK_SIZE, 0) == make_block("old", 0)
    assert "target-1" in cluster.run("cluster", "confirm-metadata").stdout
    cluster.start(targets=3)
    cluster.wait_until_healthy()
    write_block(cluster, "new")
    assert reader.pread(BLOCK_SIZE, 0) == make_block("new", 0)

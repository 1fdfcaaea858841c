"""The reach of a revocation, of an expiry and of the audit log."""

import os
import shutil
import time

from drive_support import read_block
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK, wait_until
from maintenance_support import start_with_one_group, wait_for_target_state
from operations_support import assert_refused, issue_credential, write_client_config

REVOKED_MANAGER_ERROR = "manager-1 has been revoked"


def revoke_manager(cluster):
    """Replaces its credential. Returns the old serial, and a function that starts the old manager."""
    directory, backup_directory = cluster.directory / "manager-1", cluster.work_directory / "backup"
    credentials = cluster.run_json("credential", "list")["credentials"]
    (serial,) = [entry["serial"] for entry in credentials if entry["principal"] == "manager:manager-1"]
    cluster.kill("manager-1")
    shutil.copytree(directory, backup_directory)
    issue_credential(cluster, "manager", "manager-1").rename(next(directory.glob("*.pem")))
    cluster.start()
    cluster.run("credential", "revoke", serial)

    def start_revoked_manager():
        cluster.kill("manager-1")
        shutil.rmtree(directory)
        backup_directory.rename(directory)
        cluster.start(only="manager-1")

    return serial, start_revoked_manager


def test_node_with_an_unwritable_credential_directory_refuses_a_revoked_manager(start_cluster):
    cluster = start_cluster(targets=2)
    config_path = write_client_config(cluster, issue_credential(cluster, "administrator", "node"))
    # Root could write to a read-only directory.
    (config_path.parent / "revoked-serials.txt").symlink_to("/nonexistent/revoked-serials.txt")
    cluster.create_volume("data", "1M")
    serial, start_revoked_manager = revoke_manager(cluster)
    server = cluster.serve("data", cluster=config_path)

    def is_serial_saved():
        return any(
            serial in path.read_text() for path in cluster.work_directory.glob("persistent/*/revoked-*")
        )

    wait_until(is_serial_saved, "the list in the persistent directory")
    assert server.terminate() == 0
    start_revoked_manager()
    assert_refused(cluster.run("cluster", "status", cluster=config_path, check=False), REVOKED_MANAGER_ERROR)


@known_issue("a process that no leader has reached since the revocation of a manager accepts that manager")
def test_peer_that_has_missed_the_revocation_refuses_the_manager(start_cluster):
    cluster = start_cluster(targets=2)
    config_path = write_client_config(cluster, issue_credential(cluster, "viewer", "absent"))
    _, start_revoked_manager = revoke_manager(cluster)
    start_revoked_manager()
    result = cluster.run("cluster", "status", cluster=config_path, json=True, check=False)
    assert (
        '"leader": "manager-1"' in result.stdout.replace('":"', '": "')
        or REVOKED_MANAGER_ERROR in result.stderr
    )
    with expect_defect():
        assert REVOKED_MANAGER_ERROR in result.stderr


@known_issue("a revoked node keeps its access while the managers reach no replica of a group")
def test_revoked_node_cannot_read_from_targets_that_are_cut_from_the_manager(start_cluster):
    cluster, mirror_ids = start_with_one_group(start_cluster)
    config_path = write_client_config(cluster, issue_credential(cluster, "client", "retired"))
    handle = connect_nbd(cluster.serve("data", node="retired", cluster=config_path).get_uri())
    assert read_block(handle, 0)
    manager_host = cluster.get_host("manager-1")
    cluster.network.cut([cluster.get_host(target_id) for target_id in mirror_ids], [manager_host])
    for target_id in mirror_ids:
        wait_for_target_state(cluster, target_id, "down")
    assert_refused(
        cluster.run("credential", "revoke", "client:retired", yes=True, check=False), "stays valid on"
    )
    data = read_block(handle, 0)
    with expect_defect():
        assert data is None


def test_open_connection_ends_when_its_credential_expires(start_cluster):
    cluster = start_cluster(targets=2)
    cluster.run(
        "credential", "issue", "viewer", "guest", lifetime="10s", output_directory=cluster.work_directory
    )
    config_path = write_client_config(cluster, cluster.work_directory / "guest.pem")
    top = cluster.spawn("top", [TWINBLOCK, "top", "--cluster", config_path])

    def count_tables():
        return top.stdout_path.read_text().count("READS/S")

    wait_until(
        lambda: "has expired" in cluster.run("status", cluster=config_path, check=False).stderr, "the expiry"
    )
    table_count = count_tables()
    assert table_count > 0
    wait_until(lambda: count_tables() > table_count + 1 or top.stderr_path.read_text(), "two more queries")
    assert count_tables() <= table_count + 1
    assert "has expired" in top.stderr_path.read_text()


def test_reply_to_a_change_waits_for_its_audit_entry_but_not_for_a_hung_disk(start_cluster):
    cluster = start_cluster(targets=2)
    audit_path = cluster.directory / "manager-1/audit.log"
    audit_path.unlink()
    os.mkfifo(audit_path)
    start_time = time.monotonic()
    cluster.create_volume("data", "1M")
    assert time.monotonic() - start_time >= 5
    assert '"command":"create_volume"' in audit_path.read_text()

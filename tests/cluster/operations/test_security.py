"""Each refusal of the control plane, as a user with the wrong credential meets it."""

import shutil
import socket
import stat
import struct

import nbd
import pytest

from frontend_support import connect_nbd
from harness.machine import wait_until
from operations_support import (
    assert_refused,
    create_tls_context,
    get_manager,
    issue_credential,
    wait_for_audit_entry,
    write_client_config,
)

# Field numbers of ControlMessage.
HELLO_FIELD, REGISTER_SHARD_FIELD = 3, 10
# The first byte after the TLS handshake.
ENCRYPTED_MODE = b"E"


def create_config(cluster, role, name):
    return write_client_config(cluster, issue_credential(cluster, role, name))


def attempt_attach(cluster, config_path, **options):
    socket_path = cluster.work_directory / "refused.sock"
    return cluster.run("serve", "data", nbd=socket_path, cluster=config_path, check=False, **options)


def connect_socket(address):
    host, port = address.split(":")
    return socket.create_connection((host, int(port)), timeout=60)


def frame_message(field_number, content):
    tag = field_number << 3 | 2
    message = bytes([tag] if tag < 128 else [tag & 127 | 128, tag >> 7]) + bytes([len(content)]) + content
    return struct.pack("<I", len(message)) + message


def send_control_messages(cluster, credential_path, *messages):
    """Returns all that the manager sends before it closes the connection."""
    context = create_tls_context(cluster, credential_path)
    with context.wrap_socket(connect_socket(get_manager(cluster)["address"])) as connection:
        connection.sendall(ENCRYPTED_MODE)
        connection.recv(1)
        connection.sendall(b"".join(messages))
        return connection.makefile("rb").read()


@pytest.mark.sanitizer
@pytest.mark.parametrize("role", ["client", "target", "manager"])
def test_only_an_administrator_administers(cluster, role):
    cluster.create_volume("data")
    cluster.serve("data", node="owner")
    config_path = create_config(cluster, role, "other")
    commands = [
        "volume create x --size 1M",
        "volume resize data --size 1G",
        "volume update data --allow-all-nodes",
        "volume delete data",
        "volume fence data --node owner",
        "volume salvage data",
        "target stop target-1",
        "target drain target-1",
        "cluster rebalance",
        "cluster recover-metadata",
        "credential revoke 1",
    ]
    if role != "manager":
        commands += ["cluster status", "volume list", "volume verify data"]
    for command in commands:
        assert_refused(cluster.run(*command.split(), cluster=config_path, check=False), "permission denied")
    assert [attachment["node"] for attachment in cluster.show_volume("data")["attachments"]] == ["owner"]
    assert all(target["state"] == "up" for target in cluster.get_status()["targets"])
    wait_for_audit_entry(cluster, principal=f"{role}:other", command="recover_metadata")


def test_a_node_attaches_only_as_itself_and_where_it_is_allowed(cluster):
    cluster.create_volume("data", allow_nodes="node-1")
    server = cluster.serve("data", cluster=create_config(cluster, "client", "node-1"))
    config_path = create_config(cluster, "client", "node-2")
    assert_refused(attempt_attach(cluster, config_path, preempt=True), "node-2")
    assert_refused(attempt_attach(cluster, config_path, preempt=True, node="node-1"), "permission denied")
    assert_refused(
        attempt_attach(cluster, create_config(cluster, "target", "node-1"), node="node-1"),
        "permission denied",
    )
    connect_nbd(server.get_uri()).pwrite(bytes(4096), 0)


def test_a_client_cannot_pose_as_a_target_or_a_manager(cluster):
    credential_path = issue_credential(cluster, "client", "target-1")
    hello = frame_message(HELLO_FIELD, b"\x08\x01\x20\x02")  # Versions 1 to 2.
    registration = frame_message(REGISTER_SHARD_FIELD, b"\x08\x01\xd8\x05\x01")  # supports_fence_history
    reply = send_control_messages(cluster, credential_path, hello, registration)
    assert b"may not act as a target" in reply
    assert cluster.get_target_status("target-1")["state"] == "up"

    # A peer with a valid certificate of another role is not taken for a manager.
    config_path = create_config(cluster, "administrator", "operator")
    target_address = cluster.get_target_status("target-1")["addresses"][0]
    config_path.write_text(config_path.read_text().replace(get_manager(cluster)["address"], target_address))
    assert_refused(cluster.run("volume", "list", cluster=config_path, check=False), "is not a manager")


def test_an_unknown_protocol_version_is_refused(cluster):
    reply = send_control_messages(
        cluster, cluster.directory / "administrator.pem", frame_message(HELLO_FIELD, b"\x08\x63")
    )
    assert b"version 99" in reply


def test_a_credential_of_another_cluster_is_refused(cluster):
    other_directory = cluster.work_directory / "other"
    cluster.run("cluster", "init", other_directory, managers=get_manager(cluster)["address"])
    assert_refused(cluster.run("volume", "list", cluster=other_directory, check=False), "certificate")


def test_revocation_ends_access_and_survives_a_restart(cluster):
    cluster.create_volume("data")
    node_config, operator_config = create_config(cluster, "client", "node-1"), create_config(
        cluster, "administrator", "operator"
    )
    handle = connect_nbd(cluster.serve("data", cluster=node_config).get_uri())
    handle.pwrite(bytes(4096), 0)
    cluster.run("volume", "list", cluster=operator_config)
    assert_refused(cluster.run("credential", "revoke", "administrator:administrator", check=False), "in use")
    assert_refused(cluster.run("credential", "revoke", "client:nobody", check=False), "no credential")
    for principal in ["client:node-1", "administrator:operator", "target:target-4"]:
        cluster.run("credential", "revoke", principal)

    def is_write_refused():
        try:
            handle.pwrite(bytes(4096), 0)
        except nbd.Error:
            return True

    wait_until(is_write_refused, "the refusal of a write")
    wait_until(lambda: cluster.get_target_status("target-4")["state"] == "down", "the removal of target-4")
    cluster.kill("manager-1")
    cluster.start()
    assert_refused(cluster.run("volume", "list", cluster=operator_config, check=False), "revoked")
    assert_refused(attempt_attach(cluster, node_config), "revoked")
    cluster.serve("data", cluster=create_config(cluster, "client", "node-1"), preempt=True)


def test_revocation_survives_the_loss_of_the_metadata(cluster):
    cluster.create_volume("data")
    config_path = create_config(cluster, "administrator", "operator")
    cluster.run("credential", "revoke", "administrator:operator")
    credentials = cluster.run_json("credential", "list")["credentials"]
    assert [entry["principal"] for entry in credentials if entry["revoked"]] == ["administrator:operator"]
    cluster.run("cluster", "down", cluster.directory)
    for path in cluster.directory.glob("manager-1/metadata.db*"):
        path.unlink()
    cluster.start()
    cluster.run("cluster", "recover-metadata")
    assert cluster.show_volume("data")["name"] == "data"
    assert_refused(cluster.run("volume", "list", cluster=config_path, check=False), "revoked")


def test_revoked_standby_is_refused_and_never_leads(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    server = cluster.serve(cluster.create_volume("data"))
    leader_id = cluster.get_leader()
    revoked_id, standby_id = sorted(set(cluster.list_process_ids("manager")) - {leader_id})
    assert_refused(cluster.run("credential", "revoke", f"manager:{leader_id}", check=False), "first stop it")
    cluster.run("credential", "revoke", f"manager:{revoked_id}")
    refusal = f"credential manager:{revoked_id} has been revoked"
    wait_until(lambda: refusal in cluster.read_log("target-1"), "the target's refusal")
    wait_until(lambda: refusal in server.stderr_path.read_text(), "the node's refusal")

    cluster.kill(standby_id, leader_id)
    wait_until(lambda: not cluster.is_running(revoked_id), "the exit of the revoked manager")
    log = cluster.read_log(revoked_id)
    assert "is revoked; install a new one" in log and "begins term" not in log
    cluster.start(only=standby_id)
    cluster.wait_until_healthy()
    connect_nbd(server.get_uri()).pwrite(bytes(4096), 0)


def count_peers(cluster, config_path):
    status = cluster.run_json("cluster", "status", cluster=config_path)
    return status["node_count"] + sum(target["state"] == "up" for target in status["targets"])


def test_peers_refuse_a_revoked_manager_whose_metadata_lacks_the_revocation(cluster, work_directory):
    server = cluster.serve(cluster.create_volume("data"))
    observer_config = create_config(cluster, "administrator", "observer")  # Never learns of the revocation.
    manager_directory, backup_directory = cluster.directory / "manager-1", work_directory / "backup"
    credentials = cluster.run_json("credential", "list")["credentials"]
    (old_serial,) = [entry["serial"] for entry in credentials if entry["principal"] == "manager:manager-1"]
    cluster.kill("manager-1")
    shutil.copytree(manager_directory, backup_directory)
    issue_credential(cluster, "manager", "manager-1").rename(next(manager_directory.glob("*.pem")))
    cluster.start()
    wait_until(lambda: count_peers(cluster, observer_config) == 5, "the four targets and the node")
    cluster.run("credential", "revoke", old_serial)
    # The manager sends the revocation before it answers a later request.
    cluster.show_volume("data")
    list_path = cluster.directory / "target-1" / "revoked-serials.txt"
    wait_until(lambda: list_path.exists() and old_serial in list_path.read_text(), "the target's list")
    cluster.kill("manager-1")

    shutil.rmtree(manager_directory)
    backup_directory.rename(manager_directory)
    cluster.start()
    for path in [server.stderr_path, *cluster.directory.glob("target-*/log")]:
        wait_until(lambda: "manager-1 has been revoked" in path.read_text(), f"the refusal in {path}")
    wait_until(lambda: count_peers(cluster, observer_config) == 0, "the absence of every peer")
    connect_nbd(server.get_uri()).pwrite(bytes(4096), 0)

    # Processes that start now have never received the list from a leader.
    refusal = "manager-1 has been revoked"
    cluster.kill("target-1")
    refusal_count = cluster.read_log("target-1").count(refusal)
    cluster.start(only="target-1")
    wait_until(lambda: cluster.read_log("target-1").count(refusal) > refusal_count, "the restarted target")
    assert count_peers(cluster, observer_config) == 0
    assert_refused(cluster.run("volume", "list", check=False), refusal)
    assert_refused(attempt_attach(cluster, create_config(cluster, "client", "new-node")), refusal)


def test_secrets_are_private_and_never_logged(start_cluster, monkeypatch):
    monkeypatch.setenv("TWINBLOCK_LOG_LEVEL", "trace")
    cluster = start_cluster(targets=2)
    cluster.serve(cluster.create_volume("data"))
    entry = wait_for_audit_entry(
        cluster, principal="administrator:administrator", command="create_volume", result="ok"
    )
    assert entry["arguments"]["name"] == "data"

    config_path = create_config(cluster, "administrator", "operator")
    key_paths = list(cluster.work_directory.rglob("*.pem"))
    audit_path = cluster.directory / "manager-1" / "audit.log"
    for path in [
        *key_paths,
        audit_path,
        audit_path.with_name("metadata.db"),
        cluster.get_drive_path("target-1"),
    ]:
        assert stat.S_IMODE(path.stat().st_mode) == 0o600, path
    logs = "".join(path.read_text() for path in [*cluster.list_log_paths(), audit_path])
    assert len(key_paths) == 6 and not any(path.read_text().splitlines()[2] in logs for path in key_paths)

    config_path.with_suffix(".pem").chmod(0o640)
    assert_refused(cluster.run("volume", "list", cluster=config_path, check=False), "operator.pem")


def test_oversized_http_requests_are_refused_before_they_are_stored(cluster):
    for header, expected_status in [
        (b"Content-Length: 1000000000", b"413"),
        (b"Padding: " + b"x" * 9000, b"400"),
    ]:
        with connect_socket(get_manager(cluster)["metrics_address"]) as connection:
            connection.sendall(b"GET /metrics HTTP/1.1\r\n" + header + b"\r\n\r\n")
            assert connection.recv(12) == b"HTTP/1.1 " + expected_status


def test_silent_unauthenticated_connections_are_closed(cluster):
    manager, target = get_manager(cluster), cluster.get_target_status("target-1")
    addresses = [
        manager["address"],
        manager["api_address"],
        manager["metrics_address"],
        target["addresses"][0],
    ]
    connections = [connect_socket(address) for address in addresses for _ in range(20)]
    cluster.verify_volume(cluster.create_volume("data"))
    for connection in connections:
        with connection:
            assert connection.recv(1) == b""

"""A viewer, a provisioner and a reader can neither delete a volume nor take it from its node."""

import time

import nbd
import pytest

from frontend_support import connect_nbd
from operations_support import ApiClient, assert_refused, issue_credential, write_client_config

BLOCK = b"a" * 4096
DESTRUCTIVE_COMMANDS = [
    ["volume", "delete", "unattached"],
    ["volume", "delete", "unattached", "--retain", "1h"],
    ["volume", "rename", "unattached", "other"],
    ["volume", "fence", "data", "--node", "production"],
    ["node", "fence", "production"],
    ["target", "drain", "target-1"],
    ["cluster", "stop"],
]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster()
    cluster.create_volume("unattached", "4M")
    cluster.create_volume("data", "4M")
    return cluster


def issue_config(cluster, role):
    return write_client_config(cluster, issue_credential(cluster, role, "restricted"))


@pytest.mark.parametrize("role", ["viewer", "provisioner", "reader"])
def test_role_cannot_delete_fence_or_preempt(cluster, role):
    handle = connect_nbd(cluster.serve("data", node="production").get_uri())
    options = {"cluster": issue_config(cluster, role), "check": False}
    socket_path = cluster.work_directory / "restricted.socket"
    preemption = ["serve", "data", "--preempt", "--node", "restricted", "--nbd", socket_path]
    for arguments in [*DESTRUCTIVE_COMMANDS, preemption]:
        assert_refused(cluster.run(*arguments, **options), "permission denied")
    handle.pwrite(BLOCK, 0)
    cluster.show_volume("unattached")


def test_viewer_reads_and_changes_nothing(cluster):
    credential_path = issue_credential(cluster, "viewer", "dashboard")
    options = {"cluster": write_client_config(cluster, credential_path)}
    assert cluster.run_json("cluster", "status", **options)["health"] == "ok"
    assert len(cluster.run_json("volume", "list", **options)["volumes"]) == 2
    result = cluster.run("volume", "create", "new", size="4M", check=False, **options)
    assert_refused(result, "permission denied")
    assert cluster.run("volume", "verify", "data", check=False, **options).returncode == 1
    token = cluster.run("credential", "token", **options).stdout.strip()
    assert ApiClient(cluster, token=token).send_request("GET", "/v1/status")[0] == 200
    assert ApiClient(cluster, credential_path).send_request("DELETE", "/v1/volumes/data")[0] == 403


def test_viewer_expires(cluster):
    cluster.run("credential", "issue", "viewer", "guest", lifetime=1, output_directory=cluster.work_directory)
    time.sleep(2)
    config_path = write_client_config(cluster, cluster.work_directory / "guest.pem")
    assert_refused(
        cluster.run("volume", "list", cluster=config_path, check=False), "viewer guest has expired"
    )


def test_provisioner_creates_and_grows_volumes(cluster):
    config_path = issue_config(cluster, "provisioner")
    cluster.run("volume", "create", "new", size="4M", cluster=config_path)
    cluster.run("volume", "resize", "new", size="+4M", cluster=config_path)
    assert cluster.show_volume("new")["size_bytes"] == 8 << 20


def test_reader_reads_beside_the_writer(cluster):
    writer = connect_nbd(cluster.serve("data", node="production").get_uri())
    writer.pwrite(BLOCK, 0)
    server = cluster.serve(
        "data", node="restricted", mode="read-only", preempt=True, cluster=issue_config(cluster, "reader")
    )
    reader = connect_nbd(server.get_uri())
    assert reader.pread(len(BLOCK), 0) == BLOCK
    with pytest.raises(nbd.Error):
        reader.pwrite(BLOCK, 0)
    writer.pwrite(BLOCK, 0)


def test_provisioner_cannot_remove_a_protection(cluster):
    credential_path = issue_credential(cluster, "provisioner", "restricted")
    config_path = write_client_config(cluster, credential_path)
    cluster.run("volume", "update", "data", "--no-protect", cluster=config_path)
    cluster.run("volume", "update", "data", "--protect", cluster=config_path)
    refusal = cluster.run("volume", "update", "data", "--no-protect", cluster=config_path, check=False)
    assert_refused(refusal, "may not remove the protection")
    body = {"is_protected": False, "size_bytes": 8 << 20}
    assert ApiClient(cluster, credential_path).send_request("PATCH", "/v1/volumes/data", body)[0] == 403
    volume = cluster.show_volume("data")
    assert volume["is_protected"] and volume["size_bytes"] == 4 << 20

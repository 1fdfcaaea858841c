"""The steps of docs/guide/deployment.md, with the example files and a loopback address for each server."""

import contextlib
import json
import os

import pytest

from frontend_support import make_fio_command, run_program
from harness.cluster import Cluster
from harness.machine import REPOSITORY_DIRECTORY, TWINBLOCK, wait_until
from harness.network import enter_network_namespace
from operations_support import assert_refused

MANAGER_ADDRESS = "127.1.0.1:7400"
TARGET_NAMES = ["store-1", "store-2", "store-3"]


class Deployment:
    def __init__(self, cluster):
        self.cluster, self.servers = cluster, {}
        self.directory = cluster.work_directory
        cluster.run("cluster", "init", cluster.directory, managers=MANAGER_ADDRESS)
        self.write_config("manager", "manager-a", {"/var/log/twinblock/": "", "/var/lib/twinblock/": ""})
        self.write_config("client", "node-1", {})
        for number, name in enumerate(TARGET_NAMES, 1):
            host = f"127.3.0.{number}"
            changes = {
                "10.0.1.1": host,
                "0.0.0.0": host,
                "rack-1": f"rack-{number}",
                "/dev/disk/by-id/nvme": name,
            }
            self.write_config("target", name, changes)

    def get_config_path(self, name):
        return self.directory / f"{name}.toml"

    def write_config(self, role, name, changes):
        self.cluster.run("credential", "issue", role, name, output_directory=self.directory)
        text = (REPOSITORY_DIRECTORY / "packaging" / "examples" / f"{role}.toml").read_text()
        managers = '"10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"'
        for old, new in {managers: f'"{MANAGER_ADDRESS}"', f"{role}.pem": f"{name}.pem", **changes}.items():
            text = text.replace(old, new)
        self.get_config_path(name).write_text(text)

    def start_server(self, name):
        role = "target" if name in TARGET_NAMES else "manager"
        command = [TWINBLOCK, role, "run", "--config", self.get_config_path(name)]
        self.servers[name] = self.cluster.spawn(name, command)

    def count_drives(self, state):
        targets = self.cluster.get_status()["targets"]
        return sum(drive["state"] == state for target in targets for drive in target["drives"])


@pytest.fixture
def deployment(work_directory):
    with enter_network_namespace() as network, contextlib.closing(
        Cluster(work_directory, network)
    ) as cluster:
        yield Deployment(cluster)


def restart_on_request(deployment, request_path, command):
    """Stands in for systemd: restarts each server that the --exec command has named in request_path."""
    requests = []

    def serve_request():
        if request_path.exists():
            requests.append(request_path.read_text().split())
            assert deployment.servers[requests[-1][1]].terminate() == 0
            deployment.start_server(requests[-1][1])
            request_path.unlink()
        return not command.is_running()

    wait_until(serve_request, "the rolling restart", timeout_seconds=120)
    return requests


def test_from_bare_servers_to_a_volume_and_a_rolling_restart(deployment):
    cluster = deployment.cluster
    deployment.start_server("manager-a")
    for name in TARGET_NAMES:
        paths = [deployment.directory / f"{name}-{suffix}" for suffix in ("first", "second")]
        cluster.run("drive", "format", paths[0], size="512M", config=deployment.get_config_path(name))
        run_program("truncate", "--size=512M", paths[1])
        deployment.start_server(name)
    # A target never formats a drive by itself.
    wait_until(lambda: deployment.count_drives("up") == deployment.count_drives("failed") == 3, "the drives")
    assert os.stat(paths[1]).st_blocks == 0
    status = cluster.get_status()
    assert [(manager["id"], manager["leader"]) for manager in status["managers"]] == [("manager-a", True)]
    assert "pid" not in status["targets"][0]

    cluster.run("cluster", "bootstrap")
    cluster.create_volume("data", size="64M", allow_nodes="node-1")
    server = cluster.serve("data", cluster=deployment.get_config_path("node-1"))
    load = cluster.spawn(
        "fio", make_fio_command(server.get_uri(), "--size=8M", "--loops=100000", "--rate_iops=2000")
    )

    assert_refused(cluster.run("cluster", "restart", check=False), "--exec")
    assert_refused(
        cluster.run("target", "restart", "store-1", exec="false", check=False), "failed for store-1"
    )
    cluster.wait_until_healthy()
    request_path = deployment.directory / "request"
    script = (
        f'echo "$TWINBLOCK_ROLE $TWINBLOCK_ID $TWINBLOCK_HOST" > {request_path}.new; '
        f"mv {request_path}.new {request_path}; while [ -e {request_path} ]; do sleep 0.02; done"
    )
    command = cluster.spawn("restart", [TWINBLOCK, "cluster", "restart", "--json", "--exec", script])
    assert restart_on_request(deployment, request_path, command) == [
        ["manager", "manager-a", "127.1.0.1"]
    ] + [["target", name, f"127.3.0.{number}"] for number, name in enumerate(TARGET_NAMES, 1)]
    assert json.loads(command.stdout_path.read_text()) == {"message": "every process has restarted"}
    load.assert_running()
    load.terminate()
    cluster.verify_volume("data")


def test_configuration_errors_name_the_file_line_and_key(deployment):
    def check_config(role, name, old, new):
        text = deployment.get_config_path(name).read_text().replace(old, new)
        path = deployment.get_config_path("edited")
        path.write_bytes(b"\xef\xbb\xbf" + text.replace("\n", "\r\n").encode())
        line_number = text[: text.rindex(new)].count("\n") + 1
        return deployment.cluster.run(role, "run", config=path, check=False), f"{path}:{line_number}: key"

    for role, name, old, new, key in [
        ("target", "store-1", "rack =", "rak =", "rak"),
        ("target", "store-1", '"rack-1"', '"rack 1"', "rack"),
        ("target", "store-1", "127.3.0.1:7410", "127.3.0.1:port", "listen"),
        ("target", "store-1", "127.3.0.1:7410", "0.0.0.0:7410", "listen"),
        ("target", "store-1", f'["{MANAGER_ADDRESS}"]', f'"{MANAGER_ADDRESS}"', "managers"),
        ("manager", "manager-a", "# [etcd]", "overcommit = 0", "overcommit"),
    ]:
        result, location = check_config(role, name, old, new)
        assert_refused(result, f'{location} "{key}"')
    result, _ = check_config("target", "store-1", "store-1.pem", "node-1.pem")
    assert_refused(result, "expected the role target")
    check_arguments = ["target", "run", "--check", "--config", deployment.get_config_path("store-1")]
    for name in ("store-1-first", "store-1-second"):
        assert_refused(deployment.cluster.run(*check_arguments, check=False), name)
        (deployment.directory / name).touch()
    deployment.cluster.run(*check_arguments)


def test_authority_and_credentials_are_never_overwritten(deployment):
    cluster = deployment.cluster
    authority = (cluster.directory / "authority.pem").read_bytes()
    assert_refused(
        cluster.run("cluster", "init", cluster.directory, managers="host:1", check=False), "exists"
    )
    assert_refused(cluster.run("cluster", "up", cluster.directory, check=False), "exists")
    assert (cluster.directory / "authority.pem").read_bytes() == authority
    result = cluster.run(
        "credential", "issue", "client", "node-1", output_directory=deployment.directory, check=False
    )
    assert_refused(result, "exists")
    principals = [entry["principal"] for entry in cluster.run_json("credential", "list")["credentials"]]
    assert principals.count("client:node-1") == 1 and "target:store-3" in principals

"""Configuration files that a template has rendered, or that a container mounts."""

import json
import re
import subprocess

from operations_support import assert_refused

INVALID_HOSTS = ["${POD_IP}", "{{host}}", "10.0.0.1/24", "10.0.0.1 ", "store-1\n", "10.0.0.256", ".svc"]


def test_check_refuses_hosts_that_cannot_work(start_cluster):
    cluster = start_cluster(targets=2)
    path = cluster.directory / "target-1/config.toml"
    text = path.read_text()

    def check_value(key, value):
        path.write_text(f"{key} = {json.dumps(value)}\n" + re.sub(rf"(?m)^{key} =.*\n", "", text))
        return cluster.run("target", "run", "--check", config=path, check=False)

    for host in INVALID_HOSTS:
        assert_refused(check_value("advertised_host", host), "is not an IP address or a host name")
        assert_refused(check_value("listen", f"{host}:7100"), "listen")
        assert_refused(check_value("managers", [f"{host}:7400"]), "managers")
    for host in [*INVALID_HOSTS, "eth0", "10.0.0.1:0"]:
        assert_refused(check_value("source_address", host), "is not an IP address")
    for host in ["0.0.0.0", "::", "[::0]"]:
        assert_refused(check_value("advertised_host", host), "wildcard")
    for host in ["10.0.0.1", "fd00::1", "[fd00::1]", "fe80::1%eth0"]:
        assert check_value("source_address", host).returncode == 0
    for host in ["store_1.example.", "1st-store"]:
        assert check_value("advertised_host", host).returncode == 0


def test_drive_add_formats_nothing_if_the_configuration_is_a_mount_point(mount_namespace, start_cluster):
    cluster = start_cluster(targets=2)
    config_path, drive_path = cluster.directory / "target-1/config.toml", cluster.work_directory / "new.img"
    command = ("drive", "add", "target-1", drive_path, "--size", "512M")
    subprocess.run(["mount", "--bind", config_path, config_path], check=True)
    try:
        assert_refused(cluster.run(*command, check=False), "if the file is mounted")
    finally:
        subprocess.run(["umount", config_path], check=True)
    assert not drive_path.exists()
    cluster.run(*command)

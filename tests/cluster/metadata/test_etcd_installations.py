"""Managers on an etcd that `cluster up` has not configured, and `cluster up` with other versions of etcd."""

import json
import os
import re
import shutil
import subprocess

import pytest

from frontend_support import run_program
from harness.machine import wait_until


def move_manager_to_etcd(cluster, url, settings, client_keys=""):
    """Starts one member from a configuration file, and restarts the manager on it."""
    etcd_path = cluster.work_directory / "etcd.yml"
    urls = {"listen-client-urls": url, "advertise-client-urls": url}
    etcd_path.write_text(json.dumps({"data-dir": str(cluster.work_directory / "etcd"), **urls, **settings}))
    cluster.spawn("etcd", ["etcd", "--config-file", etcd_path])
    cluster.kill("manager-1")
    path = cluster.directory / "manager-1/config.toml"
    text = re.sub(r"database.*\n", "", path.read_text())
    path.write_text(f'{text}[etcd]\nendpoints = ["{url}"]\n{client_keys}')
    (path.parent / "log").unlink()
    cluster.start(only="manager-1")


def create_certificate(directory, name, host, usage):
    certificate_path, key_path = str(directory / f"{name}.crt"), str(directory / f"{name}.key")
    run_program(
        *f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /O={name}".split(),
        *("-addext", f"subjectAltName=IP:{host}", "-addext", f"extendedKeyUsage={usage}"),
        *("-keyout", key_path, "-out", certificate_path),
    )
    with open(directory / "authorities.crt", "a") as authorities, open(certificate_path) as certificate:
        authorities.write(certificate.read())
    return certificate_path, key_path


def move_manager_to_etcd_with_tls(cluster, host, url, member_usage):
    directory = cluster.work_directory
    authority_path = str(directory / "authorities.crt")
    security = dict(
        zip(["cert-file", "key-file"], create_certificate(directory, "member", host, member_usage))
    )
    security |= {"client-cert-auth": True, "trusted-ca-file": authority_path}
    certificate_path, key_path = create_certificate(directory, "client", host, "clientAuth")
    client_keys = f'authority = "{authority_path}"\ncertificate = "{certificate_path}"\nkey = "{key_path}"\n'
    settings = {"enable-grpc-gateway": True, "client-transport-security": security}
    move_manager_to_etcd(cluster, url, settings, client_keys)


def wait_for_log_message(cluster, text):
    wait_until(lambda: text in cluster.read_log("manager-1"), text)


@pytest.mark.parametrize("scheme", ["http", "https"])
@pytest.mark.parametrize("host", ["2001:2::1", "fd00::1"])
def test_ipv6_endpoint(start_cluster, host, scheme):
    cluster = start_cluster(targets=2)
    subprocess.run(f"ip -6 address add {host}/128 dev lo nodad".split(), check=True)
    url = f"{scheme}://[{host}]:2379"
    if scheme == "http":
        move_manager_to_etcd(cluster, url, {"enable-grpc-gateway": True})
    else:
        move_manager_to_etcd_with_tls(cluster, host, url, "serverAuth,clientAuth")
    wait_for_log_message(cluster, "begins term")


def test_disabled_gateway_is_named(start_cluster):
    cluster = start_cluster(targets=2)
    move_manager_to_etcd(cluster, "http://127.0.0.1:2379", {"enable-grpc-gateway": False})
    wait_for_log_message(cluster, "enable-grpc-gateway")
    wait_until(lambda: "no JSON gateway" in cluster.run("cluster", "status", check=False).stdout, "the cause")


def test_certificate_that_the_gateway_cannot_use_is_named(start_cluster):
    cluster = start_cluster(targets=2)
    move_manager_to_etcd_with_tls(cluster, "127.0.0.1", "https://127.0.0.1:2379", "serverAuth")
    wait_for_log_message(cluster, "must also allow client authentication")


def test_local_cluster_uses_the_flags_of_etcd_3_7(start_cluster, tmp_path, monkeypatch):
    mock_path = tmp_path / "etcd"
    mock_path.write_text(
        "#!/bin/bash\n"
        '[ "$1" != --version ] || exec echo "etcd Version: 3.7.0"\n'
        '[[ "$*" != *--experimental* ]] || exit 2\n'
        f'exec {shutil.which("etcd")} "${{@/--peer-skip/--experimental-peer-skip}}"\n'
    )
    mock_path.chmod(0o755)
    monkeypatch.setenv("PATH", str(mock_path.parent), prepend=os.pathsep)
    assert shutil.which("etcd") == str(mock_path)
    start_cluster(managers=3, targets=2).create_volume("data", size="4M")

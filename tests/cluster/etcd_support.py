"""Direct access to the etcd of a local cluster."""

import subprocess
import tomllib

from harness.machine import wait_until


def run_etcdctl(cluster, *arguments, value=b""):
    url = tomllib.loads((cluster.directory / "etcd-1/config.toml").read_text())["client_url"]
    credentials = ["--cacert=etcd-authority.crt", "--cert=etcd-client.pem", "--key=etcd-client.pem"]
    command = ["etcdctl", f"--endpoints={url}", *credentials, *arguments]
    return subprocess.run(command, input=value, cwd=cluster.directory, capture_output=True)


def exceed_etcd_quota(cluster, keys):
    """Stores 1 MiB under each key from the iterator `keys`, until etcd refuses one."""

    def is_refused():
        return b"space exceeded" in run_etcdctl(cluster, "put", next(keys), value=b"x" * (1 << 20)).stderr

    wait_until(is_refused, "the quota of etcd")

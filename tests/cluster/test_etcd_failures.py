"""The loss of a server that runs both the leading manager and an etcd member."""

import json
import subprocess
import time
import tomllib

import pytest

from harness.machine import get_stall_limit_seconds


def find_etcd_leader(cluster):
    def is_leader(member_id):
        url = tomllib.loads((cluster.directory / member_id / "config.toml").read_text())["client_url"]
        command = [
            "curl",
            "--silent",
            "--noproxy",
            "*",
            "--cacert",
            "etcd-authority.crt",
            "--cert",
            "etcd-client.pem",
        ]
        output = subprocess.check_output(
            [*command, "--data", "{}", f"{url}/v3/maintenance/status"], cwd=cluster.directory
        )
        status = json.loads(output)
        return status["leader"] == status["header"]["member_id"]

    return next(filter(is_leader, cluster.list_process_ids("etcd")))


@pytest.mark.parametrize("member", ["first", "leader"])
def test_standby_takes_over_when_an_etcd_member_freezes_with_the_leader(start_cluster, member):
    cluster = start_cluster(managers=3, targets=2)
    cluster.create_volume("before")
    old_leader = cluster.get_leader()
    cluster.pause(old_leader, "etcd-1" if member == "first" else find_etcd_leader(cluster))
    start_time = time.monotonic()
    cluster.run("volume", "update", "before", iops_limit=1000)
    elapsed_seconds = time.monotonic() - start_time
    print(f"the next commit took {elapsed_seconds:.2f} s")
    assert cluster.get_leader() != old_leader and elapsed_seconds < get_stall_limit_seconds(3)

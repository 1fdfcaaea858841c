"""A host name works although its first address does not."""

import re
import subprocess

import pytest

from harness.machine import wait_until
from operations_support import get_manager, scrape_metrics


def replace_in_config(cluster, process_id, pattern, replacement):
    path = cluster.directory / process_id / "config.toml"
    text, count = re.subn(pattern, replacement, path.read_text())
    assert count > 0
    path.write_text(text)


@pytest.mark.parametrize("ipv6_address", ["absent", "refuses", "drops", "mismatches_source"])
def test_target_reaches_the_second_address_of_a_manager(hosts_file, start_cluster, ipv6_address):
    cluster = start_cluster(targets=3)
    subprocess.run("ip -6 address add 2001:db8::1/128 dev lo nodad".split(), check=True)
    if ipv6_address == "drops":
        cluster.network.run_nft(
            "add table ip6 faults",
            "add chain ip6 faults input { type filter hook input priority 0; policy drop; }",
        )
    if ipv6_address != "mismatches_source":
        replace_in_config(cluster, "target-1", r"source_address.*\n", "")
    host = cluster.get_host("manager-1")
    hosts = [host] if ipv6_address == "absent" else ["2001:db8::1", host]
    hosts_file.write_text("".join(f"{address} manager.test\n" for address in hosts))
    replace_in_config(cluster, "target-1", f'"{host}:', '"manager.test:')
    cluster.kill("target-1")
    wait_until(lambda: cluster.get_target_status("target-1")["state"] != "up", "the failure")
    cluster.start(only="target-1")
    wait_until(lambda: cluster.get_target_status("target-1")["state"] == "up", "the registration")


def test_manager_listens_on_the_local_address_of_its_name(hosts_file, start_cluster):
    cluster = start_cluster(targets=2)
    host = cluster.get_host("manager-1")
    metrics_address = get_manager(cluster)["metrics_address"]
    # The route makes the resolver prefer 2001:db8::2, which is not local.
    subprocess.run("ip -6 address add 2001:db8::1/64 dev lo nodad".split(), check=True)
    hosts_file.write_text(f"2001:db8::2 manager.test\n{host} manager.test\n")
    assert subprocess.check_output(["getent", "ahosts", "manager.test"], text=True).startswith("2001:db8::2")
    cluster.kill("manager-1")
    replace_in_config(cluster, "manager-1", f'listen = "{host}:', 'listen = "manager.test:')
    cluster.start(only="manager-1")
    cluster.create_volume("data", size="4M")
    assert "twinblock_manager_leader" in scrape_metrics(metrics_address)

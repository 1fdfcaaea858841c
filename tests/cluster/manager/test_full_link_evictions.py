"""A link that the cluster's own copies or the nodes' bulk IO fill gets no target evicted as slow."""

import contextlib

import pytest

from frontend_support import make_fio_command, run_program
from maintenance_support import start_targets
from recovery_support import MIB, check_volume, fill_volume

LINK_MBIT = 100
VOLUME_MIB = 144
CLUSTER_OPTIONS = {"drives": 4, "shards": 1, "drive_size": "128M"}


def limit_incoming_links(cluster, link_stack, target_ids):
    run_program(*"ip link set lo mtu 9000".split())
    selectors = [f"dst {cluster.get_host(target_id)}" for target_id in target_ids]
    link_stack.enter_context(cluster.network.limit_links(selectors, LINK_MBIT))


@pytest.fixture
def link_stack(stopped_cluster):
    """Exits in the cluster's network namespace."""
    with contextlib.ExitStack() as stack:
        yield stack


def start_light_writer(cluster):
    """Its slow replica reports start the probes. Without --thread, its job would outlive a kill of fio."""
    cluster.create_volume("light", "16M", stripe_width=48)
    uri = cluster.serve("light", node="light-node").get_uri()
    command = make_fio_command(
        uri, *"--thread --iodepth=4 --rate_iops=200 --time_based --runtime=600 --verify=0".split()
    )
    return cluster.spawn("fio", command)


@pytest.mark.parametrize("is_return", [False, True], ids=["rebalance", "return"])
def test_copy_does_not_evict_its_destination(start_cluster, link_stack, is_return):
    cluster = start_cluster(targets=4 if is_return else 3, **CLUSTER_OPTIONS)
    cluster.create_volume("data", f"{VOLUME_MIB}M", stripe_width=48)
    writer = start_light_writer(cluster)
    cluster.start(targets=4, **CLUSTER_OPTIONS)
    cluster.run("target", "stop", "target-4")
    fill_volume(cluster, "data", VOLUME_MIB * MIB)
    limit_incoming_links(cluster, link_stack, cluster.list_process_ids("target"))
    start_targets(cluster, "target-4")
    result = cluster.run("cluster", "wait" if is_return else "rebalance", timeout=120, check=False)
    assert "evicting drive" not in cluster.read_log("manager-1")
    assert result.returncode == 0, result
    assert cluster.get_target_status("target-4")["recovery_bytes_received"] > VOLUME_MIB * MIB / 4
    writer.assert_running()
    check_volume(cluster, "data", VOLUME_MIB * MIB)


def test_bulk_writes_do_not_evict_their_target(start_cluster, link_stack):
    cluster = start_cluster(targets=4, **CLUSTER_OPTIONS)
    writer = start_light_writer(cluster)
    cluster.create_volume("data", "4M", stripe_width=1)
    limit_incoming_links(cluster, link_stack, cluster.get_replica_targets("data")[:1])
    uri = cluster.serve("data", node="bulk-node").get_uri()
    run_program(
        *make_fio_command(uri, *"--rw=write --bs=1M --iodepth=2 --time_based --runtime=10 --verify=0".split())
    )
    assert "evicting drive" not in cluster.read_log("manager-1")
    writer.assert_running()

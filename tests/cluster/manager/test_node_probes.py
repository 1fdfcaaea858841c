"""A target that stays cut from the nodes, while the other targets reach it."""

import time

import nbd
import pytest

from frontend_support import connect_nbd
from harness.history import History
from operations_support import get_epochs

FIRST_EXCLUSION_SECONDS = 8


@pytest.mark.slow
def test_target_rejoins_only_when_the_nodes_reach_it(start_cluster):
    cluster = start_cluster(targets=3)
    history = History(cluster, cluster.create_volume("data", "4M", copies=3))
    recorder = history.start_recorder("writer", nodes=3)
    cluster.network.cut([cluster.get_host("target-1")], [recorder.host])
    cluster.wait_until_removed("target-1", "data")
    epochs = get_epochs(cluster, "data")
    time.sleep(FIRST_EXCLUSION_SECONDS + 4)
    assert get_epochs(cluster, "data") == epochs
    cluster.network.heal()
    cluster.wait_until_healthy()
    recorder.stop_without_errors()
    history.check()


@pytest.mark.slow
def test_fenced_nodes_keep_no_target_out(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", "4M", copies=3)
    node_host, node_names = "127.4.0.200", ["node-1", "node-2"]
    servers = [cluster.serve("data", node=name, mode="shared", source_host=node_host) for name in node_names]
    handles = [connect_nbd(server.get_uri()) for server in servers]
    cluster.network.cut([cluster.get_host("target-1")], [node_host])
    for handle in handles:
        handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(4096)), 0)
    cluster.wait_until_removed("target-1", "data")
    for name in node_names:
        cluster.run("node", "fence", name)
    cluster.wait_until_healthy(60)

"""Commands while some processes still run release 1.0.0."""

import pytest

from harness.machine import TWINBLOCK, wait_until
from harness.releases import RELEASE_DIRECTORIES
from operations_support import assert_refused
from upgrade_support import install_binary

PREVIOUS_BINARY = RELEASE_DIRECTORIES["1.0.0"] / "twinblock"

pytestmark = pytest.mark.skipif(not PREVIOUS_BINARY.exists(), reason="needs scripts/build-previous-release")


def start_with_upgraded_leader(cluster, manager_count):
    install_binary(cluster, PREVIOUS_BINARY)
    cluster.start(managers=manager_count, targets=2, drive_size="128M")
    cluster.create_volume("data", "4M")
    manager_ids = cluster.list_process_ids("manager")
    cluster.kill(*manager_ids)
    install_binary(cluster, TWINBLOCK)
    cluster.start(only="manager-1")
    cluster.wait_until_healthy()
    install_binary(cluster, PREVIOUS_BINARY)
    cluster.start()
    install_binary(cluster, TWINBLOCK)
    wait_until(lambda: cluster.get_leader() == "manager-1", "the upgraded leader")


def test_resent_option_is_not_ignored_by_an_old_leader(stopped_cluster):
    cluster = stopped_cluster
    start_with_upgraded_leader(cluster, manager_count=3)
    cluster.network.cut([cluster.get_host("manager-1")], ["127.2.0.0/16"])
    assert_refused(cluster.run("volume", "update", "data", protect=True, check=False), "release 1.0.0")


def test_cluster_stop_fails_beside_targets_that_cannot_seal(stopped_cluster):
    start_with_upgraded_leader(stopped_cluster, manager_count=1)
    assert_refused(stopped_cluster.run("cluster", "stop", check=False), "may still serve IO")

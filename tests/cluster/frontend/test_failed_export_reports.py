"""What monitoring shows of an export that fails all IO."""

import errno

import pytest

from frontend_support import Daemon
from harness.machine import wait_until
from operations_support import scrape_metrics, wait_for_problem
from pipelined_nbd_support import OLD_BLOCK, PipelinedNbdClient

METRICS_ADDRESS = "127.0.0.1:7403"


@pytest.fixture
def daemon(cluster):
    daemon = Daemon(cluster, extra_arguments=["--metrics", METRICS_ADDRESS])
    daemon.attach(cluster.create_volume("volume"), mode="shared")
    return daemon


def count_failed_exports():
    (sample,) = scrape_metrics(METRICS_ADDRESS)["twinblock_client_failed_exports"]
    return sample.value


def test_gauge_counts_a_failed_export_until_it_is_replaced(daemon):
    assert count_failed_exports() == 0
    for restart_kind in ("crash", "planned"):
        daemon.restart(restart_kind)
        assert count_failed_exports() == 1
    daemon.attach("volume")
    assert count_failed_exports() == 0


def test_status_lists_the_errors_of_a_fenced_export(cluster, daemon):
    client = PipelinedNbdClient(daemon.socket_path)
    cluster.run("volume", "fence", "volume", node=daemon.node)
    wait_until(lambda: daemon.get_exports()["volume"]["state"] == "failed", "the failure")
    assert client.write_bytes(OLD_BLOCK) == errno.EIO
    wait_for_problem(cluster, "io_errors")

"""`attach` and `detach` beside a lost NVMe host, an unreachable manager or an interrupted command."""

import pytest

from frontend_support import Daemon, connect_nbd
from harness.machine import TWINBLOCK, wait_until
from nvme_host_support import NvmeHost
from nvme_queue_support import HOST_NQN
from operations_support import assert_refused

BLOCK = b"x" * 4096


@pytest.fixture
def daemon(cluster, monkeypatch):
    monkeypatch.setattr("frontend_support.HOST_NQN", HOST_NQN)
    return Daemon(cluster)


@pytest.mark.parametrize("loss", ["crash", "lost connection"])
def test_detach_is_refused_until_a_lost_nvme_host_has_shut_down(cluster, daemon, loss):
    export = daemon.attach(cluster.create_volume("volume"))
    host = NvmeHost(export, b"first")
    NvmeHost(export, b"second").shut_down_controller()
    if loss == "crash":
        daemon.process.kill()
        daemon.start()
    else:
        host.close_connections()
    assert_refused(daemon.run("detach", "volume", check=False), "may reconnect")
    NvmeHost(export, b"first").shut_down_controller()
    daemon.run("detach", "volume")


def test_nvme_host_of_a_replaced_export_does_not_prevent_a_detach(cluster, daemon):
    NvmeHost(daemon.attach(cluster.create_volume("volume")), b"first")
    cluster.run("volume", "fence", "volume", node=daemon.node)
    wait_until(lambda: daemon.get_exports()["volume"]["state"] == "failed", "the failure")
    host = NvmeHost(daemon.attach("volume"), b"second")
    assert daemon.run("detach", "volume", check=False).returncode != 0
    host.shut_down_controller()
    daemon.run("detach", "volume")


@pytest.mark.parametrize("restart_kind", ["planned", "crash"])
def test_second_nvme_host_does_not_replace_a_lost_one_after_a_restart(cluster, daemon, restart_kind):
    export = daemon.attach(cluster.create_volume("volume"))
    NvmeHost(export, b"first").close_connections()
    daemon.restart(restart_kind)
    NvmeHost(export, b"second").shut_down_controller()
    assert_refused(daemon.run("detach", "volume", check=False), "may reconnect")
    NvmeHost(export, b"first").shut_down_controller()
    daemon.run("detach", "volume")


def test_interrupted_attach_preempts_nobody(cluster):
    daemon = Daemon(cluster)
    holder = connect_nbd(cluster.serve(cluster.create_volume("volume"), node="holder").get_uri())
    managers = cluster.list_process_ids("manager")
    cluster.pause(*managers)
    command = [TWINBLOCK, "attach", "volume", "--preempt", "--state-directory", daemon.state_directory]
    process = cluster.spawn("attach", command)

    def is_attach_pending():
        return "being attached" in daemon.run("detach", "volume", check=False).stderr

    wait_until(is_attach_pending, "the request")
    process.kill()
    wait_until(lambda: not is_attach_pending(), "the cancellation", timeout_seconds=15)
    cluster.resume(*managers)
    assert_refused(daemon.run("attach", "volume", wait=True, check=False), "by node holder")
    holder.pwrite(BLOCK, 0)


@pytest.mark.slow
def test_attach_without_a_manager_has_one_timeout_and_keeps_the_failed_export(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    cluster.run("volume", "fence", "volume", node=daemon.node)
    wait_until(lambda: daemon.get_exports()["volume"]["state"] == "failed", "the failure")
    assert b"fenced" in (daemon.state_directory / "exports.state").read_bytes()
    cluster.kill(*cluster.list_process_ids("manager"))
    assert_refused(daemon.run("attach", "volume", check=False, timeout_seconds=45), "no leading manager")
    assert daemon.get_exports()["volume"]["state"] == "failed"

"""`attach` and `detach` beside a lost NVMe host, an unreachable manager or an interrupted command."""

import pytest

from frontend_support import Daemon, connect_nbd, run_program
from harness.machine import TWINBLOCK, wait_until
from operations_support import assert_refused
from test_resent_writes import HOST_NQN, NvmeQueue

BLOCK = b"x" * 4096


@pytest.mark.parametrize("loss", ["crash", "lost connection"])
def test_detach_is_refused_until_a_lost_nvme_host_has_shut_down(cluster, monkeypatch, loss):
    monkeypatch.setattr("frontend_support.HOST_NQN", HOST_NQN)
    daemon = Daemon(cluster)
    export = daemon.attach(cluster.create_volume("volume"))
    address = int(export["nvme_address"].rpartition(":")[2]), export["subsystem_nqn"]

    def connect_controller():
        admin_queue = NvmeQueue(*address, 0, 0xFFFF)
        assert NvmeQueue(*address, 1, admin_queue.controller_id).write(0, BLOCK)[0] == "ok"
        return admin_queue

    def close_controller(admin_queue):
        admin_queue.close()
        command = "ss -Htn state established state close-wait src".split()
        wait_until(lambda: not run_program(*command, export["nvme_address"]), "the end of the connections")

    if loss == "crash":
        connect_controller()
        daemon.process.kill()
        daemon.start()
    else:
        close_controller(connect_controller())
    assert_refused(daemon.run("detach", "volume", check=False), "may reconnect")

    admin_queue = connect_controller()
    shutdown = (0, 0x14, 0x464001)  # Property Set: CC.SHN
    assert admin_queue.execute_command(0x7F, shutdown, namespace_id=0)[0] == "ok"
    close_controller(admin_queue)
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

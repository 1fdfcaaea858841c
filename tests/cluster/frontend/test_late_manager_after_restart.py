"""An export that has accepted clients before a manager resumed its attachment (rules F4, F5 and F7)."""

import contextlib
import errno
import fcntl
import os
import signal
import struct
import termios
import time

import pytest

from frontend_support import Daemon
from harness.machine import wait_until
from hidden_pause_support import PausableExport
from library_support import ACQUIRE, PREEMPT_AND_ABORT, REGISTER
from nvme_queue_support import NvmeQueue, get_nvme_endpoint
from pipelined_nbd_support import MIB, NEW_BLOCK, OLD_BLOCK, READ, PipelinedNbdClient

NVME_REGISTER, NVME_UNREGISTER = 0x0D, 1
REGISTRANTS_ONLY = 3
# Longer than the 2 s after which an export may accept requests without its attachment.
MANAGER_DELAY_SECONDS = 4


def parametrize_manager_delay():
    return pytest.mark.parametrize("is_manager_late", [False, True], ids=["control", "late_manager"])


def wait_for_receipt(client):
    wait_until(lambda: fcntl.ioctl(client.socket, termios.TIOCOUTQ, bytes(4)) == bytes(4), "the receipt")


def connect_export(export):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("queues.HOST_NQN", export["host_nqn"])
        admin_queue = NvmeQueue(*get_nvme_endpoint(export), 0, 0xFFFF)
        return admin_queue, admin_queue.connect_io_queue()


def write_after_crash(cluster, daemon, is_manager_late):
    """Returns the error number."""
    daemon.process.kill()
    if is_manager_late:
        cluster.pause("manager-1")
    daemon.start()
    client = PipelinedNbdClient(daemon.socket_path)
    client.send_write(OLD_BLOCK)
    wait_for_receipt(client)
    if is_manager_late:
        cluster.resume("manager-1")
    return client.receive_reply()[0]


@contextlib.contextmanager
def delay_manager_during_restart(cluster, daemon, is_manager_late):
    """The body runs in the new process of a planned restart."""
    # Its unread reply delays the restart until the manager is paused.
    client = PipelinedNbdClient(daemon.socket_path)
    client.send_request(READ, 0, 32 * MIB)
    client.wait_for_unread_replies()
    task_directory = f"/proc/{daemon.process.pid}/task"
    thread_ids = set(os.listdir(task_directory)) - {str(daemon.process.pid)}
    daemon.process.popen.send_signal(signal.SIGUSR1)
    wait_until(lambda: not (daemon.state_directory / "control.sock").exists(), "the start of the restart")
    if is_manager_late:
        cluster.pause("manager-1")
    assert client.receive_reply()[0] == 0
    wait_until(lambda: thread_ids.isdisjoint(os.listdir(task_directory)), "the exec")
    yield
    if is_manager_late:
        time.sleep(MANAGER_DELAY_SECONDS)
        cluster.resume("manager-1")
    wait_until(lambda: daemon.run("daemon", "status", check=False).returncode == 0, "the control socket")
    wait_until(lambda: daemon.get_exports()["volume"]["state"] != "resuming", "the resumption")


@parametrize_manager_delay()
def test_preempted_export_refuses_a_write_during_its_restart(cluster, open_node, is_manager_late):
    daemon = Daemon(cluster)
    _admin_queue, queue = connect_export(daemon.attach(cluster.create_volume("volume"), mode="shared"))
    assert queue.execute_command(NVME_REGISTER, (0, 0, 0), struct.pack("<QQ", 0, 1))[0] == "ok"
    survivor = open_node("survivor").attach_volume("volume")
    survivor.change_reservation(REGISTER, other_key=2)
    survivor.change_reservation(PREEMPT_AND_ABORT, 2, 1)
    assert survivor.write_data(NEW_BLOCK) == "OK"
    client = PipelinedNbdClient(daemon.socket_path)
    assert client.write_bytes(b"1" * len(OLD_BLOCK)) == errno.EPERM

    with delay_manager_during_restart(cluster, daemon, is_manager_late):
        client.send_write(OLD_BLOCK)
    error_number = client.receive_reply()[0]
    assert client.write_bytes(b"2" * len(OLD_BLOCK)) == errno.EPERM
    assert (error_number, survivor.read_block()[:1]) == (errno.EPERM, NEW_BLOCK[:1])


@parametrize_manager_delay()
def test_export_that_has_regained_its_access_accepts_a_write_after_a_crash(
    cluster, open_node, is_manager_late
):
    holder = open_node("holder").attach_volume(cluster.create_volume("volume"))
    holder.change_reservation(REGISTER, other_key=2)
    holder.change_reservation(ACQUIRE, 2, reservation_type=REGISTRANTS_ONLY)
    daemon = Daemon(cluster)
    queues = connect_export(daemon.attach("volume", preempt=True))
    for action, current_key, new_key in ((0, 0, 1), (NVME_UNREGISTER, 1, 0), (0, 0, 1)):
        keys = struct.pack("<QQ", current_key, new_key)
        assert queues[1].execute_command(NVME_REGISTER, (action, 0, 0), keys)[0] == "ok"
    assert write_after_crash(cluster, daemon, is_manager_late) == 0


@parametrize_manager_delay()
def test_write_of_an_expired_controller_replaces_no_later_write(cluster, is_manager_late):
    export = PausableExport(cluster, "exclusive")
    export.daemon.process.kill()
    if is_manager_late:
        cluster.pause("manager-1")
    export.daemon.start()
    if is_manager_late:
        cluster.resume("manager-1")
    wait_until(lambda: export.daemon.get_exports()["volume"]["state"] != "resuming", "the resumption")

    other = PipelinedNbdClient(export.daemon.socket_path)
    export.connect_host()
    with export.send_old_write() as send_write, export.pause_machine():
        other.send_write(NEW_BLOCK)
        send_write()  # The network has delayed it.
    assert other.receive_reply()[0] == 0
    assert other.read_bytes()[:1] == NEW_BLOCK[:1]


@parametrize_manager_delay()
def test_resend_of_an_unread_write_succeeds_after_a_crash(cluster, is_manager_late):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    client = PipelinedNbdClient(daemon.socket_path)
    for reply_count, data in enumerate((OLD_BLOCK, NEW_BLOCK), 1):
        client.send_write(data)
        client.wait_for_unread_replies(reply_count)
    assert write_after_crash(cluster, daemon, is_manager_late) == 0

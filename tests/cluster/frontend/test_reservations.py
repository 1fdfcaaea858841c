"""Takeovers of a node's key (rule F6), and the writes before and after a preemption or a release (F7)."""

import contextlib
import errno
import socket
import struct
import sys
import threading

import pytest

from frontend_support import Daemon, connect_nbd
from harness.machine import REPOSITORY_DIRECTORY
from library_support import ACQUIRE, PREEMPT, PREEMPT_AND_ABORT, REGISTER, RELEASE, REPLACE, WRITE_EXCLUSIVE
from nvme_queue_support import get_nvme_endpoint

sys.path.append(str(REPOSITORY_DIRECTORY / "tests/independent"))

import queues  # noqa: E402

OLD_BLOCK, NEW_BLOCK = b"o" * 4096, b"n" * 4096
NVME_CONFLICT = "error 0x83"
NODE_HOST = "127.5.0.1"


class NvmeHost:
    """A daemon with a shared export of the volume, and one controller."""

    # The opcode and the action field.
    COMMANDS = {
        REGISTER: (0x0D, 0),
        REPLACE: (0x0D, 2),
        ACQUIRE: (0x11, 0),
    }

    def __init__(self, cluster, node_name):
        self.daemon = Daemon(cluster, node_name)
        export = self.daemon.attach("data", mode="shared")
        address = get_nvme_endpoint(export)
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(queues, "HOST_NQN", export["host_nqn"])
            self.admin_queue = queues.NvmeQueue(*address, 0, 0xFFFF)
            self.queue = self.admin_queue.connect_io_queue()

    def change_reservation(self, action, current_key=0, other_key=0):
        opcode, action_field = self.COMMANDS[action]
        dwords, data = (WRITE_EXCLUSIVE << 8 | action_field, 0, 0), struct.pack("<QQ", current_key, other_key)
        assert self.queue.execute_command(opcode, dwords, data)[0] == "ok"

    def write_data(self, data):
        return self.queue.write(0, data)[0]


@pytest.fixture
def attach_volume(cluster, open_node):
    """Returns a function that attaches the volume in shared mode, on a new node."""
    cluster.create_volume("data", "16M")
    return lambda *arguments: open_node(*arguments).attach_volume("data")


def acquire_and_release(volume, key):
    volume.change_reservation(ACQUIRE, key)
    volume.change_reservation(RELEASE, key)


@pytest.mark.parametrize("is_preempted, new_key", [(False, 1), (True, 3)])
def test_replacing_the_key_fences_the_old_process(attach_volume, is_preempted, new_key):
    old, peer, new = map(attach_volume, ["a", "b", "a"])
    old.change_reservation(REGISTER, other_key=1)
    if is_preempted:
        peer.change_reservation(REGISTER, other_key=2)
        peer.change_reservation(PREEMPT_AND_ABORT, 2, 1)
    new.change_reservation(REPLACE, other_key=new_key, ignore_current_key=True)
    assert old.write_data(OLD_BLOCK) == "FENCED"


@pytest.mark.parametrize("lost_key_count", [2, 10])
def test_preempting_the_last_of_several_lost_keys_fences_the_old_process(attach_volume, lost_key_count):
    old, peer, new = map(attach_volume, ["a", "b", "a"])
    peer.change_reservation(REGISTER, other_key=100)
    for key in range(1, lost_key_count + 1):
        old.change_reservation(REGISTER, other_key=key)
        peer.change_reservation(PREEMPT, 100, key)
    new.change_reservation(REGISTER, other_key=200)
    new.change_reservation(PREEMPT_AND_ABORT, 200, lost_key_count)
    assert old.write_data(OLD_BLOCK) == "FENCED"


def test_takeover_fences_an_old_process_after_its_planned_restart(cluster, attach_volume):
    old, new = NvmeHost(cluster, "a"), attach_volume("a")
    old.change_reservation(REGISTER, other_key=1)
    old.daemon.run("daemon", "restart")
    old.change_reservation(REPLACE, 1, 2)
    assert new.write_data(NEW_BLOCK) == "OK"
    new.change_reservation(REPLACE, 2, 3)
    with contextlib.suppress(ConnectionError):
        assert old.write_data(OLD_BLOCK) != "ok"
    assert new.read_block() == NEW_BLOCK


@pytest.mark.parametrize("action, is_holder", [(PREEMPT_AND_ABORT, True), (PREEMPT, False)])
def test_preempted_export_refuses_writes_until_it_registers(cluster, attach_volume, action, is_holder):
    host, survivor = NvmeHost(cluster, "a"), attach_volume("b")
    host.change_reservation(REGISTER, other_key=1)
    survivor.change_reservation(REGISTER, other_key=2)
    (host if is_holder else survivor).change_reservation(ACQUIRE, 1 if is_holder else 2)
    survivor.change_reservation(action, 2, 1)
    assert survivor.write_data(NEW_BLOCK) == "OK"
    survivor.change_reservation(RELEASE, 2)

    # To the daemon, a write that waited in the host's queue is one that arrives only now.
    assert host.write_data(b"1" * 4096) == NVME_CONFLICT
    host.daemon.run("daemon", "restart")
    assert host.write_data(b"2" * 4096) == NVME_CONFLICT
    assert survivor.read_block() == NEW_BLOCK
    host.change_reservation(REGISTER, other_key=1)
    assert host.write_data(b"2" * 4096) == "ok"


def test_registration_of_another_attachment_does_not_admit_a_preempted_export(cluster, attach_volume):
    host, survivor, successor = NvmeHost(cluster, "a"), attach_volume("b"), attach_volume("a")
    host.change_reservation(REGISTER, other_key=1)
    survivor.change_reservation(REGISTER, other_key=2)
    survivor.change_reservation(PREEMPT_AND_ABORT, 2, 1)
    assert survivor.write_data(NEW_BLOCK) == "OK"
    successor.change_reservation(REGISTER, other_key=1)
    assert host.write_data(b"1" * 4096) == NVME_CONFLICT
    host.change_reservation(ACQUIRE, 1)  # It may have been queued too.
    assert host.write_data(b"2" * 4096) == NVME_CONFLICT
    assert survivor.read_block() == NEW_BLOCK
    host.change_reservation(REGISTER, other_key=1)
    assert host.write_data(b"3" * 4096) == "ok"


def test_preempted_export_refuses_a_write_that_arrives_with_the_nbd_handshake(cluster, attach_volume):
    host, survivor = NvmeHost(cluster, "a"), attach_volume("b")
    host.change_reservation(REGISTER, other_key=1)
    survivor.change_reservation(REGISTER, other_key=2)
    survivor.change_reservation(PREEMPT_AND_ABORT, 2, 1)
    # The first selection of a name is saved, which interrupts the parsing.
    reader = connect_nbd(host.daemon.get_uri("data"))
    with socket.socket(socket.AF_UNIX) as connection:
        connection.connect(str(host.daemon.socket_path))
        handshake = struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"data")
        connection.sendall(handshake + struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 4096) + OLD_BLOCK)
        (error_number,) = struct.unpack(">32xI8x", connection.makefile("rb").read(44))
    assert error_number == errno.EPERM
    assert reader.pread(4096, 0) == bytes(4096)


def test_export_that_reaches_no_manager_learns_its_preemption(cluster, attach_volume, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setenv("TWINBLOCK_SOURCE_ADDRESS", NODE_HOST)
        host = NvmeHost(cluster, "a")
    survivor = attach_volume("b")
    host.change_reservation(REGISTER, other_key=1)
    survivor.change_reservation(REGISTER, other_key=2)
    cluster.network.cut([NODE_HOST], [cluster.get_host("manager-1")])
    survivor.change_reservation(PREEMPT_AND_ABORT, 2, 1)
    assert [host.write_data(bytes([index]) * 4096) for index in range(3)] == [NVME_CONFLICT] * 3


@pytest.mark.parametrize("action", [PREEMPT, PREEMPT_AND_ABORT])
def test_submitted_write_does_not_outlast_a_preemption(attach_volume, action):
    preempted, survivor = attach_volume("a"), attach_volume("b")
    preempted.change_reservation(REGISTER, other_key=1)
    # The blocked event loop finds a message of the manager before the submitted write.
    is_unblocked = threading.Event()
    assert preempted.submit_write(OLD_BLOCK, 0, lambda: is_unblocked.wait(60)).get() == "OK"
    survivor.change_reservation(REGISTER, other_key=2)
    statuses = preempted.submit_write(OLD_BLOCK)
    survivor.change_reservation(action, 2, 1)
    assert survivor.write_data(NEW_BLOCK) == "OK"
    is_unblocked.set()
    assert statuses.get() == "RESERVATION_CONFLICT"
    assert survivor.read_block() == NEW_BLOCK


def test_write_after_a_release_succeeds(cluster, attach_volume):
    holder, writer, host = attach_volume("a"), attach_volume("b"), NvmeHost(cluster, "c")
    holder.change_reservation(REGISTER, other_key=1)
    for index in range(20):
        acquire_and_release(holder, 1)
        assert (writer.write_data(NEW_BLOCK), host.write_data(bytes([index]) * 4096)) == ("OK", "ok")


def test_node_that_reaches_no_manager_writes_after_a_release(cluster, attach_volume):
    holder, writer = attach_volume("a"), attach_volume("b", NODE_HOST)
    holder.change_reservation(REGISTER, other_key=1)
    cluster.network.cut([NODE_HOST], [cluster.get_host("manager-1")])
    acquire_and_release(holder, 1)
    # The node cannot tell its first write from one that preceded the reservation.
    assert writer.write_data(NEW_BLOCK) in ("OK", "RESERVATION_CONFLICT")
    assert writer.write_data(NEW_BLOCK) == "OK"
    acquire_and_release(holder, 1)
    assert writer.call_function("flush") == "OK"  # It sends the same probes as a keepalive.
    assert writer.write_data(NEW_BLOCK) == "OK"

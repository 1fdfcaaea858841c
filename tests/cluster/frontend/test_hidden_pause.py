"""A pause that also stops the daemon's clocks, as that of a virtual machine does (rule F4)."""

import struct

import pytest

from harness.machine import wait_until
from hidden_pause_support import PausableExport
from pipelined_nbd_support import BLOCK_SIZE, NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient

REGISTER, REPORT = 0x0D, 0x0E


def test_write_of_an_expired_controller_does_not_replace_that_of_another_node(cluster):
    export = PausableExport(cluster, "shared")
    other = PipelinedNbdClient(cluster.serve("volume", node="other", mode="shared").socket_path)
    export.connect_host()
    with export.send_old_write() as send_write, export.pause_machine():
        send_write()
        assert other.write_bytes(NEW_BLOCK) == 0
    assert other.read_bytes() == NEW_BLOCK


@pytest.mark.parametrize("resumes_without_manager", [False, True])
def test_write_of_an_expired_controller_does_not_replace_that_of_another_client(
    cluster, resumes_without_manager
):
    export = PausableExport(cluster, "exclusive")
    if resumes_without_manager:
        manager_ids = cluster.list_process_ids("manager")
        cluster.pause(*manager_ids)
        export.daemon.restart("crash")
        cluster.resume(*manager_ids)
        wait_until(lambda: export.daemon.get_exports()["volume"]["state"] == "ok", "the export to resume")
    other = PipelinedNbdClient(export.daemon.socket_path)
    export.connect_host()
    with export.send_old_write() as send_write, export.pause_machine():
        other.send_write(NEW_BLOCK)
        send_write()  # The network has delayed it.
    assert other.receive_reply()[0] == 0
    assert other.read_bytes() == NEW_BLOCK


def test_reservation_command_of_an_expired_controller_does_not_start(cluster):
    export = PausableExport(cluster, "shared")
    export.connect_host()
    with export.send_command(REGISTER, (0, 0, 0), struct.pack("<QQ", 0, 1)) as send_command:
        with export.pause_machine():
            send_command()
    export.connect_host(60_000)
    status, report = export.queue.execute_command(REPORT, (63, 1, 0), read_size=256)
    assert (status, struct.unpack_from("<H", report, 5)) == ("ok", (0,))


def test_pause_within_the_keep_alive_timeout_ends_no_controller(cluster):
    export = PausableExport(cluster, "shared")
    export.connect_host(60_000)
    with export.pause_machine(2):
        pass
    for data in (OLD_BLOCK, NEW_BLOCK):
        assert export.queue.write(BLOCK_SIZE, data)[0] == "ok"

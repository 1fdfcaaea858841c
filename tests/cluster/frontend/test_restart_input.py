"""A planned restart keeps the partly received requests of its connections."""

import os

import pytest

from frontend_support import Daemon
from pipelined_nbd_support import MIB, WRITE, PipelinedNbdClient


@pytest.mark.slow
@pytest.mark.skipif(
    os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") < 24 << 30, reason="needs 5 GiB of memory"
)
@pytest.mark.exclusive
def test_planned_restart_keeps_over_2_gib_of_partly_received_writes(cluster):
    # The daemon reads one such write for each export, whatever their total.
    names = [cluster.create_volume(f"volume-{index}", "32M") for index in range(67)]
    daemon = Daemon(cluster, extra_arguments=names)
    clients = [PipelinedNbdClient(daemon.socket_path, name) for name in names]
    for index, client in enumerate(clients):
        client.send_request(WRITE, 0, 32 * MIB, bytes([index]) * 31 * MIB)
    daemon.run("daemon", "restart")
    for index in (1, 66):
        clients[index].socket.sendall(bytes([index]) * MIB)
        assert clients[index].receive_reply()[0] == 0
        assert clients[index].read_bytes(32 * MIB).count(index) == 32 * MIB

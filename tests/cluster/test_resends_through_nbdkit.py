"""The records that nbdkit leaves must still apply when its client resends (rule F5)."""

import errno
import subprocess

import pytest

from frontend_support import Daemon
from harness.machine import wait_until
from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient, abandon_write
from resend_support import read_and_overwrite, start_nbd_server


def has_connection(process):
    return f"pid={process.pid}," in subprocess.check_output(["ss", "--unix", "--processes"], text=True)


@pytest.mark.parametrize("has_intermediate_export", [False, True])
def test_resend_by_the_empty_name_replaces_no_write_after_a_renamed_export(cluster, has_intermediate_export):
    daemon, other_daemon = Daemon(cluster), Daemon(cluster, "node-2")
    daemon.attach(cluster.create_volume("volume"))
    interrupted_client = PipelinedNbdClient(daemon.socket_path)
    daemon.run("detach", "volume")
    interrupted_client.close()
    assert daemon.attach("volume")["nbd_export"] != "volume"
    server = start_nbd_server(cluster, daemon, "nbdkit", nbdkit_parameters=())
    abandon_write(server.socket_path, OLD_BLOCK)
    wait_until(lambda: not has_connection(server), "the disconnect of nbdkit")
    daemon.run("detach", "volume")
    if has_intermediate_export:
        daemon.run("daemon", "restart")
        daemon.attach("volume")
        daemon.run("detach", "volume")
    other_daemon.attach("volume")
    read_and_overwrite(other_daemon)
    other_daemon.run("detach", "volume")
    daemon.attach("volume")
    client = PipelinedNbdClient(daemon.socket_path, "")
    assert client.write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK

"""Which later writes the records of nbdkit and of the empty export name apply to (rule F5)."""

import errno

import pytest

from frontend_support import Daemon
from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient, abandon_write
from resend_support import abandon_write_behind_nbdkit, read_and_overwrite, start_nbd_server


@pytest.mark.parametrize("has_intermediate_export", [False, True])
def test_resend_by_the_empty_name_replaces_no_write_after_a_renamed_export(cluster, has_intermediate_export):
    daemon, other_daemon = Daemon(cluster), Daemon(cluster, "node-2")
    daemon.attach(cluster.create_volume("volume"))
    interrupted_client = PipelinedNbdClient(daemon.socket_path)
    daemon.run("detach", "volume")
    interrupted_client.close()
    assert daemon.attach("volume")["nbd_export"] != "volume"
    abandon_write_behind_nbdkit(cluster, daemon, OLD_BLOCK, export_name="")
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


def test_resend_replaces_no_write_of_another_client_of_a_killed_server(cluster):
    export = cluster.serve(cluster.create_volume("volume"))
    server = start_nbd_server(cluster, export, "nbdkit", ["export=volume", "shared=true"])
    abandon_write(server.socket_path, OLD_BLOCK)
    read_and_overwrite(server)
    server.kill()
    client = PipelinedNbdClient(export.socket_path)
    assert client.write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK


@pytest.mark.parametrize("is_shared", [False, True])
def test_read_of_its_own_write_fails_no_later_client(cluster, is_shared):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    server = start_nbd_server(cluster, daemon, "nbdkit", ["export=volume"] + ["shared=true"] * is_shared)
    client = PipelinedNbdClient(server.socket_path)
    assert client.write_bytes(OLD_BLOCK) == 0
    assert client.read_bytes() == OLD_BLOCK
    assert client.write_bytes(NEW_BLOCK) == 0
    daemon.restart("planned")
    client.close()
    # Without shared=true, nbdkit can exit before it has sent NBD_CMD_DISC.
    (server.terminate if is_shared else server.kill)()
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == 0


def test_earlier_client_of_the_empty_name_keeps_no_record_of_a_named_client(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    PipelinedNbdClient(daemon.socket_path, "").close()
    daemon.run("detach", "volume")
    daemon.attach("volume")
    abandon_write(daemon.socket_path, OLD_BLOCK)
    read_and_overwrite(daemon)
    daemon.run("detach", "volume")
    daemon.attach("volume")
    assert PipelinedNbdClient(daemon.socket_path, "").write_bytes(OLD_BLOCK) == 0

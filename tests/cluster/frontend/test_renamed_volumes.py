"""A volume that is renamed while a daemon still lists its failed export."""

import errno

import pytest

from frontend_support import Daemon
from harness.machine import TWINBLOCK, wait_until
from harness.releases import supported_releases
from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient, abandon_write
from resend_support import read_and_overwrite
from upgrade_support import install_binary, upgrade_daemon


def rename_fenced_volume(cluster, daemon):
    """Leaves the failed export `old` of the volume `volume`, and returns its client."""
    daemon.attach(cluster.create_volume("old"))
    fenced_client = PipelinedNbdClient(daemon.socket_path, "old")
    assert fenced_client.write_bytes(OLD_BLOCK, 1 << 20) == 0
    cluster.run("volume", "fence", "old", node=daemon.node)
    assert fenced_client.write_bytes(OLD_BLOCK, 1 << 20) == errno.EIO
    cluster.run("volume", "rename", "old", "volume")
    return fenced_client


def attach_and_update(cluster, daemon):
    """The update of the volume's state brings the new name to all of the node's attachments."""
    daemon.attach("volume")
    size_bytes = daemon.get_exports()["volume"]["size_bytes"]
    cluster.run("volume", "resize", "volume", size=2 * size_bytes)
    wait_until(lambda: daemon.get_exports()["volume"]["size_bytes"] > size_bytes, "the new size")


def try_write(client, data, offset_bytes=0):
    """Returns False after an error or the end of the connection."""
    try:
        return client.write_bytes(data, offset_bytes) == 0
    except (AssertionError, ConnectionError):
        return False


def test_fenced_client_stays_fenced_through_a_planned_restart(cluster):
    daemon = Daemon(cluster)
    fenced_client = rename_fenced_volume(cluster, daemon)
    attach_and_update(cluster, daemon)
    client = PipelinedNbdClient(daemon.socket_path)
    assert client.write_bytes(NEW_BLOCK) == 0
    daemon.restart("planned")
    assert not try_write(fenced_client, OLD_BLOCK)
    assert client.read_bytes() == NEW_BLOCK


@supported_releases
def test_fenced_client_stays_fenced_through_an_upgrade(cluster, release_directory):
    install_binary(cluster, release_directory / "twinblock")
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("earlier"))
    earlier_client = PipelinedNbdClient(daemon.socket_path, "earlier")
    install_binary(cluster, TWINBLOCK)  # For the rename.
    fenced_client = rename_fenced_volume(cluster, daemon)
    attach_and_update(cluster, daemon)
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(NEW_BLOCK) == 0
    upgrade_daemon(daemon, "planned")
    assert not try_write(fenced_client, OLD_BLOCK)
    assert PipelinedNbdClient(daemon.socket_path).read_bytes() == NEW_BLOCK
    assert earlier_client.write_bytes(NEW_BLOCK) == 0


def test_attach_under_the_new_name_replaces_the_failed_export(cluster):
    daemon = Daemon(cluster)
    fenced_client = rename_fenced_volume(cluster, daemon)
    attach_and_update(cluster, daemon)
    daemon.run("detach", "volume")
    assert daemon.get_exports() == {}
    assert not try_write(fenced_client, OLD_BLOCK)


@pytest.mark.parametrize("action", ["write", "detach"])
def test_failed_export_removes_no_write_record_of_its_successor(cluster, action):
    daemon = Daemon(cluster)
    fenced_client = rename_fenced_volume(cluster, daemon)
    daemon.attach("volume")
    abandon_write(daemon.socket_path, OLD_BLOCK)
    if action == "write":
        assert not try_write(fenced_client, OLD_BLOCK, 1 << 20)
    else:
        daemon.run("detach", "old", check=False)
    daemon.restart("crash")
    client = read_and_overwrite(daemon)
    assert PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK

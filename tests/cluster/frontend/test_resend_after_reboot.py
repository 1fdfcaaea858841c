"""A client behind a relay can outlive a reboot of the daemon's host."""

import contextlib

import nbd
import pytest

from frontend_support import Daemon, connect_nbd
from harness.machine import wait_until
from harness.releases import supported_releases
from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient
from resend_support import read_and_overwrite, start_proxy
from upgrade_support import install_binary, upgrade_daemon


@pytest.mark.parametrize("state_medium", ["disk", "tmpfs"])
def test_relayed_resend_after_a_power_loss_replaces_no_write(cluster, state_medium):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"), frontend="nbd")
    reader = cluster.serve("volume", node="reader", mode="read-only")
    (records_path,) = daemon.state_directory.glob("*.writes")
    durable_records = records_path.read_bytes()
    relay_path = cluster.work_directory / "relay.sock"
    relay_addresses = (f"UNIX-LISTEN:{relay_path},unlink-early", f"UNIX-CONNECT:{daemon.socket_path}")
    relay = start_proxy(cluster, *relay_addresses)
    client = PipelinedNbdClient(relay_path)
    client.send_write(OLD_BLOCK)
    client.wait_for_unread_replies()
    read_and_overwrite(daemon)

    daemon.process.kill()
    relay.kill()
    daemon.change_boot_id()
    if state_medium == "disk":
        records_path.write_bytes(durable_records)  # The daemon does not sync this file.
        daemon.start()
    else:
        daemon.start_without_state()
        daemon.attach("volume", frontend="nbd")
    start_proxy(cluster, *relay_addresses)
    with contextlib.suppress(nbd.Error):
        connect_nbd(f"nbd+unix:///volume?socket={relay_path}").pwrite(OLD_BLOCK, 0)
    block = connect_nbd(reader.get_uri()).pread(len(NEW_BLOCK), 0)
    assert block == NEW_BLOCK


@pytest.mark.parametrize("removes_socket", [False, True])
@pytest.mark.parametrize("stops_daemon", [False, True])
@pytest.mark.parametrize("peer_policy", ["direct", "relay"])
def test_client_of_a_relay_reaches_no_writable_export(cluster, peer_policy, stops_daemon, removes_socket):
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", peer_policy])
    daemon.attach(cluster.create_volume("volume"))
    client = PipelinedNbdClient(daemon.socket_path)
    assert client.write_bytes(OLD_BLOCK) == 0
    if stops_daemon:
        assert daemon.process.terminate() == 0
    else:
        daemon.process.kill()
    daemon.change_boot_id()
    if removes_socket:
        daemon.socket_path.unlink()
    daemon.start()

    resumes = peer_policy == "direct" and not stops_daemon
    assert [export["state"] for export in daemon.get_exports().values()] == (
        [] if stops_daemon else ["ok" if resumes else "failed"]
    )
    export = daemon.get_exports()["volume"] if resumes else daemon.attach("volume")
    assert (export["nbd_export"] == "volume") == (resumes or (peer_policy == "direct" and removes_socket))


@pytest.mark.parametrize("peer_policy, disconnects", [("direct", False), ("relay", True), ("relay", False)])
def test_only_an_interrupted_relay_restricts_a_name_through_reboots(cluster, peer_policy, disconnects):
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", peer_policy])
    daemon.attach(cluster.create_volume("volume"))
    handle = connect_nbd(daemon.get_uri("volume"))
    if disconnects:
        handle.shutdown()
    for _ in range(2):
        assert daemon.process.terminate() == 0
        daemon.reboot_without_state()
        assert (daemon.attach("volume")["nbd_export"] == "volume") == (peer_policy == "direct" or disconnects)
    assert daemon.process.terminate() == 0
    daemon.extra_arguments = ["--forget-nbd-clients"]
    daemon.reboot_without_state()
    assert daemon.attach("volume")["nbd_export"] == "volume"
    assert list(cluster.work_directory.glob("persistent/*")) == []


@pytest.mark.parametrize("export_name", ["volume", ""])
def test_reader_behind_a_relay_reaches_no_other_volume_after_a_power_loss(cluster, export_name):
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", "relay"])
    daemon.attach(cluster.create_volume("volume"), mode="read-only")
    handle = connect_nbd(daemon.get_uri(export_name))
    daemon.process.kill()
    del handle
    daemon.reboot_without_state()
    cluster.run("volume", "fence", "volume", node=daemon.node)
    cluster.run("volume", "rename", "volume", "old")
    daemon.attach(cluster.create_volume("volume"), mode="read-only")
    with pytest.raises(nbd.Error):
        connect_nbd(daemon.get_uri(export_name))


@supported_releases
@pytest.mark.parametrize("has_relay", [False, True])
def test_upgraded_export_loses_its_name_at_a_power_loss_only_with_a_relay(
    cluster, release_directory, has_relay
):
    install_binary(cluster, release_directory / "twinblock")
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    socket_path = cluster.work_directory / "relay.sock" if has_relay else daemon.socket_path
    if has_relay:
        start_proxy(cluster, f"UNIX-LISTEN:{socket_path}", f"UNIX-CONNECT:{daemon.socket_path}")
    client = PipelinedNbdClient(socket_path)
    upgrade_daemon(daemon, "planned")
    assert client.write_bytes(OLD_BLOCK) == 0
    if not has_relay:
        wait_until(lambda: not list(cluster.work_directory.glob("persistent/*")), "the classification")
    daemon.process.kill()
    daemon.reboot_without_state()
    assert (daemon.attach("volume", preempt=True)["nbd_export"] != "volume") == has_relay

"""With --io-timeout, IO outlasts an outage, and no write that its client has given up lands afterwards."""

import errno
import time

import pytest

from frontend_support import Daemon, make_nvme_load_command
from library_support import EXCLUSIVE, LibraryNode
from pipelined_nbd_support import BLOCK_SIZE, NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient, abandon_write
from resend_support import read_and_overwrite

NODE_HOST = "127.4.0.1"
MANAGER_SUBNET, TARGET_SUBNET = "127.1.0.0/16", "127.3.0.0/16"
NO_TIMEOUT_MS = 2**32 - 1


def start_daemon(cluster, *arguments, **attach_options):
    daemon = Daemon(cluster, extra_arguments=arguments, source_host=NODE_HOST)
    daemon.attach(cluster.create_volume("volume", sector_size=512), **attach_options)
    daemon.attach(cluster.create_volume("default"), io_timeout="10s")
    return daemon


def wait_for_default_timeout(daemon):
    assert PipelinedNbdClient(daemon.socket_path, "default").write_bytes(OLD_BLOCK) == errno.EIO


def start_stalled_write(cluster, daemon, subnets=(MANAGER_SUBNET, TARGET_SUBNET)):
    client = PipelinedNbdClient(daemon.socket_path)
    cluster.network.cut([NODE_HOST], subnets)
    client.send_write(OLD_BLOCK)
    return client


@pytest.mark.parametrize("text", ["0", "9s", "31d", "-1", "1.5m", "forever", ""])
def test_invalid_timeout_is_a_usage_error(stopped_cluster, text):
    for command in ("attach", "serve"):
        result = stopped_cluster.run(command, "volume", "--io-timeout", text, check=False)
        assert result.returncode == 2 and "--io-timeout" in result.stderr


def test_io_of_each_interface_outlasts_a_cut_also_after_restarts(cluster):
    daemon = start_daemon(cluster, "--io-timeout", "never")
    export = daemon.attach(cluster.create_volume("nvme"), io_timeout="10m")
    for restart_kind in ("planned", "crash"):
        daemon.restart(restart_kind)
    timeouts = {name: entry["io_timeout_seconds"] for name, entry in daemon.get_exports().items()}
    assert timeouts == {"volume": None, "default": 10, "nvme": 600}
    with LibraryNode(cluster, "library", NODE_HOST) as node:
        volume = node.attach_volume(
            cluster.create_volume("data"), mode=EXCLUSIVE, io_timeout_ms=NO_TIMEOUT_MS
        )
        client = start_stalled_write(cluster, daemon)
        library_write = volume.submit_write(NEW_BLOCK)
        load = cluster.spawn("load", make_nvme_load_command(export, "--seconds", 1))
        # The second wait covers the start of the load.
        for _ in range(2):
            wait_for_default_timeout(daemon)
        load.assert_running()
        cluster.network.heal()
        assert client.receive_reply()[0] == 0 and client.read_bytes() == OLD_BLOCK
        assert load.wait() == 0
        assert library_write.get(timeout=60) == "OK" and volume.read_block() == NEW_BLOCK


def test_io_fails_at_the_extended_timeout(cluster):
    daemon = start_daemon(cluster, io_timeout="15s")
    start_time = time.monotonic()
    assert start_stalled_write(cluster, daemon).receive_reply()[0] == errno.EIO
    assert 14.5 < time.monotonic() - start_time < 20


def test_writes_that_a_client_has_given_up_replace_no_later_write(cluster):
    daemon = start_daemon(cluster, io_timeout="never")
    client = start_stalled_write(cluster, daemon)
    # It has no version until it has read its block.
    client.send_write(OLD_BLOCK[:512], BLOCK_SIZE)
    wait_for_default_timeout(daemon)
    client.close()
    client = PipelinedNbdClient(daemon.socket_path)
    client.send_write(2 * NEW_BLOCK)
    cluster.network.heal()
    assert client.receive_reply()[0] == 0 and client.read_bytes(2 * BLOCK_SIZE) == 2 * NEW_BLOCK
    daemon.run("detach", "volume")
    reader = PipelinedNbdClient(cluster.serve("volume").socket_path)
    assert reader.read_bytes(2 * BLOCK_SIZE) == 2 * NEW_BLOCK


def test_resend_that_outlasts_a_cut_replaces_no_later_write(cluster):
    daemon = start_daemon(cluster, io_timeout="never")
    abandon_write(daemon.socket_path, OLD_BLOCK)
    reader = read_and_overwrite(daemon)
    client = start_stalled_write(cluster, daemon)
    wait_for_default_timeout(daemon)
    cluster.network.heal()
    assert client.receive_reply()[0] == errno.EIO and reader.read_bytes() == NEW_BLOCK


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_waiting_write_fails_after_another_node_has_taken_over(cluster, mode):
    daemon = start_daemon(cluster, mode=mode, io_timeout="never")
    client = start_stalled_write(cluster, daemon)
    wait_for_default_timeout(daemon)
    successor = PipelinedNbdClient(cluster.serve("volume", node="node-2", preempt=True).socket_path)
    assert successor.write_bytes(NEW_BLOCK) == 0
    cluster.network.heal()
    assert client.receive_reply()[0] != 0 and successor.read_bytes() == NEW_BLOCK
    cluster.verify_volume("volume")


def test_planned_restart_is_refused_while_io_is_stalled(cluster):
    daemon = start_daemon(cluster, io_timeout="never")
    client = start_stalled_write(cluster, daemon, [TARGET_SUBNET])
    result = daemon.run("daemon", "restart", check=False)
    assert result.returncode == 1 and "IO to volume volume is stalled" in result.stderr
    cluster.network.heal()
    assert client.receive_reply()[0] == 0
    daemon.restart("planned")
    assert client.read_bytes() == OLD_BLOCK


@pytest.mark.parametrize("is_stopped", [False, True], ids=["detach", "sigterm"])
def test_end_of_the_export_fails_its_waiting_io(cluster, is_stopped):
    daemon = start_daemon(cluster, io_timeout="never")
    client = start_stalled_write(cluster, daemon, [TARGET_SUBNET])
    if is_stopped:
        assert daemon.process.terminate(30) == 0
    else:
        daemon.run("detach", "volume", force=True)
    assert client.receive_reply()[0] != 0
    assert cluster.show_volume("volume")["attachments"] == []

"""A node daemon that replaces one of the previous release."""

import contextlib
import errno
import os
import shutil
import signal
import struct
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import nbd
import pytest

from frontend_support import Daemon, connect_nbd, run_program
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from nvme_queue_support import connect_queues, serve_nvme
from operations_support import assert_refused
from pipelined_nbd_support import MIB, READ, PipelinedNbdClient, abandon_write
from resend_support import (
    kill_during_planned_restart,
    read_and_overwrite,
    start_nbd_server,
    start_proxy,
    start_write,
    wait_for_record_removal,
    wait_for_reply,
)
from upgrade_support import install_binary, is_upgraded, upgrade_daemon

pytestmark = needs_previous_release

OLD_BLOCK, NEW_BLOCK = b"o" * 4096, b"n" * 4096
NODE_HOST = "127.4.0.1"


@pytest.fixture(autouse=True)
def previous_release(cluster):
    for name in ("first", "second"):
        cluster.create_volume(name)
    install_binary(cluster, PREVIOUS_TWINBLOCK)


@pytest.mark.parametrize("restart_kind", ["planned", "crash"])
def test_client_of_the_empty_name_reaches_no_other_volume(cluster, restart_kind):
    daemon = Daemon(cluster)
    daemon.attach("first")
    handle = connect_nbd(daemon.get_uri(""))
    upgrade_daemon(daemon, restart_kind)
    daemon.run("detach", "first", force=True)
    del handle
    daemon.attach("second")
    with pytest.raises(nbd.Error):
        connect_nbd(daemon.get_uri(""))


@pytest.mark.parametrize("restart_kind", ["planned", "crash"])
def test_volume_that_the_command_line_omits_does_not_resume(cluster, restart_kind):
    daemon = Daemon(cluster, extra_arguments=["first"])
    upgrade_daemon(daemon, restart_kind)
    daemon.process.kill()
    options = {"node": daemon.node, "nbd": daemon.socket_path, "check": False, "timeout_seconds": 30}
    assert_refused(daemon.run("serve", "second", **options), "served volume first")


def test_queued_write_does_not_outlast_a_reservation_during_the_reload(cluster):
    server = cluster.serve("first", node="upgraded", mode="shared", source_host=NODE_HOST)
    handle = connect_nbd(server.get_uri())
    install_binary(cluster, TWINBLOCK)
    _admin_queue, queue = connect_queues(serve_nvme(cluster, "first", node="other", mode="shared"))
    register, acquire, release, write_exclusive = 0x0D, 0x11, 0x15, (1 << 8, 0, 0)
    assert queue.execute_command(register, (0, 0, 0), struct.pack("<QQ", 0, 1))[0] == "ok"

    # The restart starts only if a manager is reachable. An unread reply then prolongs its drain.
    blocking_client = PipelinedNbdClient(server.socket_path, "first")
    blocking_client.send_request(READ, 0, 32 * MIB)
    blocking_client.wait_for_unread_replies()
    os.kill(server.pid, signal.SIGUSR1)
    wait_until(lambda: "restarting" in server.stderr_path.read_text(), "the start of the drain")
    cluster.network.cut([NODE_HOST], ["127.1.0.0/16"])
    assert blocking_client.receive_reply()[0] == 0
    wait_until(lambda: is_upgraded(server.pid), "the new program")
    cookie = start_write(handle, OLD_BLOCK)
    assert queue.execute_command(acquire, write_exclusive, struct.pack("<QQ", 1, 0))[0] == "ok"
    assert queue.write(0, NEW_BLOCK)[0] == "ok"
    assert queue.execute_command(release, write_exclusive, struct.pack("<Q", 1))[0] == "ok"
    cluster.network.heal()
    with pytest.raises(nbd.Error):
        wait_for_reply(handle, cookie)
    assert queue.read(0, 4096) == ("ok", NEW_BLOCK)


def read_after_late_write(daemon, volume_name):
    """Attaches the volume again, writes NEW_BLOCK, and then sends OLD_BLOCK to the old export name."""
    daemon.run("detach", volume_name)
    new_handle = connect_nbd(daemon.get_uri(daemon.attach(volume_name)["nbd_export"]))
    new_handle.pwrite(NEW_BLOCK, 0)
    with contextlib.suppress(nbd.Error):
        connect_nbd(daemon.get_uri(volume_name)).pwrite(OLD_BLOCK, 0)
    return new_handle.pread(len(NEW_BLOCK), 0)


def test_client_interrupted_before_the_upgrade_reaches_no_later_writable_export(cluster):
    daemon = Daemon(cluster)
    daemon.attach("first")
    handle = connect_nbd(daemon.get_uri("first"))
    daemon.process.pause()
    start_write(handle, OLD_BLOCK)
    daemon.process.kill()
    daemon.start()
    upgrade_daemon(daemon, "planned")
    block = read_after_late_write(daemon, "first")
    assert block == NEW_BLOCK


@pytest.mark.parametrize(
    ("relay_name", "exits_before_upgrade", "restart_kind"),
    [
        pytest.param("relay", True, "planned", id="missed exit"),
        pytest.param("socat", True, "planned", id="recognized relay"),
        pytest.param("relay", False, "planned", id="exit after the upgrade"),
        pytest.param("relay", True, "crash", id="upgrade after a crash"),
    ],
)
def test_write_behind_a_relay_of_the_previous_release_reaches_no_later_export(
    cluster, relay_name, exits_before_upgrade, restart_kind
):
    """Release 1.1.0 records the idle exit of a relay with an unknown name as that of a direct client."""
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    relay_path = shutil.copy(shutil.which("socat"), cluster.work_directory / relay_name)
    path = cluster.work_directory / "proxy.sock"
    proxy = start_proxy(cluster, f"UNIX-LISTEN:{path}", f"EXEC:{relay_path} - {daemon.socket_path},pipes")
    client = PipelinedNbdClient(path)
    client.read_bytes()
    if not exits_before_upgrade:
        upgrade_daemon(daemon, restart_kind)
    client.socket.close()
    wait_until(lambda: "exiting with status" in proxy.stderr_path.read_text(), "the exit of the relay")
    if exits_before_upgrade:
        upgrade_daemon(daemon, restart_kind)
    assert read_after_late_write(daemon, "volume") == NEW_BLOCK


@pytest.mark.parametrize("restart_kind", ["planned", "crash"])
def test_write_record_of_the_previous_release_stops_a_resend(cluster, restart_kind):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    abandon_write(daemon.socket_path, OLD_BLOCK)
    read_and_overwrite(daemon)
    upgrade_daemon(daemon, restart_kind)
    client = PipelinedNbdClient(daemon.socket_path)
    assert client.write_bytes(OLD_BLOCK) == errno.EIO
    assert client.read_bytes() == NEW_BLOCK


def test_libnbd_client_stays_direct(cluster):
    daemon = Daemon(cluster)
    daemon.attach("first", mode="shared")
    handle = connect_nbd(daemon.get_uri("first"))
    handle.pwrite(OLD_BLOCK, 0)
    upgrade_daemon(daemon, "planned")
    handle.pwrite(NEW_BLOCK, 4096)
    wait_for_record_removal(daemon.state_directory)


def test_nbdkit_that_exits_during_the_upgrade_confirms_nothing(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    server = start_nbd_server(cluster, daemon, "nbdkit", ["export=volume", "shared=true"])
    abandon_write(server.socket_path, OLD_BLOCK)
    install_binary(cluster, TWINBLOCK)

    def has_unread_request():
        rows = run_program("ss", "--unix", "--processes").splitlines()
        return any(f"pid={server.pid}," in row and row.split()[3] != "0" for row in rows)

    def disconnect_and_kill():
        server.popen.terminate()
        wait_until(has_unread_request, "NBD_CMD_DISC")
        server.kill()

    kill_during_planned_restart(cluster, daemon, SimpleNamespace(kill=disconnect_and_kill))
    assert read_and_overwrite(daemon).write_bytes(OLD_BLOCK) == errno.EIO


@pytest.mark.parametrize("restart_kind", ["planned", "crash"])
def test_running_export_keeps_the_empty_name_until_its_end(cluster, restart_kind):
    daemon = Daemon(cluster)
    daemon.attach("first")
    # fio closes without NBD_CMD_DISC, which leaves a restriction of the name.
    run_program("fio", "--name=job", "--ioengine=nbd", f"--uri={daemon.get_uri('')}", "--size=64k")
    daemon.run("detach", "first")
    daemon.attach("first")
    upgrade_daemon(daemon, restart_kind)
    for _ in range(2):
        handle = connect_nbd(daemon.get_uri(""))
        handle.pwrite(NEW_BLOCK, 0)
        handle.shutdown()
        daemon.restart(restart_kind)
    daemon.run("detach", "first")
    daemon.attach("first")
    with pytest.raises(nbd.Error):
        connect_nbd(daemon.get_uri(""))


@pytest.mark.parametrize("uses_netlink", [True, False])
def test_connection_that_an_exited_nbd_client_has_given_to_the_kernel_stays_direct(
    cluster, exit_stack, uses_netlink
):
    """Without netlink, another process starts the device and keeps the socket open."""
    daemon = Daemon(cluster)
    daemon.attach("first")

    def connect_as_nbd_client(connection, path):
        program = f"import socket; socket.socket(fileno={connection.fileno()}).connect({path!r})"
        child = subprocess.Popen([sys.executable, "-c", program], pass_fds=[connection.fileno()])
        assert child.wait() == 0
        # This kernel may have no nbd driver. The mount is in the test's own namespace.
        run_program("mount", "--make-rprivate", "/")
        run_program("mount", "-t", "tmpfs", "tmpfs", "/sys/block")
        exit_stack.callback(run_program, "umount", "/sys/block")
        Path("/sys/block/nbd0").mkdir()
        Path("/sys/block/nbd0/pid").write_text(f"{child.pid if uses_netlink else os.getpid()}\n")

    client = PipelinedNbdClient(daemon.socket_path, "first", connect=connect_as_nbd_client)
    upgrade_daemon(daemon, "planned")
    assert client.write_bytes(OLD_BLOCK) == 0
    wait_for_record_removal(daemon.state_directory)

"""A node daemon that replaces an earlier release, whose saved state lacks facts that later rules need."""

import contextlib
import os
import signal
import struct

import nbd
import pytest

from frontend_support import Daemon, connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK, wait_until
from harness.releases import all_releases
from nvme_queue_support import connect_queues, serve_nvme
from operations_support import assert_refused
from resend_support import start_write, wait_for_reply
from upgrade_support import install_binary, is_upgraded, upgrade_daemon

pytestmark = all_releases

OLD_BLOCK, NEW_BLOCK = b"o" * 4096, b"n" * 4096
NODE_HOST = "127.4.0.1"


@pytest.fixture(autouse=True)
def previous_release(cluster, release_directory):
    for name in ("first", "second"):
        cluster.create_volume(name)
    install_binary(cluster, release_directory / "twinblock")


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

    cluster.network.cut([NODE_HOST], ["127.1.0.0/16"])
    os.kill(server.pid, signal.SIGUSR1)
    wait_until(lambda: is_upgraded(server.pid), "the new program")
    cookie = start_write(handle, OLD_BLOCK)
    assert queue.execute_command(acquire, write_exclusive, struct.pack("<QQ", 1, 0))[0] == "ok"
    assert queue.write(0, NEW_BLOCK)[0] == "ok"
    assert queue.execute_command(release, write_exclusive, struct.pack("<Q", 1))[0] == "ok"
    cluster.network.heal()
    with pytest.raises(nbd.Error):
        wait_for_reply(handle, cookie)
    assert queue.read(0, 4096) == ("ok", NEW_BLOCK)


@known_issue("a planned upgrade does not know the NBD clients that an earlier release had disconnected")
def test_client_interrupted_before_the_upgrade_reaches_no_later_writable_export(cluster):
    daemon = Daemon(cluster)
    daemon.attach("first")
    handle = connect_nbd(daemon.get_uri("first"))
    daemon.process.pause()
    start_write(handle, OLD_BLOCK)
    daemon.process.kill()
    daemon.start()
    upgrade_daemon(daemon, "planned")
    daemon.run("detach", "first")
    new_handle = connect_nbd(daemon.get_uri(daemon.attach("first")["nbd_export"]))
    new_handle.pwrite(NEW_BLOCK, 0)
    with contextlib.suppress(nbd.Error):
        connect_nbd(daemon.get_uri("first")).pwrite(OLD_BLOCK, 0)
    block = new_handle.pread(len(NEW_BLOCK), 0)
    with expect_defect():
        assert block == NEW_BLOCK

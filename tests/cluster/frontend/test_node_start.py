"""A daemon that starts before the cluster. tests/guest/test_systemd_units.py adds the packaged units."""

import pytest

from frontend_support import Daemon, connect_nbd
from harness.machine import wait_until

BLOCK = b"x" * 4096


def crash_after_write(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("data"))
    connect_nbd(daemon.get_uri("data")).pwrite(BLOCK, 0)
    cluster.kill(*cluster.list_process_ids("manager"))
    daemon.process.kill()
    return daemon


def test_daemon_is_ready_without_a_manager(cluster):
    daemon = crash_after_write(cluster)
    daemon.start()
    assert daemon.get_exports()["data"]["state"] == "resuming"
    cluster.start()
    wait_until(lambda: daemon.get_exports()["data"]["state"] == "ok", "the export to resume")
    assert connect_nbd(daemon.get_uri("data")).pread(len(BLOCK), 0) == BLOCK


@pytest.mark.slow
def test_attach_waits_for_the_targets_to_release_the_previous_attachment(cluster):
    daemon = crash_after_write(cluster)
    cluster.kill(*cluster.list_process_ids("target"))
    daemon.change_boot_id()
    for path in (daemon.state_directory / "exports.state", daemon.socket_path):  # As a reboot does.
        path.unlink()
    daemon.start()
    cluster.start(only="manager-1")
    command = [cluster.binary_path, "attach", "data", "--wait", "--state-directory", daemon.state_directory]
    attach = cluster.spawn("attach", command)
    wait_until(lambda: attach.assert_running() or "retrying" in attach.stderr_path.read_text(), "a retry")
    cluster.start()
    assert attach.wait() == 0
    assert connect_nbd(daemon.get_uri("data")).pread(len(BLOCK), 0) == BLOCK

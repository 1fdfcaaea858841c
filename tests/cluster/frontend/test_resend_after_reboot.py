"""A client behind a relay can outlive a reboot of the daemon's host."""

import contextlib
import shutil
from pathlib import Path

import nbd
import pytest

from frontend_support import Daemon, connect_nbd
from harness.known_issue import expect_defect, known_issue
from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient
from resend_support import read_and_overwrite, start_proxy


def replace_saved_boot_id(daemon):
    state_path = daemon.state_directory / "exports.state"
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    state_path.write_bytes(state_path.read_bytes().replace(boot_id, b"0" * len(boot_id)))


@known_issue("a reboot loses the write records, and the next writable NBD export has the same name")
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
    if state_medium == "disk":
        records_path.write_bytes(durable_records)  # The daemon does not sync this file.
        replace_saved_boot_id(daemon)
        daemon.start()
    else:
        shutil.rmtree(daemon.state_directory)
        daemon.socket_path.unlink()
        daemon.start()
        daemon.attach("volume", frontend="nbd")
    start_proxy(cluster, *relay_addresses)
    with contextlib.suppress(nbd.Error):
        connect_nbd(f"nbd+unix:///volume?socket={relay_path}").pwrite(OLD_BLOCK, 0)
    block = connect_nbd(reader.get_uri()).pread(len(NEW_BLOCK), 0)
    with expect_defect():
        assert block == NEW_BLOCK

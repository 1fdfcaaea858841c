"""A reboot of the daemon's machine, which loses the write records and which a relay's client outlives."""

from pathlib import Path

import pytest

from frontend_support import Daemon
from pipelined_nbd_support import OLD_BLOCK, PipelinedNbdClient


def change_boot_id(state_directory):
    path = state_directory / "exports.state"
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    assert boot_id in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(boot_id, b"0" * len(boot_id)))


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
    change_boot_id(daemon.state_directory)
    if removes_socket:
        daemon.socket_path.unlink()
    daemon.start()

    resumes = peer_policy == "direct" and not stops_daemon
    assert [export["state"] for export in daemon.get_exports().values()] == (
        [] if stops_daemon else ["ok" if resumes else "failed"]
    )
    export = daemon.get_exports()["volume"] if resumes else daemon.attach("volume")
    assert (export["nbd_export"] == "volume") == (resumes or (peer_policy == "direct" and removes_socket))

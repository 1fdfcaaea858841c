"""The state files that the daemon of each release has left. Never replace one.

Each daemon was node-1 and had attached "volume". It was then killed, or stopped with a client connected.
That of 1.4.0 had started after a metadata recovery.
"""

import shutil

import pytest

from frontend_support import Daemon
from harness.machine import REPOSITORY_DIRECTORY
from operations_support import assert_refused


def install_state(cluster, name):
    path = cluster.work_directory / "node-1/exports.state"
    path.parent.mkdir(0o700)
    shutil.copy(REPOSITORY_DIRECTORY / f"tests/fixtures/daemon-state/{name}.state", path)
    return path


@pytest.mark.parametrize("release", ["1.0.0", "7ba0b0d", "1.1.0", "1.2.0", "1.3.0", "1.4.0"])
def test_daemon_starts_with_the_state_of_a_stopped_one(cluster, release):
    install_state(cluster, f"{release}-stopped")
    assert Daemon(cluster).attach(cluster.create_volume("volume"))["state"] == "ok"


@pytest.mark.parametrize("release", ["1.1.0", "1.2.0", "1.3.0", "1.4.0"])
def test_daemon_reads_the_export_of_a_killed_one(cluster, release):
    install_state(cluster, f"{release}-killed")
    export = Daemon(cluster).get_exports()["volume"]
    assert (export["mode"], export["state"]) == ("exclusive", "failed")  # This cluster lacks the volume.


@pytest.mark.parametrize("release", ["1.0.0", "7ba0b0d"])
def test_export_of_an_older_release_is_refused_and_kept(cluster, release):
    path = install_state(cluster, f"{release}-killed")
    content = path.read_bytes()
    result = cluster.run("serve", node="node-1", state_directory=path.parent, check=False, timeout_seconds=60)
    assert_refused(result, "resume them with release 1.1.0")
    assert path.read_bytes() == content


def test_state_keeps_its_unknown_clients(cluster):
    install_state(cluster, "1.4.0-stopped")
    assert Daemon(cluster).attach(cluster.create_volume("other"))["nbd_export"].startswith("other~")

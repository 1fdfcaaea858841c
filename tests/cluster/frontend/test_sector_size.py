"""The sector size of a volume, as an NVMe host sees it."""

import struct

import pytest

from frontend_support import Daemon, connect_nbd
from harness.releases import all_releases
from nvme_host_support import NvmeHost
from nvme_queue_support import HOST_NQN
from upgrade_support import install_binary, upgrade_daemon

BLOCK = b"x" * 4096


@pytest.fixture(autouse=True)
def host_nqn(monkeypatch):
    monkeypatch.setattr("frontend_support.HOST_NQN", HOST_NQN)


def assert_sector_size(daemon, host, size_bytes):
    _, namespace = host.admin_queue.execute_command(6, (0, 0, 0), read_size=4096)  # Identify
    assert (struct.unpack_from("<Q", namespace)[0], 1 << namespace[130]) == (
        (1 << 20) // size_bytes,
        size_bytes,
    )
    sector_range = (8, 0, len(BLOCK) // size_bytes - 1)
    handle = connect_nbd(daemon.get_uri("volume"))
    assert host.io_queue.execute_command(1, sector_range, BLOCK)[0] == "ok"
    assert handle.pread(1 << 20, 0) == (bytes(8 * size_bytes) + BLOCK).ljust(1 << 20, b"\0")
    assert host.io_queue.execute_command(2, sector_range, read_size=len(BLOCK)) == ("ok", BLOCK)


def test_export_has_the_sector_size_of_its_volume_through_a_crash(cluster):
    assert cluster.show_volume(cluster.create_volume("default"))["sector_size_bytes"] == 512
    assert cluster.run("volume", "create", "volume", size="1M", sector_size=1024, check=False).returncode == 2
    assert (
        cluster.run_json("volume", "create", "volume", size="1M", sector_size=4096)["sector_size_bytes"]
        == 4096
    )
    daemon = Daemon(cluster)
    export = daemon.attach("volume")
    assert_sector_size(daemon, NvmeHost(export, b"host"), 4096)
    daemon.restart("crash")
    assert_sector_size(daemon, NvmeHost(export, b"host"), 4096)


@all_releases
def test_upgrade_of_the_daemon_keeps_the_sector_size_that_its_host_knows(cluster, release_directory):
    cluster.run("volume", "create", "volume", size="1M", sector_size=4096)
    install_binary(cluster, release_directory / "twinblock")
    daemon = Daemon(cluster)
    host = NvmeHost(daemon.attach("volume"), b"host")
    upgrade_daemon(daemon, "planned")
    assert_sector_size(daemon, host, 512)

"""The sector size of a volume, in each interface that sets it and as an NVMe host sees it."""

import ctypes
import struct

import pytest

from frontend_support import Daemon, connect_nbd
from harness.machine import TWINBLOCK
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from library_support import LibraryNode, run_program
from nvme_host_support import NvmeHost
from nvme_queue_support import HOST_NQN
from operations_support import ApiClient, assert_refused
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


def get_sector_size(cluster, volume_name):
    return cluster.show_volume(volume_name)["sector_size_bytes"]


@pytest.mark.parametrize("options, size_bytes", [({}, 4096), ({"sector_size": 512}, 512)])
def test_new_sector_size_applies_from_the_next_attach(cluster, options, size_bytes):
    other_size_bytes = 512 if size_bytes == 4096 else 4096
    assert get_sector_size(cluster, cluster.create_volume("volume", "1M", **options)) == size_bytes
    daemon = Daemon(cluster)
    export = daemon.attach("volume")
    assert_sector_size(daemon, NvmeHost(export, b"host"), size_bytes)

    result = cluster.run("volume", "update", "volume", sector_size=other_size_bytes)
    assert "until the next attach" in result.stderr
    assert get_sector_size(cluster, "volume") == other_size_bytes
    for restart_kind in ("planned", "crash"):
        daemon.restart(restart_kind)
        assert_sector_size(daemon, NvmeHost(export, b"host"), size_bytes)

    daemon.run("detach", "volume", force=True)
    queue = NvmeHost(daemon.attach("volume"), b"host").io_queue
    assert queue.sector_size == other_size_bytes
    assert queue.read(8 * size_bytes, len(BLOCK)) == ("ok", BLOCK)


def test_commands_refuse_other_sector_sizes(cluster):
    cluster.create_volume("volume")
    for size in ("0", "1024"):
        assert (
            cluster.run("volume", "create", "new", size="1M", sector_size=size, check=False).returncode == 2
        )
        assert cluster.run("volume", "update", "volume", sector_size=size, check=False).returncode == 2
    cluster.run("volume", "update", "volume", label="key=value")
    assert get_sector_size(cluster, "volume") == 4096


def test_http_api_sets_the_sector_size(cluster):
    client = ApiClient(cluster, cluster.directory / "administrator.pem")

    def create_volume(name, **fields):
        return client.send_request("POST", "/v1/volumes", {"name": name, "size_bytes": 4096, **fields})[0]

    def update_volume(size_bytes):
        return client.send_request("PATCH", "/v1/volumes/default", {"sector_size_bytes": size_bytes})[0]

    assert create_volume("default") == create_volume("small", sector_size_bytes=512) == 200
    assert create_volume("invalid", sector_size_bytes=1024) == update_volume(1024) == update_volume(0) == 400
    assert (get_sector_size(cluster, "default"), get_sector_size(cluster, "small")) == (4096, 512)
    assert update_volume(512) == 200
    assert get_sector_size(cluster, "default") == 512


def test_library_sets_the_sector_size(cluster):
    with LibraryNode(cluster, "coordinator", cluster_path=cluster.directory / "client.toml") as node:

        def create_volume(name, sector_size_bytes):
            name_buffer = ctypes.create_string_buffer(name.encode())
            layout = struct.Struct("NPQIIPNQ")
            fields = layout.size, ctypes.addressof(name_buffer), 4096, 0, 0, 0, 0, sector_size_bytes
            return node.call_function("create_volume", node.handle, layout.pack(*fields), 0)

        assert create_volume("default", 0) == create_volume("small", 512) == "OK"
        assert create_volume("invalid", 1024) == create_volume("invalid", 1 << 32) == "INVALID_ARGUMENT"
    assert (get_sector_size(cluster, "default"), get_sector_size(cluster, "small")) == (4096, 512)


def test_program_with_the_header_of_the_previous_release_gets_the_default(cluster):
    run_program(cluster, "abi_create_volume", cluster.directory / "client.toml")
    assert get_sector_size(cluster, "data") == 4096


@needs_previous_release
def test_previous_manager_takes_the_default_and_fails_an_update(stopped_cluster):
    cluster = stopped_cluster
    cluster.binary_path = PREVIOUS_TWINBLOCK
    cluster.start()
    cluster.binary_path = TWINBLOCK
    assert get_sector_size(cluster, cluster.create_volume("volume")) == 4096
    result = cluster.run("volume", "update", "volume", sector_size=512, check=False)
    assert_refused(result, "upgrade the managers first")


@needs_previous_release
@pytest.mark.parametrize("size_bytes", [512, 4096])
def test_upgrade_of_the_daemon_keeps_the_sector_size_that_its_host_knows(cluster, size_bytes):
    install_binary(cluster, PREVIOUS_TWINBLOCK)
    cluster.create_volume("volume", "1M", sector_size=size_bytes)
    daemon = Daemon(cluster)
    host = NvmeHost(daemon.attach("volume"), b"host")
    upgrade_daemon(daemon, "planned")
    assert_sector_size(daemon, host, size_bytes)

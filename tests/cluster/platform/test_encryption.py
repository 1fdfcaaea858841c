"""Whether block data is visible on the loopback interface of the test's own network namespace."""

import contextlib
import os
import socket

import pytest
from frontend_support import connect_nbd

ETH_P_IP = 0x0800
OPT_OUT_LINE = "allow_unencrypted_data = true\n"


def is_block_data_visible(cluster):
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    marker = os.urandom(16)
    packets = []
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as capture:
        capture.bind(("lo", ETH_P_IP))
        handle.pwrite(marker * 256, 0)
        assert handle.pread(4096, 0) == marker * 256
        with contextlib.suppress(BlockingIOError):
            while True:
                packets.append(capture.recv(1 << 16, socket.MSG_DONTWAIT))
    assert sum(map(len, packets)) >= 3 * 4096, "the capture lacks the two writes and the read"
    return any(marker in packet for packet in packets)


def replace_opt_out(cluster, pattern, line):
    cluster.run("cluster", "down", cluster.directory)
    for path in cluster.directory.glob(pattern):
        path.write_text(path.read_text().replace(OPT_OUT_LINE, line))
    cluster.start()


@pytest.mark.parametrize("options", [{}, {"encrypt": True}, {"no_encrypt": True}])
def test_block_data_is_encrypted_without_an_opt_out(start_cluster, options):
    assert is_block_data_visible(start_cluster(targets=2, **options)) == ("no_encrypt" in options)


@pytest.mark.parametrize("pattern", ["client.toml", "target-*/config.toml"])
def test_one_end_cannot_opt_out_alone(start_cluster, pattern):
    cluster = start_cluster(targets=2, no_encrypt=True)
    replace_opt_out(cluster, pattern, "")
    assert not is_block_data_visible(cluster)


def test_the_key_of_release_1_0_0_warns_and_does_not_opt_out(start_cluster):
    cluster = start_cluster(targets=2, no_encrypt=True)
    replace_opt_out(cluster, "**/*.toml", "encrypt_data = false\n")
    assert not is_block_data_visible(cluster)
    warning = 'key "encrypt_data": false has no effect'
    assert warning in cluster.run("volume", "list").stderr
    assert warning in cluster.read_log("target-1")
    assert cluster.get_status()["health"] == "ok"


def test_contradicting_keys_are_refused(start_cluster):
    cluster = start_cluster(targets=2, no_encrypt=True)
    path = cluster.directory / "contradicting.toml"
    path.write_text((cluster.directory / "client.toml").read_text() + "encrypt_data = true\n")
    result = cluster.run("volume", "list", cluster=path, check=False)
    assert result.returncode == 1 and "contradicts encrypt_data = true" in result.stderr

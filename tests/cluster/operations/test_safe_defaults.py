"""Under default settings, no command overwrites foreign data, misreads a number or admits another user."""

import subprocess
import sys

import pytest

from frontend_support import connect_nbd, run_program

CONNECT_SCRIPT = """
import socket, sys
with socket.create_connection((sys.argv[1], 4420), 30, (sys.argv[2], 0)) as connection:
    connection.sendall(bytes([0, 0, 128, 0, 128]).ljust(128, bytes(1)))
    try:
        print(len(connection.recv(128, socket.MSG_WAITALL)))
    except ConnectionResetError:
        print(0)
"""


@pytest.mark.parametrize(
    "listen_host, source_host",
    [("127.0.0.1", "192.0.2.1"), ("192.0.2.1", "192.0.2.1"), ("[::1]", "2001:db8::1")],
)
def test_other_local_user_cannot_connect_from_any_local_address(cluster, listen_host, source_host):
    # The address exists only in the test's network namespace.
    subprocess.run(["ip", "address", "add", source_host, "dev", "lo"], check=True)
    cluster.serve(cluster.create_volume("volume"), nvme_tcp=f"{listen_host}:4420", reference_clock="none")
    command = [sys.executable, "-c", CONNECT_SCRIPT, listen_host.strip("[]"), source_host]
    assert run_program(*command) == "128"
    assert run_program(*command, user="nobody", cwd="/") == "0"


def test_numbers_are_decimal(cluster):
    cluster.create_volume("volume")
    for text in ("010", "+10", " 10 "):
        assert cluster.run_json("volume", "update", "volume", iops_limit=text)["iops_limit"] == 10
    for text in ("0x10", "-1", "", "1.5", "18446744073709551616"):
        result = cluster.run("volume", "update", "volume", iops_limit=text, check=False)
        assert result.returncode == 2 and "--iops-limit" in result.stderr
    assert cluster.show_volume("volume")["iops_limit"] == 10
    assert cluster.run("cluster", "wait", timeout="nan", check=False).returncode == 2


def test_history_record_refuses_a_volume_with_data(start_cluster):
    cluster = start_cluster(targets=2, drive_size="1G", overcommit=100)
    handle = connect_nbd(cluster.serve(cluster.create_volume("volume", "64G")).get_uri())
    handle.pwrite(b"x" * 512, 50 << 30)
    options = {
        "output": cluster.work_directory / "history",
        "seconds": 1,
        "preempt": True,
        "node": "recorder",
    }
    result = cluster.run("history", "record", "volume", check=False, **options)
    assert result.returncode == 1 and f"offset {50 << 30}" in result.stderr
    assert handle.pread(4 << 20, 0) == bytes(4 << 20)
    handle.pwrite(b"y" * 512, 0)


def test_ready_file_keeps_other_content(cluster):
    path = cluster.work_directory / "notes.txt"
    path.write_text("notes")
    result = cluster.run("bench", ready_file=path, seconds=0.1, check=False)
    assert result.returncode == 1 and "holds other data" in result.stderr
    options = {"output": cluster.work_directory / "history", "seconds": 0.1, "ready_file": path}
    cluster.run("history", "record", cluster.create_volume("volume"), **options)
    assert path.read_text() == "notes"


def test_format_refuses_a_drive_with_a_signature_at_its_end(cluster):
    path = cluster.work_directory / "raid-member.img"
    content = bytes((16 << 20) - 8192) + bytes.fromhex("fc4e2ba9").ljust(8192, bytes(1))
    path.write_bytes(content)
    result = cluster.run(
        "drive", "format", path, config=cluster.directory / "target-1/config.toml", check=False
    )
    assert result.returncode == 1 and "not blank" in result.stderr
    assert path.read_bytes() == content

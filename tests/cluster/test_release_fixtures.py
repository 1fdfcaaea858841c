"""Drives and metadata from each released format must open, whole, in this version.

An archive in tests/fixtures is a local cluster directory, with a certificate authority made for it alone.
Add one for a new format with TWINBLOCK_NEW_FIXTURE=tests/fixtures/VERSION.tar.xz. Never replace an archive,
and never change WRITES.
"""

import os
import subprocess
import time

import nbd
import pytest

from harness.machine import REPOSITORY_DIRECTORY

BLOCK_SIZE = 4096
MIB = 1 << 20
FIXTURE_PATHS = sorted((REPOSITORY_DIRECTORY / "tests/fixtures").glob("*.tar.xz"))
VOLUME_SIZES = {"plain": 8 * MIB, "resized": 3 * MIB}
# (volume, offset, size, generation); generation 0 discards. The overwrites wrap the log, and the last writes
# are still in its tail when the processes are killed.
WRITES = [
    *(("plain", 0, 6 * MIB, generation) for generation in range(1, 9)),
    ("plain", MIB + 512, 2 * MIB, 0),
    ("resized", MIB // 2, 2 * MIB, 9),
    *(("plain", index * 37 * BLOCK_SIZE + 1024, 1536, 10) for index in range(50)),
]


def make_content(offset, size, generation):
    if generation == 0:
        return bytes(size)
    return b"".join(
        b"%03d %011d\n" % (generation, sector) * 32 for sector in range(offset // 512, (offset + size) // 512)
    )


def connect(server, volume_name):
    handle = nbd.NBD()
    handle.connect_uri(server.get_uri(volume_name))
    return handle


def create_fixture(cluster, archive_path):
    cluster.start(targets=3, drive_size="32M")
    cluster.create_volume("plain", VOLUME_SIZES["plain"])
    cluster.create_volume("resized", MIB, copies=3)
    cluster.run("volume", "resize", "resized", size=VOLUME_SIZES["resized"])
    server = cluster.serve(*VOLUME_SIZES, node="writer")
    handles = {name: connect(server, name) for name in VOLUME_SIZES}
    for name, offset, size, generation in WRITES:
        if generation == 0:
            handles[name].zero(size, offset)
        else:
            handles[name].pwrite(make_content(offset, size, generation), offset)
            time.sleep(0.2 if size > MIB else 0)
    cluster.kill(*cluster.list_process_ids())
    server.kill()
    options = ["--sparse", "--exclude=log", "--exclude=pid", "--exclude=audit.log", "--numeric-owner"]
    subprocess.run(["tar", "-C", cluster.directory, *options, "-cJf", archive_path, "."], check=True)


def check_content(cluster):
    cluster.start()
    cluster.wait_until_healthy()
    assert [attachment["node"] for attachment in cluster.show_volume("plain")["attachments"]] == ["writer"]
    expected = {name: bytearray(size) for name, size in VOLUME_SIZES.items()}
    for name, offset, size, generation in WRITES:
        expected[name][offset : offset + size] = make_content(offset, size, generation)
    server = cluster.serve(*VOLUME_SIZES, node="reader", preempt=True)
    for name, content in expected.items():
        cluster.verify_volume(name)
        handle = connect(server, name)
        assert handle.get_size() == len(content)
        assert handle.pread(len(content), 0) == content
        handle.pwrite(b"x" * BLOCK_SIZE, 0)
        assert handle.pread(BLOCK_SIZE, 0) == b"x" * BLOCK_SIZE


def test_current_format_opens(stopped_cluster, work_directory):
    create_fixture(
        stopped_cluster, os.environ.get("TWINBLOCK_NEW_FIXTURE", work_directory / "fixture.tar.xz")
    )
    check_content(stopped_cluster)


@pytest.mark.sanitizer
@pytest.mark.parametrize("archive_path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_released_format_opens(stopped_cluster, archive_path):
    stopped_cluster.directory.mkdir()
    subprocess.run(["tar", "-C", stopped_cluster.directory, "-xf", archive_path], check=True)
    check_content(stopped_cluster)

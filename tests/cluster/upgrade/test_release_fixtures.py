"""Drives and metadata from each released format must open, whole, in this version.

An archive in tests/fixtures is a local cluster directory, with a certificate authority made for it alone.
Add one for a new format by running test_current_format_opens with
TWINBLOCK_NEW_FIXTURE=tests/fixtures/VERSION.tar.xz. Never replace a released archive or change WRITES.
"""

import os
import subprocess
import time

import nbd
import pytest

from harness.machine import REPOSITORY_DIRECTORY, TWINBLOCK, wait_until
from harness.releases import all_releases
from upgrade_support import wait_for_highest_feature_level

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


def write_content(cluster):
    """Returns the process that has the volumes attached."""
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
    return server


def create_fixture(cluster):
    server = write_content(cluster)
    cluster.kill(*cluster.list_process_ids())
    server.kill()
    archive_path = os.environ.get("TWINBLOCK_NEW_FIXTURE", cluster.work_directory / "fixture.tar.xz")
    options = ["--sparse", "--exclude=log", "--exclude=pid", "--exclude=audit.log", "--numeric-owner"]
    subprocess.run(["tar", "-C", cluster.directory, *options, "-cJf", archive_path, "."], check=True)


def check_content(cluster):
    cluster.start()
    cluster.wait_until_healthy()
    wait_for_highest_feature_level(cluster)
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


def test_current_format_opens(stopped_cluster):
    create_fixture(stopped_cluster)
    check_content(stopped_cluster)


@all_releases
def test_stopped_cluster_of_release_opens_without_a_command(stopped_cluster, release_directory):
    stopped_cluster.binary_path = release_directory / "twinblock"
    server = write_content(stopped_cluster)
    server.kill()
    stopped_cluster.run("cluster", "down", stopped_cluster.directory)
    stopped_cluster.binary_path = TWINBLOCK
    check_content(stopped_cluster)


@all_releases
def test_crashed_cluster_of_release_opens_without_a_command(stopped_cluster, release_directory):
    stopped_cluster.binary_path = release_directory / "twinblock"
    create_fixture(stopped_cluster)
    stopped_cluster.binary_path = TWINBLOCK
    check_content(stopped_cluster)


def confirm_copied_drives(cluster):
    """Drives from another host may be clones (E7). Release 1.0.0 did not record the host."""

    def needs_confirmation():
        return "confirm-drives" in cluster.run("cluster", "status", check=False).stdout

    cluster.start()
    wait_until(
        lambda: all(target["state"] == "up" for target in cluster.get_status()["targets"]), "the targets"
    )
    wait_until(needs_confirmation, "the request for a confirmation")
    cluster.run("cluster", "confirm-drives")


@pytest.mark.sanitizer
@pytest.mark.parametrize("archive_path", FIXTURE_PATHS, ids=lambda path: path.name)
def test_released_format_opens(stopped_cluster, archive_path):
    stopped_cluster.directory.mkdir()
    subprocess.run(["tar", "-C", stopped_cluster.directory, "-xf", archive_path], check=True)
    if archive_path.name != "1.0.0.tar.xz":
        confirm_copied_drives(stopped_cluster)
    check_content(stopped_cluster)

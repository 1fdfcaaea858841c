"""A drive converts to the current format as it opens, and earlier releases then refuse it."""

import struct

from drive_support import read_bytes
from harness.machine import TWINBLOCK, wait_until
from harness.releases import parametrize_releases
from recovery_support import MIB, check_volume, fill_volume
from upgrade_support import install_binary

TARGET = "target-1"


def read_format_versions(cluster):
    return set(struct.unpack("<I4092xI", read_bytes(cluster.get_drive_path(TARGET), 16, 4100)))


def restart_processes(cluster, binary_path, *process_ids):
    cluster.kill(*process_ids)
    install_binary(cluster, binary_path)
    cluster.start()


@parametrize_releases(["1.0.0", "7ba0b0d", "1.1.0"])
def test_drive_converts_and_its_release_then_refuses_it(stopped_cluster, release_directory):
    cluster, previous_binary_path = stopped_cluster, release_directory / "twinblock"
    install_binary(cluster, previous_binary_path)
    cluster.start(targets=2, drive_size="64M")
    fill_volume(cluster, cluster.create_volume("old", "8M"), 8 * MIB)
    assert read_format_versions(cluster) <= {1, 2}

    restart_processes(cluster, TWINBLOCK, *cluster.list_process_ids())
    wait_until(lambda: read_format_versions(cluster) == {4}, "format version 4")
    cluster.wait_until_healthy()
    check_volume(cluster, "old", 8 * MIB)
    cluster.verify_volume("old")

    cluster.kill(TARGET)
    content = cluster.get_drive_path(TARGET).read_bytes()
    install_binary(cluster, previous_binary_path)
    cluster.start(only=TARGET)
    wait_until(lambda: "disk format version 4 is not supported" in cluster.read_log(TARGET), "the refusal")
    is_unchanged = cluster.get_drive_path(TARGET).read_bytes() == content
    assert is_unchanged

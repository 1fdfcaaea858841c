"""A manager of release 1.2.0 leads after a metadata recovery by this release."""

import mmap

import pytest

from harness.machine import TWINBLOCK, wait_until
from harness.releases import RELEASE_DIRECTORIES
from metadata_support import kill_simultaneously, start_processes, wait_for_running_targets
from operations_support import edit_config
from recovery_support import MIB, erase_metadata, recover_with_all_targets
from upgrade_support import restart_processes

PREVIOUS_BINARY_PATH = RELEASE_DIRECTORIES["1.2.0"] / "twinblock"
TARGET_COUNT = 5

pytestmark = pytest.mark.skipif(
    not PREVIOUS_BINARY_PATH.exists(), reason="needs scripts/build-previous-release"
)


def switch_manager(cluster, binary_path):
    restart_processes(cluster, binary_path, "manager-1")
    cluster.wait_until_healthy()


def start_mixed_cluster(cluster):
    """The targets run release 1.2.0, so the feature level stays at 3."""
    cluster.binary_path = PREVIOUS_BINARY_PATH
    cluster.start(targets=TARGET_COUNT, drive_size="128M", shards=1)
    # A short cut must not evict a replica.
    edit_config(cluster.directory / "manager-1/config.toml", target_silence_timeout_ms=8000)
    switch_manager(cluster, TWINBLOCK)
    cluster.create_volume("data", "4M", stripe_width=1)


def restart_without_metadata(cluster):
    erase_metadata(cluster)
    start_processes(cluster, "manager-1")


def is_stored_on_drive(cluster, target_id, text):
    with open(cluster.get_drive_path(target_id), "rb") as drive:
        with mmap.mmap(drive.fileno(), 0, prot=mmap.PROT_READ) as image:
            return image.find(text.encode()) >= 0


def test_second_recovery_keeps_the_resize_of_a_previous_leader(stopped_cluster):
    cluster = stopped_cluster
    start_mixed_cluster(cluster)
    running_id, absent_id = cluster.get_replica_targets("data")
    label = "update=unconfirmed"
    cluster.network.cut([cluster.get_host("manager-1")], [cluster.get_host(running_id)], one_way=True)
    update = cluster.spawn("update", [TWINBLOCK, "volume", "update", "data", "--label", label])
    wait_until(lambda: is_stored_on_drive(cluster, absent_id, label), f"the label on {absent_id}")
    update.kill()
    kill_simultaneously(cluster, "manager-1", absent_id)
    cluster.network.allow_new_connections()
    restart_without_metadata(cluster)
    wait_for_running_targets(cluster, TARGET_COUNT - 1)
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    cluster.wait_until_healthy()
    assert cluster.show_volume("data")["labels"] == []

    switch_manager(cluster, PREVIOUS_BINARY_PATH)
    cluster.run("volume", "resize", "data", size="8M")
    cluster.kill("manager-1")
    restart_without_metadata(cluster)
    start_processes(cluster, absent_id)
    recover_with_all_targets(cluster)
    cluster.wait_until_healthy()
    size_bytes = cluster.show_volume("data")["size_bytes"]
    assert size_bytes == 8 * MIB

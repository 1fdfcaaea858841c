"""A volume of which most groups have forked within one epoch."""

from harness.machine import wait_until
from metadata_support import kill_simultaneously, start_processes, wait_for_running_targets
from recovery_support import BLOCK_SIZE, MIB, erase_metadata, make_block, open_volume

VOLUME_BYTES = 64 * MIB
OFFSETS = range(0, VOLUME_BYTES, 61 * BLOCK_SIZE)  # A prime stride reaches every group.


def write_label(cluster, label):
    with open_volume(cluster, "data") as handle:
        for offset_bytes in OFFSETS:
            handle.pwrite(make_block(label, 0), offset_bytes)


def read_labels(cluster):
    with open_volume(cluster, "data") as handle:
        return {handle.pread(BLOCK_SIZE, offset_bytes).decode().split(":")[0] for offset_bytes in OFFSETS}


def count_connected_targets(cluster):
    return sum(target["state"] != "down" for target in cluster.get_status()["targets"])


def test_set_aside_serves_no_mixture_of_two_histories(start_cluster):
    cluster = start_cluster(targets=3, groups_per_volume=16, drive_size="256M")
    cluster.create_volume("data", VOLUME_BYTES)
    write_label(cluster, "initial")
    cluster.start(targets=4, drive_size="256M")
    wait_for_running_targets(cluster, 4)
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    cluster.wait_until_healthy()
    write_label(cluster, "current")

    kill_simultaneously(cluster, "manager-1", "target-2", "target-3", "target-4")
    erase_metadata(cluster)
    start_processes(cluster, "manager-1", "target-1", "target-2")
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    wait_for_running_targets(cluster, 2)
    cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
    # This ends the wait of 60 s for the absent mirrors.
    cluster.run("target", "drain", "target-3", "target-4", timeout=1, check=False)
    cluster.wait_until_healthy()
    write_label(cluster, "outdated")

    cluster.start()
    wait_until(lambda: count_connected_targets(cluster) == 4, "the targets")
    result = cluster.run("cluster", "recover-metadata", set_aside="target-1,target-2")
    assert "mix both histories" not in result.stdout
    wait_for_running_targets(cluster, 4)
    cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
    cluster.run("cluster", "confirm-drives")
    cluster.wait_until_healthy()
    assert read_labels(cluster) == {"current"}

"""Placement on targets whose shards have different numbers of drives."""

import pytest


def list_provisioned_bytes(cluster):
    targets = cluster.get_status()["targets"]
    drives = [sorted(target["drives"], key=lambda drive: drive["path"]) for target in targets]
    return [sum(target_drives[index]["provisioned_bytes"] for target_drives in drives) for index in range(5)]


def test_shards_are_balanced_until_the_drives_fill(start_cluster):
    cluster = start_cluster(targets=2, drives=5, shards=2, drive_size="1G")
    for index in range(12):
        cluster.create_volume(f"small-{index}", size="32M")
    provisioned_bytes = list_provisioned_bytes(cluster)
    # Drives are assigned to the shards in turn. Equal drives would give a ratio of 1.5.
    assert sum(provisioned_bytes[0::2]) / sum(provisioned_bytes[1::2]) == pytest.approx(1, abs=0.15)

    for index in range(15):
        cluster.create_volume(f"large-{index}", size="256M")
    provisioned_bytes = list_provisioned_bytes(cluster)
    assert max(provisioned_bytes) / min(provisioned_bytes) < 1.15

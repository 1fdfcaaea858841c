"""Damages the stored map pages of a drive."""


from drive_support import flip_bit, get_checkpoint_offset, get_map_page_offset
from harness.machine import wait_until
from maintenance_support import VOLUME_BYTES, start_with_one_group
from recovery_support import BLOCK_SIZE, MIB, write_pattern

LAST_BLOCK = VOLUME_BYTES // BLOCK_SIZE - 1


def start_with_stored_maps(start_cluster, **options):
    """A seal moves all metadata from the log to map pages, few of which the cache holds."""
    cluster, target_ids = start_with_one_group(start_cluster, cache_size="16K", **options)
    cluster.run("cluster", "stop")
    cluster.start()
    cluster.wait_until_healthy()
    return cluster, target_ids


def damage_map_page(cluster, target_id, leaf_index):
    path = cluster.get_drive_path(target_id)
    flip_bit(path, get_map_page_offset(path, leaf_index) + 24)


def find_damage(cluster):
    """Reads every page, without waiting for the group to serve again."""
    cluster.spawn("verify", [cluster.binary_path, "volume", "verify", "data"])


def write_until_checkpoint(handle, drive_path):
    checkpoint_offset = get_checkpoint_offset(drive_path)

    def write_and_check():
        write_pattern(handle, "data", MIB, 3 * MIB)
        return get_checkpoint_offset(drive_path) != checkpoint_offset

    wait_until(write_and_check, "a checkpoint", interval_seconds=0)

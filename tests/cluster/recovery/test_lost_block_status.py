"""The status lists lost blocks for exactly as long as they fail reads."""

from drive_support import flip_bit, get_checkpoint_offset, get_map_page_offset, read_block
from harness.machine import wait_until
from operations_support import get_problems
from recovery_support import BLOCK_SIZE, MIB, fill_volume, open_volume, write_pattern

MIRRORS = ("target-1", "target-2")


def wait_for_lost_blocks(cluster, expected_count):
    def count_lost_blocks():
        problem = get_problems(cluster).get("lost_blocks")
        assert problem is None or problem["volumes"] == ["data"]
        return problem["description"].split()[0] if problem else "0"

    wait_until(lambda: count_lost_blocks() == str(expected_count), f"{expected_count} lost blocks", 20)


def test_lost_blocks_are_listed_through_restarts_until_they_are_overwritten(start_cluster):
    cluster = start_cluster(targets=2, groups_per_volume=1)
    fill_volume(cluster, cluster.create_volume("data", "1M"), MIB)
    cluster.create_volume("intact", "1M")
    paths = [cluster.get_drive_path(target_id) for target_id in MIRRORS]
    wait_until(lambda: all(map(get_checkpoint_offset, paths)), "the idle checkpoints")
    cluster.kill(*MIRRORS)
    for path in paths:
        flip_bit(path, get_map_page_offset(path))
    cluster.start()
    with open_volume(cluster, "data") as handle:
        lost_blocks = [block for block in range(MIB // BLOCK_SIZE) if read_block(handle, block) is None]
    assert len(lost_blocks) > 1
    wait_for_lost_blocks(cluster, len(lost_blocks))

    cluster.kill("manager-1", *MIRRORS)
    cluster.start()
    wait_for_lost_blocks(cluster, len(lost_blocks))
    with open_volume(cluster, "data") as handle:
        handle.trim(BLOCK_SIZE, lost_blocks[0] * BLOCK_SIZE)
        wait_for_lost_blocks(cluster, len(lost_blocks) - 1)
        write_pattern(handle, "data", MIB)
    wait_for_lost_blocks(cluster, 0)


def test_salvage_lists_its_lost_blocks_and_a_resize_adds_none(start_cluster):
    cluster = start_cluster(targets=5, groups_per_volume=1)
    block_count = MIB // BLOCK_SIZE + 1
    fill_volume(cluster, cluster.create_volume("data", block_count * BLOCK_SIZE), MIB)
    target_ids = cluster.get_replica_targets("data")
    cluster.pause(*target_ids)
    cluster.kill(*target_ids)
    arguments = [f"--assume-lost={target_id}" for target_id in target_ids]
    wait_until(
        lambda: cluster.run("volume", "salvage", "data", *arguments, check=False).returncode == 0,
        "the salvage",
    )
    wait_for_lost_blocks(cluster, block_count)
    cluster.run("volume", "resize", "data", size="2M")
    with open_volume(cluster, "data") as handle:
        assert read_block(handle, block_count - 1) is None
        assert read_block(handle, block_count) == bytes(BLOCK_SIZE)

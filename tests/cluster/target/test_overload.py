"""Many nodes flood drives of limited bandwidth, beside light writers."""

import contextlib

import pytest

from harness.filtered_drive import FilteredDrive
from harness.history import History
from harness.machine import get_memory_mib, get_stall_limit_seconds, wait_until

TARGET_IDS = ["target-1", "target-2", "target-3"]
FLOOD_FLAGS = (
    "--clients 2 --volume-size 4M --no-prefill --distribution uniform "
    "--block-size 128K --queue-depth 16 --seconds 600 --warmup 0"
).split()


@contextlib.contextmanager
def start_with_limited_drives(start_cluster, target_ids, bits_per_second, **options):
    cluster = start_cluster(targets=len(target_ids), drive_size="1G", **options)
    with contextlib.ExitStack() as cleanup:
        cluster.kill(*target_ids)
        for target_id in target_ids:
            drive = FilteredDrive(cluster, target_id, ["rate"], [f"rate={bits_per_second}"])
            cleanup.callback(drive.detach_device)
        cluster.start()
        wait_until(lambda: not cluster.get_status()["problems"], "the targets")
        yield cluster


@contextlib.contextmanager
def start_flood(start_cluster, node_count):
    """Yields the cluster, the history and recorder of the light writers, and the process of the flood."""
    with start_with_limited_drives(start_cluster, TARGET_IDS, "100M") as cluster:
        history = History(cluster, cluster.create_volume("light", size="4M"), block_count=60)
        recorder = history.start_recorder("writer", nodes=2, rate=5)
        flags = [*FLOOD_FLAGS, "--nodes", node_count, "--volumes", node_count]
        flood = cluster.spawn("flood", [cluster.binary_path, "bench", *flags])

        # At 12.5 MiB/s per drive, this takes longer than a block lock may be held.
        wait_until(
            lambda: flood.assert_running() or cluster.get_status()["used_bytes"] > 256 << 20, "the flood"
        )
        yield cluster, history, recorder, flood


@pytest.mark.xdist_group("cpu_bound")
def test_flood_fences_and_evicts_nobody(start_cluster):
    with start_flood(start_cluster, node_count=60) as (cluster, history, recorder, flood):
        assert {group["epoch"] for group in cluster.show_volume("light")["groups"]} == {1}
        assert max(get_memory_mib(cluster.get_pid(target_id)) for target_id in TARGET_IDS) < 400

        cluster.kill("target-1")
        cluster.wait_until_removed("target-1", "light")
        recorder.stop_without_errors()
        flood.kill()
        history.check_linearizability()


@pytest.mark.xdist_group("cpu_bound")
def test_light_writes_get_their_share_from_the_start_of_a_flood(start_cluster):
    with start_flood(start_cluster, node_count=200) as (_, _, recorder, _):
        summary = recorder.stop_without_errors()
        # By T8, a small request waits only for the store's window, which is about 100 ms of work.
        assert summary["longest_stall_ms"] < 1000 * get_stall_limit_seconds(1)


@pytest.mark.slow
@pytest.mark.parametrize("shared_volume_count", [1, 64])
@pytest.mark.xdist_group("cpu_bound")
def test_64_shared_writers_do_not_starve_beside_exclusive_volumes(start_cluster, shared_volume_count):
    """Each attachment has one write in flight. With 64 volumes, the control, each has a single writer."""
    workload = {"nodes": 64, "rate": 0, "queue_depth": 1, "max_request_blocks": 1, "hot_fraction": 0}
    workload |= {f"{kind}_weight": 0 for kind in ("read", "sector_write", "discard", "compare_and_write")}
    with start_with_limited_drives(start_cluster, TARGET_IDS[:2], "32M", groups_per_volume=1) as cluster:

        def create_history(prefix, volume_count, block_count):
            size = f"{max(block_count // 256, 1)}M"
            names = [cluster.create_volume(f"{prefix}-{index}", size) for index in range(volume_count)]
            return History(cluster, *names, block_count=block_count)

        exclusive_history = create_history("exclusive", 384, 4)
        shared_history = create_history("shared", shared_volume_count, 4096 // shared_volume_count)
        exclusive = exclusive_history.start_recorder(
            "exclusive", mode="exclusive", volumes_per_node=6, **workload
        )
        # Longer than the IO timeout.
        shared = shared_history.start_recorder("shared", volumes_per_node=1, seconds=15, **workload)
        shared.process.wait()
        shared.stop_without_errors(stall_goal_seconds=5)
        summary = exclusive.stop_without_errors(stall_goal_seconds=5)
        assert summary["longest_stall_ms"] > 200, "the drives were not saturated"
        shared_history.check_linearizability()

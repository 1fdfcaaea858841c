"""Many nodes flood drives of limited bandwidth, beside light writers."""

import contextlib

from harness.filtered_drive import FilteredDrive
from harness.history import History
from harness.machine import get_memory_mib, get_stall_limit_seconds, wait_until

TARGET_IDS = ["target-1", "target-2", "target-3"]
FLOOD_FLAGS = (
    "--clients 2 --volume-size 4M --no-prefill --distribution uniform "
    "--block-size 128K --queue-depth 16 --seconds 600 --warmup 0"
).split()


@contextlib.contextmanager
def start_flood(start_cluster, node_count):
    """Yields the cluster, the history and recorder of the light writers, and the process of the flood."""
    cluster = start_cluster(targets=len(TARGET_IDS), drive_size="1G")
    with contextlib.ExitStack() as cleanup:
        cluster.kill(*TARGET_IDS)
        for target_id in TARGET_IDS:
            drive = FilteredDrive(cluster, target_id, ["rate"], ["rate=100M"])
            cleanup.callback(drive.detach_device)
        cluster.start()
        wait_until(lambda: not cluster.get_status()["problems"], "the targets")
        history = History(cluster, cluster.create_volume("light", size="4M"), block_count=60)
        recorder = history.start_recorder("writer", nodes=2, rate=5)
        flags = [*FLOOD_FLAGS, "--nodes", node_count, "--volumes", node_count]
        flood = cluster.spawn("flood", [cluster.binary_path, "bench", *flags])

        # At 12.5 MiB/s per drive, this takes longer than a block lock may be held.
        wait_until(
            lambda: flood.assert_running() or cluster.get_status()["used_bytes"] > 256 << 20, "the flood"
        )
        yield cluster, history, recorder, flood


def test_flood_fences_and_evicts_nobody(start_cluster):
    with start_flood(start_cluster, node_count=60) as (cluster, history, recorder, flood):
        assert {group["epoch"] for group in cluster.show_volume("light")["groups"]} == {1}
        assert max(get_memory_mib(cluster.get_pid(target_id)) for target_id in TARGET_IDS) < 400

        cluster.kill("target-1")
        cluster.wait_until_removed("target-1", "light")
        recorder.stop_without_errors()
        flood.kill()
        history.check_linearizability()


def test_light_writes_get_their_share_from_the_start_of_a_flood(start_cluster):
    with start_flood(start_cluster, node_count=200) as (_, _, recorder, _):
        summary = recorder.stop_without_errors()
        # By T8, a small request waits only for the store's window, which is about 100 ms of work.
        assert summary["longest_stall_ms"] < 1000 * get_stall_limit_seconds(1)

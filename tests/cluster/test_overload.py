"""Many nodes flood drives of limited bandwidth, beside light writers."""

import contextlib

from harness.filtered_drive import FilteredDrive
from harness.history import History
from harness.machine import get_memory_mib, wait_until

TARGET_IDS = ["target-1", "target-2", "target-3"]
FLOOD_FLAGS = (
    "--clients 2 --nodes 60 --volumes 60 --volume-size 4M --no-prefill --distribution uniform "
    "--block-size 128K --queue-depth 16 --seconds 600 --warmup 0"
).split()


def test_flood_fences_and_evicts_nobody(start_cluster):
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
        flood = cluster.spawn("flood", [cluster.binary_path, "bench", *FLOOD_FLAGS])

        # At 12.5 MiB/s per drive, this takes longer than a block lock may be held.
        wait_until(
            lambda: flood.assert_running() or cluster.get_status()["used_bytes"] > 256 << 20, "the flood"
        )
        assert {group["epoch"] for group in cluster.show_volume("light")["groups"]} == {1}
        assert max(get_memory_mib(cluster.get_pid(target_id)) for target_id in TARGET_IDS) < 400

        cluster.kill("target-1")
        cluster.wait_until_removed("target-1", "light")
        recorder.stop_without_errors()
        flood.kill()
        history.check_linearizability()

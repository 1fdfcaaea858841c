"""B13, B14 and B16: what full drives cost at peak load, and after a restart."""

import os
import signal
import time

from local_cluster import Json, Settings, select_figures, start_allocated_cluster
from main_job import FULL_SIZE_CLUSTER, FULL_SIZE_DATA_GIB

PEAK_LOAD = "--clients 8 --queue-depth 32 --volumes 32"
# One shard with two drives, as each of the five shards of the deployment has.
RESTART_CLUSTER = "--targets 2 --drives 2 --shards 1 --drive-size 1G --overcommit 4 --model-nvme-timing"
# The drives are 80% full.
RESTART_LOAD = "--clients 2 --volumes 16 --volume-size 102M --distribution uniform --rate 5000"


def measure_full_size_peak(settings: Settings) -> Json:
    """B13 and B14: IOPS and the longest write at 8 x 32 on full-size drives, against volumes of 4 MiB."""
    seconds = 8 if settings.is_quick else 60
    with start_allocated_cluster(settings, FULL_SIZE_CLUSTER) as cluster:
        small = cluster.run_bench(f"{PEAK_LOAD} --volume-size 4M --warmup 2 --seconds 4")
        full = cluster.run_bench(
            f"{PEAK_LOAD} --volume-size 2TB --data-size {FULL_SIZE_DATA_GIB}G --warmup 8 --seconds {seconds}"
        )
    names = "iops p99_us max_us"
    ratio = {"iops_ratio": round(full["iops"] / small["iops"], 2)}
    return select_figures(small, "small", names) | select_figures(full, "full", names) | ratio


def measure_restart(settings: Settings) -> Json:
    """The fixed part of B16: the longest stall when all targets are killed and started again."""

    def restart_targets() -> None:
        time.sleep(1)
        for pid in cluster.get_target_pids():
            os.kill(pid, signal.SIGKILL)
        while any(target["running"] for target in cluster.get_status()["targets"]):
            time.sleep(0.005)
        cluster.start()

    with start_allocated_cluster(settings, RESTART_CLUSTER) as cluster:
        report = cluster.run_bench(f"{RESTART_LOAD} --warmup 4 --seconds 5", restart_targets)
    return select_figures(report, "restart", "longest_stall_ms")

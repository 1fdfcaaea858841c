"""The stall that a returning or a new target causes."""

import os
import signal
import time

from local_cluster import Json, Settings, start_allocated_cluster
from main_job import FAILOVER_CLUSTER, FLEET_LOAD

INTERVAL_SECONDS = 0.1
LOAD = f"{FLEET_LOAD} --volume-size 1M --interval {INTERVAL_SECONDS} --warmup 2 --seconds 10"
# The stall of the kill has ended by then, and the copies to the replacements have not started.
DOWNTIME_SECONDS = 0.6


def measure_joining_target(settings: Settings) -> Json:
    """B9: under 1,200 nodes, a killed target returns, and an empty one gets replicas from a rebalance."""

    def start_target() -> None:
        cluster.run("cluster up --only target-1", cluster.directory / "cluster")

    def restart_target() -> None:
        os.kill(target_pid, signal.SIGKILL)
        time.sleep(DOWNTIME_SECONDS)
        start_target()

    def add_target() -> None:
        start_target()
        cluster.run("cluster rebalance --no-wait")

    with start_allocated_cluster(settings, FAILOVER_CLUSTER) as cluster:
        target_pid = cluster.get_target_pids()[0]
        intervals = cluster.run_bench(LOAD, restart_target)["intervals"]
    returned_stall_us = max(
        entry["max_us"] for entry in intervals[round(DOWNTIME_SECONDS / INTERVAL_SECONDS) :]
    )
    with start_allocated_cluster(settings, FAILOVER_CLUSTER) as cluster:
        os.kill(cluster.get_target_pids()[0], signal.SIGKILL)
        time.sleep(1)
        added = cluster.run_bench(LOAD, add_target)
    return {"returned.stall_ms": round(returned_stall_us / 1000), "new.stall_ms": added["longest_stall_ms"]}

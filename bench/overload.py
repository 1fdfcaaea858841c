"""B29 and B30: one shard of each of two targets under skew, overload and the backlog of a stall."""

import statistics
import time

from local_cluster import (
    Json,
    LocalCluster,
    Settings,
    freeze_process,
    measure_on_each_medium,
    start_allocated_cluster,
)

# The shards saturate long before the client threads do.
CLUSTER_FLAGS = "--targets 2 --shards 1 --drives 2 --drive-size 1300M"
FLEET = "--clients 24 --nodes 1200 --volumes 1200 --volume-size 1M"
SHARD_RATE = 20_000  # Of the deployment, in writes per second.

FIRST_SWEEP_RATE = 60_000
STALL_SECONDS = 3
DRAIN_TIMEOUT_SECONDS = 10
DRAINED_P99_US = 20_000

LIGHT_FLEET = f"--clients 12 --nodes 1199 --volumes 1199 --volume-size 1M --rate {SHARD_RATE}"
HOT_VOLUME = "--volumes 1 --volume-size 64M --distribution uniform"
HOT_LOADS = {
    "hot_node": f"{HOT_VOLUME} --clients 1 --queue-depth 256",
    "hot_volume": f"{HOT_VOLUME} --clients 8 --nodes 64 --mode shared --queue-depth 8",
}
HOT_SETUP_SECONDS = 2


def measure_shard_load(cluster: LocalCluster, seconds: float) -> Json:
    first = cluster.read_target_metrics("target-1")
    time.sleep(seconds)
    change = {name: value - first[name] for name, value in cluster.read_target_metrics("target-1").items()}
    write_count = max(change["target_request_duration_seconds_count"], 1)
    busy_seconds = change["seconds"] - change["target_idle_seconds_total"]
    return {
        "busy_percent": round(100 * busy_seconds / change["seconds"]),
        "cpu_us_per_write": round(1e6 * busy_seconds / write_count, 1),
        "writes_per_commit": round(write_count / max(change["store_commit_seconds_count"], 1), 1),
        "store_mean_us": round(1e6 * change["target_request_duration_seconds_sum"] / write_count),
        "space_waits": round(change["store_space_waits_total"]),
    }


def measure_goodput(cluster: LocalCluster, rate: int, seconds: float) -> Json:
    figures: Json = {}
    report = cluster.run_bench(
        f"{FLEET} --rate {rate} --warmup 1 --seconds {seconds} --interval 0.5",
        lambda: figures.update(measure_shard_load(cluster, seconds - 0.5)),
        allows_timeouts=True,
    )
    # The last interval also has the IO that ended after the measurement.
    goodput = statistics.mean(interval["iops"] for interval in report["intervals"][:-1])
    return figures | {"offered": rate, "goodput": round(goodput), "timeouts": report["errors"]}


def find_peak_rate(cluster: LocalCluster) -> int:
    """Raises the offered rate until a tenth of it is not served, and returns the highest goodput."""
    points = [measure_goodput(cluster, FIRST_SWEEP_RATE, 2.5)]
    while points[-1]["goodput"] >= 0.9 * points[-1]["offered"]:
        points.append(measure_goodput(cluster, round(1.25 * points[-1]["offered"]), 2.5))
    return max(int(point["goodput"]) for point in points)


def measure_stall(cluster: LocalCluster) -> Json:
    """A drain that outlasts the load is reported with the time at which its last IO ended."""
    resume_time = 0.0

    def stall_target() -> None:
        nonlocal resume_time
        with freeze_process(target_pid):
            time.sleep(STALL_SECONDS)
        resume_time = time.time()

    target_pid = cluster.get_target_pids()[0]
    seconds = STALL_SECONDS + DRAIN_TIMEOUT_SECONDS
    report = cluster.run_bench(
        f"{FLEET} --rate {SHARD_RATE} --warmup 1 --seconds {seconds} --interval 0.1",
        stall_target,
        allows_timeouts=True,
    )
    last_slow = [interval for interval in report["intervals"] if interval["p99_us"] > DRAINED_P99_US][-1]
    end_seconds = (report if last_slow is report["intervals"][-1] else last_slow)["seconds"]
    return {
        "stall.drain_seconds": round(report["start_unix_seconds"] + end_seconds - resume_time, 1),
        "stall.timeouts": report["errors"],
    }


def measure_backlogs_on_medium(settings: Settings, medium_flags: str) -> Json:
    with start_allocated_cluster(settings, f"{CLUSTER_FLAGS} {medium_flags}") as cluster:
        figures = measure_stall(cluster)
        peak_rate = find_peak_rate(cluster)
        overload = measure_goodput(cluster, 2 * peak_rate, 12 * settings.seconds)
    overload["goodput_ratio"] = round(overload["goodput"] / peak_rate, 2)
    return figures | {"peak": peak_rate} | {f"overload.{name}": value for name, value in overload.items()}


def measure_backlogs(settings: Settings) -> Json:
    """B30: a shard's goodput under twice its peak rate, and the drain after a stall of 3 s."""
    return measure_on_each_medium(settings, measure_backlogs_on_medium)


def summarize_period(report: Json, start_time: float, end_time: float) -> Json:
    """Of the intervals between two Unix times."""
    intervals = [
        interval
        for previous, interval in zip(report["intervals"], report["intervals"][1:])
        if start_time <= report["start_unix_seconds"] + previous["seconds"]
        and report["start_unix_seconds"] + interval["seconds"] <= end_time
    ]
    if not intervals:
        raise RuntimeError(f"the light load has no interval from {start_time} to {end_time}")
    return {
        "p50_us": round(statistics.median(interval["p50_us"] for interval in intervals)),
        "p99_us": round(statistics.median(interval["p99_us"] for interval in intervals)),
        "worst_p99_us": round(max(interval["p99_us"] for interval in intervals)),
    }


def measure_hot_spots_on_medium(settings: Settings, medium_flags: str) -> Json:
    hot_reports: Json = {}

    def run_hot_loads() -> None:
        time.sleep(settings.seconds)
        for label, flags in HOT_LOADS.items():
            hot_reports[label] = cluster.run_bench(f"{flags} --warmup 0.3 --seconds {settings.seconds}")

    seconds = settings.seconds + len(HOT_LOADS) * (settings.seconds + HOT_SETUP_SECONDS)
    with start_allocated_cluster(settings, f"{CLUSTER_FLAGS} {medium_flags}") as cluster:
        light = cluster.run_bench(
            f"{LIGHT_FLEET} --warmup 1 --seconds {seconds} --interval 0.5", run_hot_loads
        )
    figures = {f"{label}.hot_iops": report["iops"] for label, report in hot_reports.items()}
    for label, report in ({"alone": light} | hot_reports).items():
        start_time = report["start_unix_seconds"]
        period = summarize_period(light, start_time, start_time + settings.seconds)
        figures |= {f"{label}.{name}": value for name, value in period.items()}
    return figures


def measure_hot_spots(settings: Settings) -> Json:
    """B29: latency of 1,199 light nodes beside one node at depth 256, and beside 64 on one volume."""
    return measure_on_each_medium(settings, measure_hot_spots_on_medium)

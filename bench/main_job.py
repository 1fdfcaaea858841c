"""B3, B4 and B9: mirrored 4 KiB random writes at peak, at the deployment's load, and through a failover."""

import os
import signal
import time
from pathlib import Path

from local_cluster import (
    Json,
    LocalCluster,
    Settings,
    freeze_process,
    limit_cores,
    measure_on_each_medium,
    select_figures,
    start_allocated_cluster,
)

P99_LIMIT_US = 300

PEAK_CLIENT_COUNT = 6
PEAK_VOLUME_MIB = 256
PEAK_VOLUMES = f"--volumes {PEAK_CLIENT_COUNT} --volume-size {PEAK_VOLUME_MIB}M --distribution uniform"
PEAK_DRIVE_COUNT = 6
PEAK_DEPTHS = (1, 2, 4, 6, 9, 12, 15, 18, 22, 28, 36, 48, 64)
QUICK_PEAK_DEPTHS = (2, 5, 9, 15, 22, 36, 64)
# A group holds 1/32 of a drive times the overcommit ratio, so a volume needs both flags to have one group.
UNSTRIPED = "--groups-per-volume 1 --overcommit 32"
# The flags and the drive size in MiB.
PEAK_LAYOUTS = {"unstriped": (UNSTRIPED, 1024), "full": (UNSTRIPED, 384), "default": ("", 1024)}

# Each write has two replicas, so B4's two targets get this rate each, and B9's four get half of it.
FLEET_LOAD = "--clients 16 --nodes 1200 --volumes 1200 --shared-percent 2 --rate 100000"
FULL_SIZE_DATA_GIB = 20
FULL_SIZE_DRIVE_GIB = 3
FULL_SIZE_DRIVE_COUNT = 10
# A 4 TB drive has a map cache of 64 MiB. In proportion this one would have less than the minimum of 256 KiB.
FULL_SIZE_CLUSTER = (
    f"--targets 2 --drives {FULL_SIZE_DRIVE_COUNT} --drive-size {FULL_SIZE_DRIVE_GIB}G --shards 5"
    " --cache-size 256K --overcommit 100000"
)
FULL_SIZE_LOAD = f"{FLEET_LOAD} --volume-size 2TB --data-size {FULL_SIZE_DATA_GIB}G"
FAILOVER_CLUSTER = "--targets 4 --drives 10 --drive-size 256M --shards 3"


def count_data_segments() -> int:
    names, values = Path("/proc/net/netstat").read_text().splitlines()[:2]
    return int(dict(zip(names.split(), values.split()))["TCPOrigDataSent"])


def run_counted_bench(cluster: LocalCluster, flags: str, seconds: float) -> Json:
    """Adds the sends of all processes per write. On loopback, a send of up to 64 KiB is one TCP segment."""
    segments_per_second = 0.0

    def measure_segment_rate() -> None:
        nonlocal segments_per_second
        start_time, start_count = time.monotonic(), count_data_segments()
        time.sleep(0.9 * seconds)
        segments_per_second = (count_data_segments() - start_count) / (time.monotonic() - start_time)

    report = cluster.run_bench(f"{flags} --seconds {seconds}", measure_segment_rate)
    return report | {"sends_per_write": round(segments_per_second / report["iops"], 2)}


def find_best_iops(reports: list[Json]) -> int:
    return max((int(report["iops"]) for report in reports if report["p99_us"] <= P99_LIMIT_US), default=0)


def sweep_depths(settings: Settings, cluster: LocalCluster, volume_flags: str = PEAK_VOLUMES) -> Json:
    """Returns the report of the best depth, or with best_iops 0 that of the lowest p99."""
    load = f"--clients {PEAK_CLIENT_COUNT} {volume_flags} --warmup {0.5 if settings.is_quick else 3}"
    reports: list[Json] = []
    for depth in QUICK_PEAK_DEPTHS if settings.is_quick else PEAK_DEPTHS:
        report = run_counted_bench(
            cluster, f"{load} --queue-depth {depth}", 1 if settings.is_quick else settings.seconds
        )
        reports.append(report | {"depth": depth, "best_iops": find_best_iops([report])})
        if sum(report["best_iops"] == 0 for report in reports) == (1 if settings.is_quick else 2):
            break
    return max(reports, key=lambda report: (report["best_iops"], -report["p99_us"]))


def measure_peak(settings: Settings) -> Json:
    """B3: the best IOPS with p99 at most 300 us on 18 cores, in a closed loop as SPDK's bdevperf has."""
    figures: Json = {}
    for label, (layout_flags, drive_mib) in PEAK_LAYOUTS.items():
        flags = f"--targets 2 --drives {PEAK_DRIVE_COUNT} --shards {PEAK_DRIVE_COUNT} {layout_flags}"
        with limit_cores(18), start_allocated_cluster(
            settings, f"{flags} --drive-size {drive_mib}M"
        ) as cluster:
            report = sweep_depths(settings, cluster)
        report["fill_percent"] = round(
            100 * PEAK_CLIENT_COUNT * PEAK_VOLUME_MIB / PEAK_DRIVE_COUNT / drive_mib
        )
        figures |= select_figures(report, label, "best_iops p99_us depth sends_per_write fill_percent")
    return figures


def measure_stripe_widths(settings: Settings) -> Json:
    """For each stripe width: B3 and one hot volume on modelled NVMe. Then skewed volumes with an affinity."""
    flags = f"--targets 2 --drives {PEAK_DRIVE_COUNT} --shards {PEAK_DRIVE_COUNT} --drive-size 1G"
    names = "best_iops p99_us sends_per_write"
    widths = (1, 2, 4, 8)
    figures: Json = {}
    with limit_cores(18):
        for width in widths:
            with start_allocated_cluster(settings, flags) as cluster:
                report = sweep_depths(settings, cluster, f"{PEAK_VOLUMES} --stripe-width {width}")
            figures |= select_figures(report, f"width_{width}", names)
        with start_allocated_cluster(settings, f"{flags} --model-nvme-timing") as cluster:
            load = f"--clients {PEAK_CLIENT_COUNT} --volumes 1 --volume-size 512M --shared-percent 100"
            load += " --distribution uniform --queue-depth 128 --warmup 0.5 --seconds 1.5"
            for width in widths:
                figures[f"width_{width}.hot_iops"] = int(
                    cluster.run_bench(f"{load} --stripe-width {width}")["iops"]
                )
        with start_allocated_cluster(
            settings, "--targets 4 --drives 3 --shards 3 --drive-size 1G"
        ) as cluster:
            load = f"--volumes {25 * PEAK_CLIENT_COUNT} --volume-size 8M --stripe-width 2"
            for label, flag in (("scattered", ""), ("affinity", "--affinity")):
                figures |= select_figures(sweep_depths(settings, cluster, f"{load} {flag}"), label, names)
    return figures


def measure_deployment_on_medium(settings: Settings, medium_flags: str) -> Json:
    # Reclaim begins after about 10 s.
    warmup_seconds, seconds = (12, 8) if settings.is_quick else (20, 60)
    with start_allocated_cluster(settings, f"{FULL_SIZE_CLUSTER} {medium_flags}") as cluster:
        report = run_counted_bench(cluster, f"{FULL_SIZE_LOAD} --warmup {warmup_seconds}", seconds)
    names = "iops p50_us p99_us p999_us max_us machine_cpu_cores sends_per_write"
    return {name: report[name] for name in names.split()} | {
        "worst_volume_p99_us": report["worst_volume"]["p99_us"],
        "worst_second_p99_us": max(interval["p99_us"] for interval in report["intervals"]),
        "target_cores": max(report["process_cpu_cores"].values()),
        "fill_percent": round(100 * FULL_SIZE_DATA_GIB / FULL_SIZE_DRIVE_COUNT / FULL_SIZE_DRIVE_GIB),
    }


def measure_deployment(settings: Settings) -> Json:
    """B4 at full size: 1,200 nodes write 100,000 blocks/s to two targets, on tmpfs and modelled NVMe."""
    return measure_on_each_medium(settings, measure_deployment_on_medium)


def measure_failover(settings: Settings) -> Json:
    """B9: under 1,200 nodes, a target with 4 GiB of memory is killed, and one is frozen."""

    def kill_target() -> None:
        time.sleep(1)
        os.kill(target_pid, signal.SIGKILL)

    def freeze_target() -> None:
        with freeze_process(target_pid):
            time.sleep(3)

    load = f"{FLEET_LOAD} --volume-size 1M --interval 0.1"
    load += " --warmup 1 --seconds 4" if settings.is_quick else " --warmup 3 --seconds 10"
    with start_allocated_cluster(settings, FAILOVER_CLUSTER) as cluster:
        cluster.stop()
        cluster.environment["LD_PRELOAD"] = str(settings.reference_directory / "../lib/libmemory_ballast.so")
        cluster.run("cluster up --only target-1", cluster.directory / "cluster")
        del cluster.environment["LD_PRELOAD"]
        cluster.start()
        target_pid = cluster.get_target_pids()[0]
        resident_page_count = int(Path(f"/proc/{target_pid}/statm").read_text().split()[1])
        killed = cluster.run_bench(load, kill_target)
    with start_allocated_cluster(settings, FAILOVER_CLUSTER) as cluster:
        target_pid = cluster.get_target_pids()[0]
        frozen = cluster.run_bench(load, freeze_target)
    return {
        "killed.stall_ms": killed["longest_stall_ms"],
        "killed.memory_mib": resident_page_count * os.sysconf("SC_PAGE_SIZE") >> 20,
        "frozen.stall_ms": frozen["longest_stall_ms"],
        "timeline": killed["intervals"],
    }

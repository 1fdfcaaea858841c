"""The measurements of docs/reference/performance.md. Each returns its figures by name."""

import json
import math
import os
import shlex
import statistics
import subprocess
import time
from collections.abc import Callable
from pathlib import Path

from frontends import compare_frontends
from full_drives import measure_full_size_peak, measure_restart
from joining_target import measure_joining_target
from links import measure_full_links
from local_cluster import (
    Json,
    LocalCluster,
    Settings,
    limit_cores,
    read_cpu_seconds,
    select_figures,
    start_allocated_cluster,
    start_cluster,
    start_process,
    wait_for_path,
)
from main_job import (
    P99_LIMIT_US,
    find_best_iops,
    measure_deployment,
    measure_failover,
    measure_peak,
    measure_stripe_widths,
)
from mixed_io import measure_interference
from overload import measure_backlogs, measure_hot_spots
from skewed_load import calibrate_shard, check_prediction, simulate_deployment

# Long enough for the log to wrap and space reclaim to start.
STEADY = "--warmup 4"
DEPTH_1 = "--clients 1 --queue-depth 1 --volume-size 4M --warmup 1.5"
SMALL_CLUSTER = "--targets 4 --drive-size 2G"
NBD_ROUND_COUNT = 6
DEPLOYMENT_CLUSTER = "--targets 4 --drives 10 --drive-size 512M"
PEAK_CLUSTER = "--targets 10 --drive-size 256M"
PEAK_CLIENT_COUNT = 8
PEAK_LOAD = f"--warmup 1.5 --clients {PEAK_CLIENT_COUNT} --volume-size 4M"


def run_reference(settings: Settings, program: str, arguments: str) -> Json:
    command = [str(settings.reference_directory / program), *shlex.split(arguments)]
    report: Json = json.loads(subprocess.check_output(command))
    return report


def run_mirror_floor(settings: Settings, directory: str, shape: str, mode: str = "") -> Json:
    return run_reference(
        settings, "mirror_floor", f"{shlex.quote(directory)} {shape} {settings.seconds} {mode}"
    )


def run_loads(settings: Settings, cluster_flags: str, names: str, **loads: str) -> Json:
    figures = {}
    with start_allocated_cluster(settings, cluster_flags) as cluster:
        for label, flags in loads.items():
            figures.update(
                select_figures(cluster.run_bench(f"--seconds {settings.seconds} {flags}"), label, names)
            )
    return figures


def measure_efficiency(settings: Settings) -> Json:
    """B1: write IOPS per core, 4 clients at depth 32 on 4 targets."""
    names = "iops iops_per_core"
    floor = select_figures(run_mirror_floor(settings, settings.memory_directory, "4 4 32"), "floor", names)
    return floor | run_loads(
        settings, SMALL_CLUSTER, names, zipf=STEADY, uniform=f"{STEADY} --distribution uniform"
    )


def measure_latency(settings: Settings) -> Json:
    """B2: latency at depth 1."""
    names = "p50_us p99_us"
    floor = select_figures(
        run_mirror_floor(settings, settings.memory_directory, "1 4 1", "poll"), "floor", names
    )
    loads = {
        "exclusive": DEPTH_1,
        "shared": f"{DEPTH_1} --mode shared",
        # Two writers of one 4 MiB range get no range lock, so each write needs a token round.
        "contended": "--mode shared --clients 2 --volumes 1 --queue-depth 1 --volume-size 4M --warmup 1",
        "read": f"{DEPTH_1} --read-percent 100",
    }
    return floor | run_loads(settings, SMALL_CLUSTER, names, **loads)


def sweep_rates(cluster: LocalCluster, load: str) -> list[Json]:
    """Raises the offered rate until the p99 of two successive rates exceeds P99_LIMIT_US."""
    curve: list[Json] = []
    rate = 150_000
    while sum(point["p99_us"] > P99_LIMIT_US for point in curve[-2:]) < 2:
        report = cluster.run_bench(f"{load} --rate {rate}")
        curve.append(
            {"rate": rate}
            | {name: report[name] for name in ("iops", "p50_us", "p99_us", "p999_us", "cpu_cores")}
        )
        rate += 50_000
    return curve


def measure_latency_curve(settings: Settings) -> Json:
    """p99 against offered load on 18 cores, with skewed and with uniform traffic."""
    figures: Json = {}
    load = f"--seconds {settings.seconds} {PEAK_LOAD}"
    with limit_cores(18), start_allocated_cluster(settings, PEAK_CLUSTER) as cluster:
        for distribution in ("zipf", "uniform"):
            curve = sweep_rates(cluster, f"{load} --distribution {distribution}")
            figures[f"{distribution}.best_iops"] = find_best_iops(curve)
            figures[f"{distribution}.curve"] = curve
    return figures


def measure_deployment_floor(settings: Settings) -> Json:
    """B4's threads, connections and arrivals, without any storage logic."""
    floor = run_reference(settings, "open_loop_floor", f"16 1200 2 5 100000 {math.ceil(settings.seconds)}")
    return select_figures(floor, "floor", "p50_us p99_us")


def measure_disk(settings: Settings) -> Json:
    """B5: fresh and aged drives on a real disk."""
    environment = {
        **os.environ,
        **settings.variant.environment,
        "BINARY_DIRECTORY": str(Path(settings.variant.binary).parent),
    }
    command = [str(Path(__file__).parent / "store/measure-disk"), settings.disk_directory]
    figures = {}
    for line in subprocess.check_output(command, env=environment, text=True).splitlines():
        label, *fields = line.split()
        figures.update(
            {f"{label}.{name}": int(value) for name, value in (field.split("=") for field in fields)}
        )
    return figures


def measure_mixes(settings: Settings) -> Json:
    """B6: reads, and one volume shared by 8 nodes."""
    shared = "--mode shared --nodes 8 --volumes 1"
    return run_loads(
        settings,
        SMALL_CLUSTER,
        "iops iops_per_core p50_us",
        read="--read-percent 100 --warmup 1",
        shared=f"{shared} --queue-depth 16",
        shared_depth_1=f"{shared} --queue-depth 1 --volume-size 64M --warmup 1",
    )


def measure_hot_block(settings: Settings) -> Json:
    """B7: 64 nodes write one block."""
    load = "--mode shared --nodes 64 --volumes 1 --volume-size 1M --queue-depth 1 --warmup 1"
    load += " --distribution single-block"
    names = "iops min_node_operations max_node_operations"
    return run_loads(settings, SMALL_CLUSTER, names, block=load, sector=f"{load} --block-size 512")


def measure_rebuild(settings: Settings) -> Json:
    """B8: one of 8 targets is killed while 64 nodes write one volume."""
    command = [str(Path(__file__).parent / "rebuild/run"), "--binary", settings.variant.binary]
    environment = {**os.environ, **settings.variant.environment}
    figures: Json = json.loads(subprocess.check_output(command, env=environment))
    return figures


def run_fio(socket_path: Path, flags: str) -> Json:
    uri = f"--uri=nbd+unix:///volume?socket={socket_path}"
    command = ["fio", "--name=job", "--ioengine=nbd", "--size=1G", "--output-format=json+", uri]
    output = subprocess.check_output(command + flags.split(), text=True)
    job: Json = json.loads(output[output.index("{") :])["jobs"][0]["write"]
    return job


def compare_nbd_servers(settings: Settings, socket_paths: dict[str, Path]) -> Json:
    """The tail latency of a VM drifts within seconds, so the servers alternate in short runs."""
    load = "--rw=randwrite --bs=4k --iodepth=32 --refill_buffers --time_based"
    for socket_path in socket_paths.values():
        run_fio(socket_path, "--rw=write --bs=1M --iodepth=4")
    figures = {}
    for label, socket_path in socket_paths.items():
        job = run_fio(socket_path, f"{load} --runtime={round(settings.seconds * 1000)}ms")
        figures[f"{label}.iops"] = round(job["iops"])
    latencies_ns: dict[str, list[int]] = {label: [] for label in socket_paths}
    for _ in range(NBD_ROUND_COUNT):
        for label, socket_path in socket_paths.items():
            flags = f"--runtime={round(settings.seconds * 250)}ms --rate_iops=20000 --rate_process=poisson"
            for latency_ns, count in run_fio(socket_path, f"{load} {flags}")["clat_ns"]["bins"].items():
                latencies_ns[label] += [int(latency_ns)] * count
    for label, samples in latencies_ns.items():
        figures[f"{label}.p99_us"] = round(statistics.quantiles(samples, n=100)[98] / 1000)
    return figures


def measure_nbd(settings: Settings) -> Json:
    """B10: fio through NBD, against the unmirrored `nbdkit memory`."""
    with start_allocated_cluster(settings, SMALL_CLUSTER) as cluster:
        nbdkit_path = cluster.directory / "nbdkit.sock"
        with start_process(["nbdkit", "--foreground", "--unix", str(nbdkit_path), "memory", "1G"]) as server:
            wait_for_path(nbdkit_path, server)
            with cluster.serve_volume("1G") as (socket_path, _):
                return compare_nbd_servers(settings, {"nbdkit": nbdkit_path, "twinblock": socket_path})


def measure_sequential(settings: Settings) -> Json:
    """B11: 1 MiB sequential IO, and the discard of a 2 TB volume."""
    loads = {
        f"{operation}_{client_count}x{queue_depth}": "--block-size 1M --distribution sequential --warmup 1"
        f" --clients {client_count} --queue-depth {queue_depth} --read-percent {read_percent}"
        for operation, read_percent in (("write", 0), ("read", 100))
        for client_count, queue_depth in ((4, 8), (8, 4))
    }
    figures = run_loads(settings, "--targets 8 --drive-size 1G", "iops cpu_cores", **loads)
    discard = (
        "--clients 1 --volumes 1 --volume-size 2TB --no-prefill --distribution uniform --rate 1000 --discard"
    )
    with start_cluster(settings.variant, settings.memory_directory, "--drive-size 2T") as cluster:
        report = cluster.run_bench(f"--seconds {settings.seconds} {discard}")
    return figures | select_figures(report, "volume_2tb", "discard_seconds")


def measure_idle(settings: Settings) -> Json:
    """B12: percent of a core that an idle target of 10 drives and an idle client use."""
    with start_cluster(settings.variant, settings.memory_directory, DEPLOYMENT_CLUSTER) as cluster:
        with cluster.serve_volume("1G") as (_, client_pid):
            pids = {"target.cpu_percent": cluster.get_target_pids()[0], "client.cpu_percent": client_pid}
            time.sleep(1)
            start = {name: read_cpu_seconds(pid) for name, pid in pids.items()}
            time.sleep(settings.seconds)
            return {
                name: round(100 * (read_cpu_seconds(pid) - start[name]) / settings.seconds, 3)
                for name, pid in pids.items()
            }


def measure_encryption(settings: Settings) -> Json:
    """The loads of B1 and B2 with and without encryption of block data."""
    names = "iops iops_per_core p50_us"
    plain = run_loads(settings, f"{SMALL_CLUSTER} --no-encrypt", names, plain=STEADY, plain_depth_1=DEPTH_1)
    return plain | run_loads(settings, SMALL_CLUSTER, names, encrypted=STEADY, encrypted_depth_1=DEPTH_1)


def measure_patterns(settings: Settings) -> Json:
    """Other sizes and access patterns."""
    names = "iops p50_us p99_us"
    figures = run_loads(
        settings,
        SMALL_CLUSTER,
        names,
        page_8k=f"{STEADY} --block-size 8K",
        page_16k="--warmup 2 --block-size 16K",
        read_70="--warmup 2 --read-percent 70",
        append_512=f"{DEPTH_1} --block-size 512 --distribution sequential",
    )
    # The volumes have 4 million blocks, so few writes of one second repeat a block.
    with start_allocated_cluster(settings, f"{SMALL_CLUSTER} --overcommit 8") as cluster:
        report = cluster.run_bench(
            "--seconds 1 --warmup 0 --no-prefill --distribution uniform --volume-size 1G"
        )
    return figures | select_figures(report, "first_write", names)


def measure_frontends(settings: Settings) -> Json:
    """NBD and NVMe/TCP under one load generator, beside the library."""
    with start_allocated_cluster(settings, SMALL_CLUSTER) as cluster:
        return compare_frontends(cluster, settings.seconds)


SCENARIOS: dict[str, Callable[[Settings], Json]] = {
    "B1": measure_efficiency,
    "B2": measure_latency,
    "B3": measure_peak,
    "B4": measure_deployment,
    "B5": measure_disk,
    "B6": measure_mixes,
    "B7": measure_hot_block,
    "B8": measure_rebuild,
    "B9": measure_failover,
    "B9-join": measure_joining_target,
    "widths": measure_stripe_widths,
    "B10": measure_nbd,
    "B11": measure_sequential,
    "B12": measure_idle,
    "B13": measure_full_size_peak,
    "B16": measure_restart,
    "B17": measure_interference,
    "B29": measure_hot_spots,
    "B30": measure_backlogs,
    "B31": measure_full_links,
    "B33": simulate_deployment,
    "B33-calibration": calibrate_shard,
    "B33-check": check_prediction,
    "curve": measure_latency_curve,
    "B4-floor": measure_deployment_floor,
    "encryption": measure_encryption,
    "frontends": measure_frontends,
    "patterns": measure_patterns,
}

"""B33: a simulation of skewed writes on the whole deployment, and the runs that calibrate and check it."""

import dataclasses
import itertools
import json
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import ContextManager

import numpy as np

from load_model import (
    QUANTILE_TAILS,
    RUN_SELECTORS,
    Layout,
    ShardModel,
    Values,
    Workload,
    combine_slow_fractions,
    compute_rebuild_bytes,
    count_mirror_targets,
    sum_by_index,
)
from local_cluster import Json, LocalCluster, Settings, start_allocated_cluster

MEDIA = {"tmpfs": "", "modelled_nvme": "--model-nvme-timing"}
# Of a target with 10 drives: the default, that of B4 and B8, and one for each drive.
SHARD_COUNTS = (4, 5, 10)
NODE_LIMIT = 120_000
RANKING_COUNT = 9
TARGET_BYTES = 40e12

CALIBRATION_RATES = (10_000, 20_000, 30_000, 40_000, 50_000, 65_000)
CHECK_RATES = (40_000, 70_000, 100_000, 130_000)
CHECK_HOT_VOLUME_COUNT = 5
CHECK_HOT_FRACTION = 0.6
LIGHT_NODE_COUNT = 300
SETUP_SECONDS = 6


def export_layouts(program: Path, target_count: int, drive_count: int, volume_count: int, width: int) -> Json:
    with tempfile.NamedTemporaryFile() as file:
        shape = (target_count, drive_count, volume_count, width)
        subprocess.run([str(program), file.name, *map(str, shape)], check=True)
        records: Json = json.load(file)
    return records


def list_cases(records: Json, exponent: float, node_limit: float) -> dict[str, tuple[Layout, list[Workload]]]:
    """Each case has one workload for each random ranking of the volumes."""
    initial, grown = Layout.parse(records["initial"]), Layout.parse(records["grown"])
    cases = {
        "skewed": (initial, False, 0),
        "hottest_shared": (initial, True, 0),
        "grown": (grown, False, grown.get_volume_count() - initial.get_volume_count()),
    }
    return {
        name: (
            layout,
            [
                Workload.draw(layout.get_volume_count(), exponent, node_limit, seed, is_shared, new_count)
                for seed in range(RANKING_COUNT)
            ],
        )
        for name, (layout, is_shared, new_count) in cases.items()
    }


def describe_placement(records: Json, shard_count: int) -> Json:
    initial, grown = Layout.parse(records["initial"]), Layout.parse(records["grown"])
    new_drives = grown.group_drives[grown.column_groups[grown.column_volumes >= initial.get_volume_count()]]
    replica_counts = np.bincount(grown.drive_targets[new_drives.ravel()])
    rebuild_gigabytes = [
        round(compute_rebuild_bytes(initial, shard_count, copies, TARGET_BYTES) / 1e9)
        for copies in records["rebuilds"]
    ]
    return {
        "group_count": len(initial.group_ids),
        "mirrors_per_target": round(count_mirror_targets(initial), 1),
        "rebuild_shard_gb": statistics.median_low(rebuild_gigabytes),
        "worst_rebuild_shard_gb": max(rebuild_gigabytes),
        "new_target_share": round(
            float(replica_counts[initial.drive_targets[-1] + 1 :].max() / replica_counts.mean()), 2
        ),
    }


def simulate_deployment(settings: Settings) -> Json:
    """B33: the skewed writes/s that 160 targets carry under 300 us, simulated on the manager's layout."""
    records = export_layouts(Path(settings.variant.binary).parent / "export_layout", 160, 10, 30_000, 0)
    figures = describe_placement(records, 5)
    cases = list_cases(records, 1.0, NODE_LIMIT)
    for medium, run_name in itertools.product(MEDIA, RUN_SELECTORS):
        model = ShardModel.load(medium, run_name)
        for shard_count in SHARD_COUNTS:
            for name, (layout, workloads) in cases.items():
                rates = [model.find_carried_rate(layout, shard_count, workload) for workload in workloads]
                figures[f"{medium}.{run_name}.shards_{shard_count}.{name}"] = int(
                    round(statistics.median(rates), -4)
                )
    return figures


def read_layout(cluster: LocalCluster, volume_count: int) -> tuple[Layout, list[int]]:
    """Waits until the cluster has volume_count volumes. Also returns the size of each."""
    deadline = time.monotonic() + SETUP_SECONDS
    while len(summaries := json.loads(cluster.run("volume list --json"))["volumes"]) < volume_count:
        if time.monotonic() > deadline:
            raise RuntimeError(f"{len(summaries)} of {volume_count} volumes exist after {SETUP_SECONDS} s")
        time.sleep(0.1)
    with ThreadPoolExecutor(8) as executor:
        commands = [f"volume show {summary['name']} --json" for summary in summaries]
        volumes = [json.loads(output) for output in executor.map(cluster.run, commands)]
    targets = cluster.get_status()["targets"]
    drives = [drive["uuid"] for target in targets for drive in target["drives"]]
    record = {
        "drive_counts": [len(target["drives"]) for target in targets],
        "groups": {
            group["group_id"]: [drives.index(replica["drive_uuid"]) for replica in group["replicas"]]
            for volume in volumes
            for group in volume["groups"]
        },
        "volumes": [volume["extents"] for volume in volumes],
    }
    return Layout.parse(record), [volume["size_bytes"] for volume in volumes]


def run_skewed_load(
    settings: Settings, cluster: LocalCluster, light_rate: float, hot_rates: list[float], hot_width: int
) -> tuple[Json, Layout, Values]:
    """Each light node and each hot node writes its own volume, in an open loop.

    Returns the latencies of the light nodes and of each hot one, the layout, and the rate of each volume.
    """
    # The size of a volume identifies its load.
    volume_rates = {1 << 20: light_rate / LIGHT_NODE_COUNT}
    loads = [f"--clients 8 --nodes {LIGHT_NODE_COUNT} --volume-size 1M --rate {light_rate}"]
    for index, rate in enumerate(hot_rates):
        volume_rates[(8 + index) << 20] = rate
        loads.append(
            f"--clients 1 --volumes 1 --volume-size {8 + index}M --stripe-width {hot_width} --rate {rate}"
        )
    timing = f"--warmup 1 --seconds {settings.seconds} --start-at {time.time() + SETUP_SECONDS}"
    with ThreadPoolExecutor(len(loads)) as executor:
        outputs = executor.map(
            cluster.run, [f"bench --json --distribution uniform {timing} {load}" for load in loads]
        )
        layout, sizes = read_layout(cluster, LIGHT_NODE_COUNT + len(hot_rates))
        reports = [json.loads(output) for output in outputs]
    point = {
        "loads": [{name: round(report[name]) for name in ("iops", *QUANTILE_TAILS)} for report in reports]
    }
    return point, layout, np.array([volume_rates[size] for size in sizes])


def start_polling_cluster(settings: Settings, flags: str) -> ContextManager[LocalCluster]:
    """The model assumes dedicated cores."""
    variant = dataclasses.replace(
        settings.variant, environment={"TWINBLOCK_POLLING": "always", **settings.variant.environment}
    )
    return start_allocated_cluster(
        dataclasses.replace(settings, variant=variant), f"--drives 2 --shards 1 --drive-size 1G {flags}"
    )


def calibrate_shard(settings: Settings) -> Json:
    """The latency of a shard by its load, of which one node sends half to one of its two drives."""
    figures: Json = {}
    for medium, medium_flags in MEDIA.items():
        with start_polling_cluster(settings, f"--targets 2 {medium_flags}") as cluster:
            curve: list[Json] = [
                {"rate": rate} | run_skewed_load(settings, cluster, rate / 2, [rate / 2], 1)[0]
                for rate in CALIBRATION_RATES
            ]
        figures[f"{medium}.curve"] = curve
        for point in curve:
            figures[f"{medium}.rate_{point['rate']}.slow_percent"] = round(
                100 * combine_slow_fractions(point["loads"]), 2
            )
    return figures


def check_prediction(settings: Settings) -> Json:
    """The percentage of skewed writes over 300 us on 8 real shards, and what B33's model predicts."""
    weights = 1 / np.arange(1, CHECK_HOT_VOLUME_COUNT + 1)
    figures: Json = {}
    with start_polling_cluster(settings, "--targets 8") as cluster:
        for rate in CHECK_RATES:
            hot_rates = list(CHECK_HOT_FRACTION * rate * weights / weights.sum())
            point, layout, volume_rates = run_skewed_load(
                settings, cluster, rate - sum(hot_rates), hot_rates, 2
            )
            drive_rates = layout.sum_by_drive(layout.get_group_rates(volume_rates))
            predicted_fraction = ShardModel.load("tmpfs").predict_slow_fraction(layout, 1, volume_rates)
            figures |= {
                f"rate_{rate}.busiest_shard": round(sum_by_index(layout.drive_targets, drive_rates).max()),
                f"rate_{rate}.predicted_percent": round(100 * predicted_fraction, 2),
                f"rate_{rate}.measured_percent": round(100 * combine_slow_fractions(point["loads"]), 2),
                f"rate_{rate}.loads": point["loads"],
            }
    return figures

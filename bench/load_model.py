"""The load of each drive, shard and target under skewed writes, and the latency that follows from it.

A volume's writes are uniform over its blocks. A write takes over 300 us with the probability that was
measured for the load of the busier of its shards (skewed_load.py). Nodes and links add no queueing.
"""

import dataclasses
import json
import math
import statistics
from collections.abc import Callable
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from local_cluster import Json
from main_job import P99_LIMIT_US

Values = NDArray[np.float64]
Indexes = NDArray[np.int64]

CALIBRATION_PATH = Path(__file__).parent / "shard_calibration.json"
QUANTILE_TAILS = {"p50_us": 0.5, "p99_us": 0.01, "p999_us": 0.001}
# The run of each calibrated rate that counts. Other tenants of the machine disturb the best one least.
RUN_SELECTORS: dict[str, Callable[[list[float]], float]] = {"median": statistics.median, "best": min}
BLOCK_BYTES = 4096
SHARED_FRACTION = 0.015
SHARER_COUNT = 64
NEW_VOLUME_FACTOR = 4


@dataclasses.dataclass(frozen=True)
class Layout:
    """A column is the part of one extent in one group. Drives are numbered target by target."""

    drive_targets: Indexes
    group_ids: list[int]
    group_drives: Indexes  # One row for each group.
    column_volumes: Indexes
    column_groups: Indexes
    column_bytes: Values

    @staticmethod
    def parse(record: Json) -> "Layout":
        """`record` is one layout of export_layout. All its groups must have the same number of copies."""
        group_indexes = {int(group_id): index for index, group_id in enumerate(record["groups"])}
        columns = np.array(
            [
                (volume_index, group_indexes[group_id], extent["column_block_count"] * BLOCK_BYTES)
                for volume_index, extents in enumerate(record["volumes"])
                for extent in extents
                for group_id in extent["group_ids"]
            ]
        )
        return Layout(
            np.repeat(np.arange(len(record["drive_counts"])), record["drive_counts"]),
            list(group_indexes),
            np.array(list(record["groups"].values())),
            columns[:, 0],
            columns[:, 1],
            columns[:, 2].astype(np.float64),
        )

    def get_volume_count(self) -> int:
        return int(self.column_volumes[-1]) + 1

    def assign_shards(self, shard_count: int) -> Indexes:
        """Returns the shard of each drive. A target assigns its drives to its shards in turn."""
        first_drives = np.searchsorted(self.drive_targets, self.drive_targets)
        return self.drive_targets * shard_count + (np.arange(len(first_drives)) - first_drives) % shard_count

    def sum_by_group(self, column_values: Values) -> Values:
        return sum_by_index(self.column_groups, column_values, len(self.group_ids))

    def sum_by_drive(self, group_values: Values) -> Values:
        replica_values = group_values.repeat(self.group_drives.shape[1])
        return sum_by_index(self.group_drives.ravel(), replica_values, len(self.drive_targets))

    def get_group_rates(self, volume_rates: Values) -> Values:
        rates_per_byte = volume_rates / sum_by_index(self.column_volumes, self.column_bytes)
        return self.sum_by_group(rates_per_byte[self.column_volumes] * self.column_bytes)


def sum_by_index(indexes: Indexes, values: Values, min_count: int = 0) -> Values:
    return np.asarray(np.bincount(indexes, values, min_count), dtype=np.float64)


@dataclasses.dataclass(frozen=True)
class Workload:
    weights: Values
    rate_limits: Values

    @staticmethod
    def draw(
        volume_count: int,
        exponent: float,
        node_limit: float,
        seed: int,
        is_hottest_shared: bool = False,
        new_volume_count: int = 0,
    ) -> "Workload":
        """The volume of rank n has the weight n ** -exponent, and each node sends it at most node_limit."""
        generator = np.random.default_rng(seed)
        order = generator.permutation(volume_count)
        is_shared = generator.random(volume_count) < SHARED_FRACTION
        # A shared volume among the hottest is rare and decides the result, so it is a case of its own.
        is_shared[order[:10]] = False
        is_shared[order[0]] = is_hottest_shared
        weights = np.empty(volume_count)
        weights[order] = np.arange(1, volume_count + 1) ** -float(exponent)
        weights[volume_count - new_volume_count :] *= NEW_VOLUME_FACTOR
        return Workload(weights, np.where(is_shared, SHARER_COUNT, 1) * node_limit)

    def get_volume_rates(self, total_rate: float) -> Values:
        """What the limits take from the hottest volumes goes to the others."""
        is_limited = np.zeros(len(self.weights), bool)
        while not is_limited.all():
            factor = (total_rate - self.rate_limits[is_limited].sum()) / self.weights[~is_limited].sum()
            exceeds_limit = self.weights * factor > self.rate_limits
            if not (exceeds_limit & ~is_limited).any():
                return np.minimum(self.weights * factor, self.rate_limits)
            is_limited |= exceeds_limit
        return self.rate_limits


def estimate_slow_fraction(report: Json) -> float:
    """The fraction of a run's IOs over P99_LIMIT_US, from a power law between its nearest two quantiles."""
    points = [(math.log(report[name]), math.log(tail)) for name, tail in QUANTILE_TAILS.items()]
    (low, low_tail), (high, high_tail) = points[:2] if report["p99_us"] > P99_LIMIT_US else points[1:]
    slope = (high_tail - low_tail) / max(high - low, 0.01)
    return min(math.exp(low_tail + slope * (math.log(P99_LIMIT_US) - low)), 1.0)


@dataclasses.dataclass(frozen=True)
class ShardModel:
    """The fraction of slow writes at each rate of a shard."""

    rates: Values
    slow_fractions: Values

    @staticmethod
    def load(medium: str, run_name: str = "median", path: Path = CALIBRATION_PATH) -> "ShardModel":
        """`path` is an output of `bench/run B33-calibration`. `run_name` is a key of RUN_SELECTORS."""
        fractions: dict[float, list[float]] = {}
        for run in next(iter(json.loads(path.read_text())["B33-calibration"].values())):
            for point in run[f"{medium}.curve"]:
                fractions.setdefault(point["rate"], []).append(combine_slow_fractions(point["loads"]))
        rates = sorted(fractions)
        # Noise only adds slow writes, so the result of a higher rate bounds those of the lower ones.
        bounds = np.minimum.accumulate([RUN_SELECTORS[run_name](fractions[rate]) for rate in rates[::-1]])[
            ::-1
        ]
        # Nothing is known beyond the last rate.
        return ShardModel(np.array([*rates, rates[-1] * 1.1]), np.array([*np.maximum(bounds, 1e-6), 1]))

    def predict_slow_fraction(self, layout: Layout, shard_count: int, volume_rates: Values) -> float:
        group_rates = layout.get_group_rates(volume_rates)
        shards = layout.assign_shards(shard_count)
        shard_rates = sum_by_index(shards, layout.sum_by_drive(group_rates))
        fractions = np.exp(np.interp(shard_rates, self.rates, np.log(self.slow_fractions)))
        return float(group_rates @ fractions[shards[layout.group_drives]].max(axis=1) / group_rates.sum())

    def find_carried_rate(self, layout: Layout, shard_count: int, workload: Workload) -> float:
        """The highest total rate with a p99 of at most P99_LIMIT_US."""
        low_rate = 0.0
        high_rate = min(self.rates[-1] * len(layout.drive_targets), workload.rate_limits.sum())
        for _ in range(13):
            rate = (low_rate + high_rate) / 2
            is_carried = (
                self.predict_slow_fraction(layout, shard_count, workload.get_volume_rates(rate)) <= 0.01
            )
            low_rate, high_rate = (rate, high_rate) if is_carried else (low_rate, rate)
        return low_rate


def combine_slow_fractions(reports: list[Json]) -> float:
    slow_rate = sum(report["iops"] * estimate_slow_fraction(report) for report in reports)
    return float(slow_rate / sum(report["iops"] for report in reports))


def compute_rebuild_bytes(layout: Layout, shard_count: int, copies: Json, target_bytes: float) -> float:
    """What the busiest shard sends and receives in a rebuild of export_layout, scaled to target_bytes."""
    group_bytes = dict(zip(layout.group_ids, layout.sum_by_group(layout.column_bytes)))
    copy_bytes = np.array([group_bytes[int(group_id)] for group_id in copies])
    shards = layout.assign_shards(shard_count)[np.array(list(copies.values()))]
    return float(sum_by_index(shards.ravel(), copy_bytes.repeat(2)).max() / copy_bytes.sum() * target_bytes)


def count_mirror_targets(layout: Layout) -> float:
    """The mean number of targets with which a target shares a group."""
    pairs = np.unique(np.sort(layout.drive_targets[layout.group_drives], axis=1), axis=0)
    return float(2 * len(pairs) / (layout.drive_targets[-1] + 1))

"""The targets' reports of each volume's usage do not make the manager's traffic grow with the load."""

import tomllib

from harness.history import History
from harness.machine import wait_until
from operations_support import scrape_metrics


def measure_bytes_per_target_message(cluster):
    """Heartbeats are periodic, so this is the targets' traffic to the manager on their own clock."""
    address = tomllib.loads((cluster.directory / "manager-1/config.toml").read_text())["metrics_listen"]

    def read_counters():
        samples = scrape_metrics(address)
        return [
            sample.value
            for unit in ("bytes", "messages")
            for sample in samples[f"twinblock_manager_control_{unit}_total"]
            if sample.labels == {"role": "target", "direction": "received"}
        ]

    initial_counters = read_counters()
    wait_until(lambda: read_counters()[1] >= initial_counters[1] + 30, "30 heartbeats", interval_seconds=0.2)
    byte_count, message_count = (end - start for start, end in zip(initial_counters, read_counters()))
    return byte_count / message_count


def test_load_on_many_volumes_adds_little_traffic_from_targets(start_cluster):
    cluster = start_cluster(targets=2, drives=8, shards=1)
    history = History(cluster, *(cluster.create_volume(f"volume-{index}", size="4M") for index in range(100)))
    idle_bytes = measure_bytes_per_target_message(cluster)
    history.start_recorder("node-1", rate=20, blocks=256, hot_blocks=0).wait_for_writes()
    # The rare reports of all drives can fall into one interval.
    assert any(measure_bytes_per_target_message(cluster) < 1.5 * idle_bytes for _ in range(3))

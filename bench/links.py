"""B31: small writes beside bulk IO that fills a link. It needs root for its network namespace."""

import json
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from frontends import start_daemon
from local_cluster import Json, LocalCluster, Settings, start_allocated_cluster, start_process

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness.network import Network, enter_network_namespace  # noqa: E402

RATES_MBIT = (1000, 5000)
NODE_HOST, TARGET_HOST = "127.4.0.1", "127.3.0.1"
MIB = 1 << 20
SMALL_WRITE_RATE = 500
SMALL_LOAD = f"--clients 1 --volumes 1 --volume-size 1M --rate {SMALL_WRITE_RATE} --warmup 0.3"
BULK_FLAGS = f"--queue-depth 16 --request-bytes {MIB} --range-bytes {16 * MIB}"
SENDER_LOAD = (
    "--clients 16 --volumes 16 --volume-size 4M --block-size 1M --queue-depth 4 --distribution uniform"
)


def time_nbd_writes(command: list[str], seconds: float) -> float:
    """Returns the p99 in microseconds. `command` is that of initiator_load for the export."""
    uri = f"nbd+unix:///{command[-1]}?socket={command[1].removeprefix('unix:')}"
    flags = f"--name=job --ioengine=nbd --uri={uri} --rw=randwrite --bs=4k --size=1M --output-format=json"
    flags += f" --iodepth=16 --rate_iops={SMALL_WRITE_RATE} --rate_process=poisson"
    output = subprocess.check_output(
        ["fio", *flags.split(), "--time_based", f"--runtime={round(1000 * seconds)}ms"], text=True
    )
    latencies = json.loads(output[output.index("{") :])["jobs"][0]["write"]["clat_ns"]
    return float(latencies["percentile"]["99.000000"]) / 1000


def run_beside_bulk_load(command: list[str], seconds: float, measure: Callable[[], Json]) -> Json:
    with start_process([*command, "--seconds", str(seconds + 2.5)]) as load:
        time.sleep(1)
        figures = measure()
        output, _ = load.communicate()
    if load.returncode != 0:
        raise RuntimeError(f"{command} exited with status {load.returncode}")
    return figures | {"bulk_mib_per_second": json.loads(output)["iops"]}


def summarize_case(name: str, rate_mbit: int, copy_count: int, alone: Json, beside: Json) -> Json:
    """Gives the added latency as the data that the link carries in that time."""
    bytes_per_second = beside["bulk_mib_per_second"] * MIB * copy_count
    figures = {"useful_percent": round(100 * 8 * bytes_per_second / rate_mbit / 1e6)}
    for label, p99_us in alone.items():
        figures[f"{label}.p99_us"] = round(beside[label])
        figures[f"{label}.added_kib"] = round((beside[label] - p99_us) * rate_mbit / 8 / 1024)
    return {f"{name}.{rate_mbit}.{key}": value for key, value in figures.items()}


def measure_node_link(cluster: LocalCluster, network: Network, seconds: float) -> Json:
    """The small writes come from the bulk IO's daemon, and from another process behind the same link."""
    cluster.environment["TWINBLOCK_SOURCE_ADDRESS"] = NODE_HOST
    figures: Json = {}
    with start_daemon(cluster) as export_volume:
        small_command, bulk_command = export_volume("small")["nbd"], export_volume("bulk")["nbd"]

        def time_small_writes() -> Json:
            other_p99_us = cluster.run_bench(f"{SMALL_LOAD} --seconds {seconds / 2}")["p99_us"]
            return {"other_process": other_p99_us, "same_daemon": time_nbd_writes(small_command, seconds / 2)}

        alone = time_small_writes()
        figures |= {f"alone.{label}.p99_us": round(p99_us) for label, p99_us in alone.items()}
        for name, read_percent, copy_count in (("own_writes", 0, 2), ("own_reads", 100, 1)):
            command = bulk_command + f"{BULK_FLAGS} --read-percent {read_percent}".split()
            report = json.loads(subprocess.check_output([*command, "--seconds", str(seconds / 2)]))
            figures[f"{name}.unlimited.mib_per_second"] = report["iops"]
            for rate_mbit in RATES_MBIT:
                with network.limit_links([f"src {NODE_HOST}", f"dst {NODE_HOST}"], rate_mbit):
                    beside = run_beside_bulk_load(command, seconds, time_small_writes)
                figures |= summarize_case(name, rate_mbit, copy_count, alone, beside)
        cluster.run("volume verify bulk")
    return figures


def measure_target_link(cluster: LocalCluster, network: Network, seconds: float) -> Json:
    """Each write has one copy on the target with the limited link."""

    def time_small_writes() -> Json:
        return {"other_node": cluster.run_bench(f"{SMALL_LOAD} --seconds {seconds}")["p99_us"]}

    alone, figures = time_small_writes(), {}
    sender_flags = f"{SENDER_LOAD} --warmup 1 --seconds"
    figures["senders.unlimited.mib_per_second"] = round(
        cluster.run_bench(f"{sender_flags} {seconds / 2}")["iops"]
    )
    for rate_mbit in RATES_MBIT:
        beside: Json = {}
        with network.limit_links([f"dst {TARGET_HOST}"], rate_mbit):
            report = cluster.run_bench(
                f"{sender_flags} {seconds + 1.5}", lambda: beside.update(time_small_writes())
            )
        beside["bulk_mib_per_second"] = report["iops"]
        figures |= summarize_case("senders", rate_mbit, 1, alone, beside)
    return figures


def measure_full_links(settings: Settings) -> Json:
    """B31: p99 of small writes while a node's bulk IO, or 16 nodes, fill a link of 1 and of 5 Gbit/s."""
    with enter_network_namespace() as network:
        with start_allocated_cluster(
            settings, "--targets 2 --drives 4 --shards 4 --drive-size 256M"
        ) as cluster:
            figures = measure_target_link(cluster, network, settings.seconds)
            return figures | measure_node_link(cluster, network, settings.seconds)

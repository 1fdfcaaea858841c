"""B17: 4 KiB writes at depth 1 beside 1 MiB IO at depth 16, from the same node and from two others."""

import contextlib
import json
import re
import subprocess
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from frontends import run_load, start_daemon
from local_cluster import (
    Json,
    LocalCluster,
    Settings,
    measure_on_each_medium,
    select_figures,
    start_allocated_cluster,
    start_process,
)

CLUSTER_FLAGS = "--targets 4 --drive-size 2G"
OTHER_NODES = ("other-1", "other-2")
# The range covers all 8 groups of a stripe.
SMALL_FLAGS = "--queue-depth 1 --range-bytes 1048576"
SMALL_LIBRARY_FLAGS = "--clients 1 --queue-depth 1 --volumes 1 --volume-size 1M --warmup 0.1"
BULK_FLAGS = "--queue-depth 16 --request-bytes 1048576 --range-bytes 134217728"
# Page faults in the send queue of initiator_load would limit its rate.
BULK_ENVIRONMENT = {"MALLOC_MMAP_MAX_": "0", "MALLOC_TRIM_THRESHOLD_": str(1 << 30)}
READ_PERCENTS = {"writes": 0, "reads": 100}
# Longer than a bulk load takes to fill its range.
LEAD_SECONDS = 0.6
# The rows of library_benchmark. The first row with each name is for an exclusive attachment.
LIBRARY_PATTERNS = {
    "own_alone": "write 4 KiB",
    "own_writes": "write 4 KiB beside 1 MiB writes at depth 16 on this node",
    "own_reads": "write 4 KiB beside 1 MiB reads at depth 16 on this node",
}


def measure_case(
    cluster: LocalCluster, run_small_load: Callable[[float], Json], commands: list[list[str]], seconds: float
) -> Json:
    """Unmeasured small loads precede and follow the measured one, so that they cover the bulk loads."""
    with contextlib.ExitStack() as stack:
        flags = f"{BULK_FLAGS} --seconds {seconds + LEAD_SECONDS + 0.3}".split()
        environment = cluster.environment | BULK_ENVIRONMENT
        loads = [stack.enter_context(start_process(command + flags, environment)) for command in commands]
        deadline = time.monotonic() + LEAD_SECONDS
        while time.monotonic() < deadline:
            run_small_load(0.2)
        report = run_small_load(seconds)
        while any(load.poll() is None for load in loads):
            run_small_load(0.2)
        if any(load.returncode != 0 for load in loads):
            raise RuntimeError(f"{commands} exited with status {[load.returncode for load in loads]}")
        bulk_rate = sum(json.loads(load.communicate()[0])["iops"] for load in loads)
    return report | {"bulk_mib_per_s": bulk_rate}


def time_own_library_io(cluster: LocalCluster, seconds: float) -> Json:
    program = Path(cluster.binary).with_name("library_benchmark")
    if not program.exists():
        print(f"B17 omits the library's own bulk IO, because {program} is missing", file=sys.stderr)
        return {}
    volume_names = ["library-small", "library-bulk"]
    for name in volume_names:
        cluster.run(f"volume create {name} --size 1G --sector-size 512")
    output = subprocess.check_output(
        [program, *volume_names, str(seconds / 10)], env=cluster.environment, text=True
    )
    for name in volume_names:
        cluster.run(f"volume verify {name}")
    return {
        f"library.{label}.p99_us": float(re.findall(rf"^{pattern}: \d+ (\d+)", output, re.M)[0])
        for label, pattern in LIBRARY_PATTERNS.items()
    }


def measure_interference_on_medium(
    settings: Settings, medium_flags: str, is_selected: Callable[[str], bool] = lambda _: True
) -> Json:
    def run_frontend_load(command: list[str], seconds: float) -> Json:
        return run_load(command, f"{SMALL_FLAGS} --seconds {seconds}")

    def run_library_load(seconds: float) -> Json:
        return cluster.run_bench(f"{SMALL_LIBRARY_FLAGS} --seconds {seconds}")

    figures: Json = {}
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_allocated_cluster(settings, f"{CLUSTER_FLAGS} {medium_flags}"))
        export_volume = stack.enter_context(start_daemon(cluster))
        small_commands, own_commands = export_volume("small"), export_volume("own")
        other_commands = [
            stack.enter_context(start_daemon(cluster, name))(name)["nbd"] for name in OTHER_NODES
        ]
        small_loads: dict[str, Callable[[float], Json]] = {
            protocol: partial(run_frontend_load, command) for protocol, command in small_commands.items()
        }
        for interface, run_small_load in (small_loads | {"library": run_library_load}).items():
            nodes = {"other": other_commands}
            if interface in own_commands:
                nodes["own"] = [own_commands[interface]]
            cases: dict[str, list[list[str]]] = {"alone": []}
            cases |= {
                f"{node}_{operation}": [[*command, "--read-percent", str(percent)] for command in commands]
                for node, commands in nodes.items()
                for operation, percent in READ_PERCENTS.items()
            }
            for case, commands in cases.items():
                if is_selected(f"{interface}.{case}"):
                    report = measure_case(cluster, run_small_load, commands, settings.seconds)
                    names = "p50_us p99_us bulk_mib_per_s" if commands else "p50_us p99_us"
                    figures |= select_figures(report, f"{interface}.{case}", names)
        for name in ("small", "own", *OTHER_NODES):
            cluster.run(f"volume verify {name}")
        if is_selected("library.own"):
            figures |= time_own_library_io(cluster, settings.seconds)
    return figures


def measure_interference(settings: Settings) -> Json:
    """B17: latency of 4 KiB writes beside 1 MiB IO of the same node and of others, by interface."""
    return measure_on_each_medium(settings, measure_interference_on_medium)

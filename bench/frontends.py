"""NBD and NVMe/TCP under one userspace load generator, beside the client library."""

import contextlib
import json
import re
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

from local_cluster import Json, LocalCluster, select_figures, start_process, wait_for_path

VOLUME_SIZE = "256M"  # The default range of initiator_load.
WORKLOADS = {
    "write_depth_1": ("--queue-depth 1", "p50_us"),
    "write_depth_32": ("--queue-depth 32", "iops"),
    "read_depth_32": ("--queue-depth 32 --read-percent 100", "iops"),
}
# The range is small, so that its first writes end long before the bulk load does.
SMALL_WRITE_FLAGS = "--queue-depth 1 --range-bytes 262144"
BULK_FLAGS = "--queue-depth 16 --request-bytes 1048576 --read-percent 50"
# The rows of library_benchmark. The first row with each name is for an exclusive attachment.
LIBRARY_PATTERNS = {
    "alone": "write 4 KiB",
    "beside_writes": "write 4 KiB beside 1 MiB writes at depth 16 on this node",
    "beside_reads": "write 4 KiB beside 1 MiB reads at depth 16 on this node",
}

# For each protocol, the command of initiator_load that connects to one volume.
LoadCommands = dict[str, list[str]]


@contextlib.contextmanager
def start_daemon(cluster: LocalCluster) -> Iterator[Callable[[str], LoadCommands]]:
    """Yields a function that creates and exports a volume. Requires initiator_load beside the binary."""
    state_directory = cluster.directory / "node"
    program = str(Path(cluster.binary).with_name("initiator_load"))

    def export_volume(name: str) -> LoadCommands:
        cluster.run(f"volume create {name} --size {VOLUME_SIZE}")
        export = json.loads(
            cluster.run(f"attach {name} --frontend nbd,nvme-tcp --json --state-directory", state_directory)
        )
        nvme_names = ["--subsystem-nqn", export["subsystem_nqn"], "--host-nqn", export["host_nqn"]]
        return {
            "nbd": [program, f"unix:{export['nbd_socket']}", "--nbd-export", name],
            "nvme_tcp": [program, export["nvme_address"], *nvme_names],
        }

    serve = [cluster.binary, *"serve --nvme-tcp 0 --state-directory".split(), str(state_directory)]
    with start_process(serve, cluster.environment) as server:
        wait_for_path(state_directory / "control.sock", server)
        yield export_volume


def run_load(command: list[str], flags: str) -> Json:
    report: Json = json.loads(subprocess.check_output(command + flags.split()))
    return report


def compare_frontends(cluster: LocalCluster, seconds: float) -> Json:
    figures = {}
    with start_daemon(cluster) as export_volume:
        commands = export_volume("volume")
        for workload, (flags, figure) in WORKLOADS.items():
            flags += f" --seconds {seconds}"
            for protocol, command in commands.items():
                figures[f"{workload}.{protocol}.{figure}"] = run_load(command, flags)[figure]
            report = cluster.run_bench(
                f"--clients 1 --volumes 1 --volume-size {VOLUME_SIZE} --distribution uniform {flags}"
            )
            figures[f"{workload}.library.{figure}"] = report[figure]
        cluster.run("volume verify volume")
    return figures


def time_library_writes(cluster: LocalCluster, seconds: float) -> Json:
    """Requires library_benchmark beside the binary."""
    volume_names = ["library-small", "library-bulk"]
    for name in volume_names:
        cluster.run(f"volume create {name} --size 1G --sector-size 512")
    program = Path(cluster.binary).with_name("library_benchmark")
    output = subprocess.check_output(
        [program, *volume_names, str(seconds / 10)], env=cluster.environment, text=True
    )
    return {
        f"library.{label}.p99_us": float(re.findall(rf"^{pattern}: \d+ (\d+)", output, re.M)[0])
        for label, pattern in LIBRARY_PATTERNS.items()
    }


def compare_writes_beside_bulk_io(cluster: LocalCluster, seconds: float) -> Json:
    """Times 4 KiB writes alone, and while the same node reads and writes 1 MiB on another volume."""
    figures: Json = {}
    small_flags = f"{SMALL_WRITE_FLAGS} --seconds {seconds}"
    with start_daemon(cluster) as export_volume:
        small_commands, bulk_commands = export_volume("small"), export_volume("bulk")
        for protocol, command in small_commands.items():
            figures |= select_figures(run_load(command, small_flags), f"{protocol}.alone", "p99_us")
            bulk_command = bulk_commands[protocol] + f"{BULK_FLAGS} --seconds {seconds + 1.5}".split()
            with start_process(bulk_command) as bulk_load:
                time.sleep(0.5)
                figures |= select_figures(run_load(command, small_flags), f"{protocol}.beside", "p99_us")
                output, _ = bulk_load.communicate()
            if bulk_load.returncode != 0:
                raise RuntimeError(f"{bulk_command} exited with status {bulk_load.returncode}")
            figures[f"{protocol}.bulk.iops"] = json.loads(output)["iops"]
    return figures | time_library_writes(cluster, seconds)

"""NBD and NVMe/TCP under one userspace load generator, beside the client library."""

import contextlib
import json
import subprocess
from collections.abc import Callable, Iterator
from pathlib import Path

from local_cluster import Json, LocalCluster, start_process, wait_for_path

VOLUME_SIZE = "256M"  # The default range of initiator_load.
WORKLOADS = {
    "write_depth_1": ("--queue-depth 1", "p50_us"),
    "write_depth_32": ("--queue-depth 32", "iops"),
    "read_depth_32": ("--queue-depth 32 --read-percent 100", "iops"),
}

# For each protocol, the command of initiator_load that connects to one volume.
LoadCommands = dict[str, list[str]]


@contextlib.contextmanager
def start_daemon(cluster: LocalCluster, node_name: str = "node") -> Iterator[Callable[[str], LoadCommands]]:
    """Yields a function that creates and exports a volume. Requires initiator_load beside the binary."""
    state_directory = cluster.directory / node_name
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

    serve = [
        cluster.binary,
        *f"serve --node {node_name} --nvme-tcp 0 --state-directory".split(),
        str(state_directory),
    ]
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

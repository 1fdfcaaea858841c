"""NBD and NVMe/TCP under one userspace load generator, beside the client library."""

import json
import subprocess
from pathlib import Path

from local_cluster import Json, LocalCluster, start_process, wait_for_path

VOLUME_SIZE = "256M"  # The default range of initiator_load.
WORKLOADS = {
    "write_depth_1": ("--queue-depth 1", "p50_us"),
    "write_depth_32": ("--queue-depth 32", "iops"),
    "read_depth_32": ("--queue-depth 32 --read-percent 100", "iops"),
}


def compare_frontends(cluster: LocalCluster, seconds: float) -> Json:
    """Requires the program initiator_load beside the cluster's binary."""
    state_directory = cluster.directory / "node"
    cluster.run(f"volume create volume --size {VOLUME_SIZE}")
    serve = [cluster.binary, *"serve --nvme-tcp 0 --state-directory".split(), str(state_directory)]
    figures = {}
    with start_process(serve, cluster.environment) as server:
        wait_for_path(state_directory / "control.sock", server)
        export = json.loads(
            cluster.run("attach volume --frontend nbd,nvme-tcp --json --state-directory", state_directory)
        )
        connections = {
            "nbd": [f"unix:{export['nbd_socket']}", "--nbd-export", "volume"],
            "nvme_tcp": [
                export["nvme_address"],
                "--subsystem-nqn",
                export["subsystem_nqn"],
                "--host-nqn",
                export["host_nqn"],
            ],
        }
        program = Path(cluster.binary).with_name("initiator_load")
        for workload, (flags, figure) in WORKLOADS.items():
            flags += f" --seconds {seconds}"
            for protocol, arguments in connections.items():
                report = json.loads(subprocess.check_output([program, *arguments, *flags.split()]))
                figures[f"{workload}.{protocol}.{figure}"] = report[figure]
            report = cluster.run_bench(
                f"--clients 1 --volumes 1 --volume-size {VOLUME_SIZE} --distribution uniform {flags}"
            )
            figures[f"{workload}.library.{figure}"] = report[figure]
        cluster.run("volume verify volume")
    return figures

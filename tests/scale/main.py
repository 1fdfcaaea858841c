"""Runs the mission-size scenario on this machine. The last line of output is a JSON summary."""

import argparse
import json
import sys

from harness.cluster import Cluster
from harness.machine import create_work_directory
from harness.network import enter_network_namespace
from scenario import Scenario


def main():
    parser = argparse.ArgumentParser(prog="scripts/test-scale", description=__doc__)
    parser.add_argument("--nodes", type=int, default=1200)
    parser.add_argument("--targets", type=int, default=160)
    parser.add_argument("--volumes", type=int, default=30_000)
    parser.add_argument("--no-encrypt", action="store_true", help="send block data in plain text")
    parser.add_argument("--faults", nargs="+", default=[], help="only these phases, such as cut or rack")
    options = parser.parse_args()
    if options.nodes < 8 or options.targets < 6 or options.volumes < options.nodes:
        parser.error("the scenario needs at least 8 nodes, 6 targets and one volume per node")

    with create_work_directory() as work_directory, enter_network_namespace() as network:
        cluster = Cluster(work_directory, network)
        scenario = Scenario(cluster, options.nodes, options.targets, options.volumes, options.no_encrypt)
        try:
            scenario.run(options.faults)
        finally:
            cluster.close()
    print(json.dumps({"missed_goals": scenario.missed_goals, **scenario.figures}))
    return 1 if scenario.missed_goals else 0


if __name__ == "__main__":
    sys.exit(main())

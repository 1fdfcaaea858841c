"""Injects faults into local clusters under recorded load, and checks the records. Requires root."""

import argparse
import contextlib
import functools
import os
import random
import shutil
import sys
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from harness.cluster import Cluster
from harness.machine import IS_FAST_MACHINE, create_work_directory
from harness.network import enter_network_namespace

from checker import load_events, report_violations
from eviction_scenario import EvictionScenario
from failover_scenario import FailoverScenario
from mutations import check_mutations
from resend_scenario import ResendScenario
from restart_scenarios import DamageScenario, OutageScenario

SCENARIOS = {
    "failover": FailoverScenario,
    "resend": ResendScenario,
    "damage": DamageScenario,
    "outage": OutageScenario,
    "eviction": EvictionScenario,
}
# The drives are much smaller than the volumes, so that their zones are reused.
OVERCOMMIT = 100
FAILURE_DIRECTORY = Path(__file__).resolve().parents[2] / "build" / "independent-failures"


def save_failure_files(name, work_directory):
    """Copies the records and logs, because the work directory is in memory."""
    destination = FAILURE_DIRECTORY / f"{name}-{work_directory.name}"
    for path in work_directory.rglob("*"):
        if path.is_file() and path.name.endswith((".jsonl", "log")):
            copy_path = destination / path.relative_to(work_directory)
            copy_path.parent.mkdir(parents=True, exist_ok=True)
            shutil.copyfile(path, copy_path)
    print(
        f"{name} failed. Its records and logs are in {destination}. TWINBLOCK_KEEP_FILES=1 keeps its drives."
    )


def run_scenario(options, name):
    """Returns the number of violations."""
    with (
        create_work_directory() as work_directory,
        enter_network_namespace() as network,
        contextlib.ExitStack() as on_failure,
    ):
        on_failure.callback(save_failure_files, name, work_directory)
        with contextlib.closing(Cluster(work_directory, network)) as cluster:
            os.environ.update(cluster.get_environment())
            settings = {"drive_size": options.drive_size, "no_encrypt": options.no_encrypt}
            cluster.start(overcommit=OVERCOMMIT, **{**settings, **SCENARIOS[name].cluster_options})
            SCENARIOS[name](cluster).run_steps(options.random_seconds, random.Random(options.seed))
        events = load_events(sorted(work_directory.glob("*.jsonl")))
        violation_count = report_violations(events)
        if violation_count == 0:
            check_mutations(events, "shared")
            on_failure.pop_all()
            print(f"{name} passed.", flush=True)
        return violation_count


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--random-seconds", type=float, default=10, help="duration of the random faults")
    parser.add_argument("--seed", type=int, default=1, help="of the random faults")
    parser.add_argument("--drive-size", default="512M", help="in the scenarios failover and resend")
    parser.add_argument("--no-encrypt", action="store_true", help="send block data in plain text")
    arguments = parser.parse_args()
    with ProcessPoolExecutor(len(arguments.scenarios) if IS_FAST_MACHINE else 1) as executor:
        sys.exit(sum(executor.map(functools.partial(run_scenario, arguments), arguments.scenarios)) > 0)

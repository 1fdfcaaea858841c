"""A volume with one group, and the faults that the tests of maintenance and salvage apply to it."""

import contextlib
import signal

from harness.machine import wait_until
from recovery_support import MIB, fill_volume

VOLUME_BYTES = 4 * MIB


def start_with_one_group(start_cluster, targets=5, copies=2, **options):
    """Returns the cluster, and the targets of the replicas of the filled volume "data"."""
    cluster = start_cluster(targets=targets, groups_per_volume=1, drive_size="256M", **options)
    cluster.create_volume("data", VOLUME_BYTES, copies=copies)
    fill_volume(cluster, "data", VOLUME_BYTES)
    return cluster, cluster.get_replica_targets("data")


def list_replicas(cluster, state):
    replicas = cluster.show_volume("data")["groups"][0]["replicas"]
    return [replica for replica in replicas if replica["state"] == state]


def get_config_path(cluster, target_id):
    return cluster.directory / target_id / "config.toml"


def format_drive(cluster, target_id, **options):
    path, config_path = cluster.get_drive_path(target_id), get_config_path(cluster, target_id)
    return cluster.run("drive", "format", path, config=config_path, force=True, check=False, **options)


def wait_for_problem(cluster, **expected_fields):
    def find_problem():
        problems = cluster.get_status()["problems"]
        return next((problem for problem in problems if expected_fields.items() <= problem.items()), None)

    return wait_until(find_problem, f"the problem {expected_fields}")


def wait_for_target_state(cluster, target_id, state):
    wait_until(lambda: cluster.get_target_status(target_id)["state"] == state, f"{target_id} to be {state}")


def start_targets(cluster, *target_ids):
    for target_id in target_ids:
        cluster.start(only=target_id)
    for target_id in target_ids:
        wait_for_target_state(cluster, target_id, "up")


def terminate_targets(cluster, *target_ids):
    """A clean stop, which also makes the settled state of the last writes durable."""
    cluster.send_signal(signal.SIGTERM, target_ids)
    cluster.wait_for_exit(target_ids)


def prepare_stop(cluster, *arguments, **options):
    """With a configuration file in place of the directory, `target stop` ends no process."""
    return cluster.run("target", "stop", *arguments, cluster=cluster.directory / "client.toml", **options)


def block_copies(cluster, source_id):
    """Drops the large replies of the target to other targets. They stay connected, but copy no block."""
    cluster.network.run_nft(
        "add chain ip faults input { type filter hook input priority 0; }",
        f"add rule ip faults input ip saddr {cluster.get_host(source_id)} ip daddr 127.3.0.0/16 "
        "meta length gt 4096 drop",
    )


@contextlib.contextmanager
def pause_until_down(cluster, target_id):
    cluster.pause(target_id)
    wait_for_target_state(cluster, target_id, "down")
    yield
    cluster.resume(target_id)

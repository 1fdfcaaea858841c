"""Corrupt blocks whose intact copy is on a former replica that the manager has excluded."""

from harness.machine import wait_until
from maintenance_support import start_with_one_group
from recovery_support import MIB, corrupt_pattern, make_block, open_volume


def list_block_problems(cluster):
    problems = cluster.run_json("cluster", "status", check=False)["problems"]
    return [problem for problem in problems if "blocks fail reads" in problem["description"]]


def test_status_names_an_excluded_replica_that_has_the_block(start_cluster):
    cluster, (excluded_id, corrupted_id) = start_with_one_group(start_cluster)
    assert corrupt_pattern(cluster.get_drive_path(corrupted_id), b"data:1;") > 0
    with open_volume(cluster, "data") as handle:
        cluster.network.cut([cluster.get_host(excluded_id)], ["127.3.0.0/16", "127.4.0.0/14"])
        # Makes the node and the mirror contact the target.
        handle.pwrite(make_block("new", 0), MIB)
    (problem,) = wait_until(lambda: list_block_problems(cluster), "the unreadable block")
    assert excluded_id in problem["action"]

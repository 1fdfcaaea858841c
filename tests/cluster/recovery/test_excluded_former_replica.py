"""Corrupt blocks whose intact copy is on a former replica that the manager has excluded."""

from harness.known_issue import expect_defect, known_issue
from maintenance_support import start_with_one_group, wait_for_problem
from recovery_support import MIB, corrupt_pattern, make_block, open_volume


@known_issue("the status names only unreachable drives that may have an unreadable block")
def test_status_names_an_excluded_replica_that_has_the_block(start_cluster):
    cluster, (excluded_id, corrupted_id) = start_with_one_group(start_cluster)
    assert corrupt_pattern(cluster.get_drive_path(corrupted_id), b"data:1;") > 0
    with open_volume(cluster, "data") as handle:
        cluster.network.cut([cluster.get_host(excluded_id)], ["127.3.0.0/16", "127.4.0.0/14"])
        # Makes the node and the mirror contact the target.
        handle.pwrite(make_block("new", 0), MIB)
    problem = wait_for_problem(cluster, cause="lost_blocks")
    with expect_defect():
        assert excluded_id in problem["action"]

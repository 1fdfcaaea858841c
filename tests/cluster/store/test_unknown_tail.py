"""A last commit whose entries one start cannot read."""

from drive_support import flip_bit, list_log_headers
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from maintenance_support import wait_for_problem
from recovery_support import BLOCK_SIZE, make_block, open_volume, start_with_spare_target


def list_last_commit_headers(drive_path):
    """Returns the offsets of the headers of the last commit, and of the records without a change after it."""
    headers = list_log_headers(drive_path)
    last_sequence = max(header.commit_sequence for header in headers)
    return [header.offset_bytes for header in headers if header.commit_sequence == last_sequence]


def test_last_copy_needs_no_confirmation_once_its_last_commit_is_readable(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["data"])
    drive_path = cluster.get_drive_path("target-1")
    with open_volume(cluster, "data") as handle:
        handle.pwrite(make_block("old", 0), 0)
        handle.pwrite(make_block("new", 0), 0)
        cluster.pause("manager-1", "target-1", "target-2")
        cluster.kill("manager-1", "target-1", "target-2")
        header_offsets = list_last_commit_headers(drive_path)

        def toggle_fault_and_start():
            for offset in header_offsets:
                flip_bit(drive_path, offset)
            cluster.start(only="target-1")

        cluster.start(only="manager-1")
        toggle_fault_and_start()
        wait_until(
            lambda: "--accept-torn-blocks" in str(cluster.get_status()["problems"]),
            "the wait for an operator",
        )
        cluster.kill("target-1")
        toggle_fault_and_start()
        cluster.run("target", "drain", "target-2", no_wait=True)  # Ends the wait of a cold start.
        cluster.wait_until_healthy()
        assert handle.pread(BLOCK_SIZE, 0) == make_block("new", 0)


@known_issue("a restored commit ends the wait only if its drive has a witness")
def test_rebooted_mirrors_need_no_confirmation_once_their_last_commits_are_readable(start_cluster):
    cluster = start_cluster(targets=2, groups_per_volume=1)
    target_ids = cluster.list_process_ids("target")
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    handle.pwrite(make_block("last", 0), 0)
    cluster.pause(*target_ids)
    cluster.kill(*target_ids)
    cluster.erase_commit_counters()
    header_offsets = {
        path: list_last_commit_headers(path) for path in map(cluster.get_drive_path, target_ids)
    }

    def toggle_faults_and_start():
        for path, offsets in header_offsets.items():
            for offset in offsets:
                flip_bit(path, offset)
        cluster.start()

    toggle_faults_and_start()
    wait_for_problem(cluster, wait_cause="unknown_tail")
    cluster.kill(*target_ids)
    toggle_faults_and_start()
    wait_until(
        lambda: all("has restored commit" in cluster.read_log(target_id) for target_id in target_ids),
        "the restored commits",
    )
    is_healthy = cluster.run("cluster", "wait", timeout=5, check=False).returncode == 0
    if not is_healthy:
        wait_for_problem(cluster, wait_cause="unknown_tail")
    with expect_defect():
        assert is_healthy

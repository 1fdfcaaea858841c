"""A drain that needs nearly all remaining space is refused, or ends."""

from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from operations_support import get_problems
from recovery_support import MIB

TARGET_COUNT = 5
VOLUME_NAMES = ("a", "b", "c")
# The placement is random. The third attempt usually shows the defect.
ATTEMPT_COUNT = 40


def wait_for_drain_result(cluster, target_ids):
    def get_result():
        if "drain_blocked" in get_problems(cluster):
            return "blocked"
        states = {cluster.get_target_status(target_id)["state"] for target_id in target_ids}
        return states == {"drained"} and "drained"

    return wait_until(get_result, "the end of the drain")


def list_drain_results(start_cluster, restarts_manager):
    """Ends with the first drain that is blocked."""
    cluster = start_cluster(targets=TARGET_COUNT, drive_size="1G", shards=1)
    drive_bytes = cluster.get_target_status("target-1")["drives"][0]["capacity_bytes"]
    # Two copies of all volumes take 98% of the three drives that remain.
    size_mib = int(drive_bytes * 3 * 0.98 / 2 / len(VOLUME_NAMES)) // MIB
    results = []
    for attempt in range(ATTEMPT_COUNT):
        for name in VOLUME_NAMES:
            cluster.create_volume(name, f"{size_mib}M")
        target_ids = [f"target-{index % TARGET_COUNT + 1}" for index in (attempt, attempt + 1)]
        if cluster.run("target", "drain", *target_ids, no_wait=True, check=False).returncode == 0:
            if restarts_manager:
                cluster.kill("manager-1")
                cluster.start()
            results.append(wait_for_drain_result(cluster, target_ids))
            if results[-1] == "blocked":
                break
        for name in VOLUME_NAMES:
            cluster.run("volume", "delete", name)
        for target_id in target_ids:
            cluster.run("target", "resume", target_id)
        cluster.wait_until_healthy()
    return results


def test_accepted_drain_of_two_targets_ends(start_cluster):
    assert set(list_drain_results(start_cluster, restarts_manager=False)) == {"drained"}


@known_issue("a new leader lacks the plan with which the drain was accepted")
def test_accepted_drain_of_two_targets_ends_under_a_new_leader(start_cluster):
    results = list_drain_results(start_cluster, restarts_manager=True)
    with expect_defect():
        assert "blocked" not in results

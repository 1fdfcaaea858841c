"""`start_drained` and `target test`: a new server is checked before it serves."""

import json

from harness.known_issue import expect_defect, known_issue
from maintenance_support import get_config_path, start_targets, wait_for_target_state
from operations_support import ApiClient, assert_refused, edit_config


def start_with_drained_target(start_cluster):
    """`cluster up` starts each target that it creates, so the manager has to forget target-4 first."""
    cluster = start_cluster(targets=4, drives=2)
    cluster.kill("target-4")
    wait_for_target_state(cluster, "target-4", "down")
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    assert api.send_request("POST", "/v1/targets/target-4/remove", {})[0] == 200
    edit_config(get_config_path(cluster, "target-4"), start_drained=True)
    cluster.start()
    wait_for_target_state(cluster, "target-4", "drained")
    return cluster


def count_replicas(cluster):
    return sum(drive["replica_count"] for drive in cluster.get_target_status("target-4")["drives"])


def test_target_starts_drained_once(start_cluster):
    cluster = start_with_drained_target(start_cluster)
    cluster.create_volume("first")
    cluster.run("cluster", "rebalance")
    assert count_replicas(cluster) == 0
    cluster.run("target", "resume", "target-4")
    cluster.kill("target-4")
    start_targets(cluster, "target-4")
    cluster.create_volume("second")
    assert count_replicas(cluster) > 0


def test_target_test_names_a_slow_link(start_cluster):
    cluster = start_with_drained_target(start_cluster)
    with cluster.network.limit_links([f"dst {cluster.get_host('target-4')}"], 20):
        result = cluster.run("target", "test", "target-4", "--json", check=False)
    report = json.loads(result.stdout.splitlines()[0])
    assert (result.returncode, report["is_passed"]) == (1, False)
    checks = report["target_checks"]
    assert [check["latency_us"] > 0 for check in checks if check["kind"] == "drive"] == [True, True]
    incoming_link = next(check for check in checks if check["kind"] == "incoming link")
    assert incoming_link["failure"]
    assert 10e6 < 8 * incoming_link["bytes_per_second"] < 30e6


def test_target_test_refuses_an_unknown_or_stopped_target(cluster):
    assert_refused(cluster.run("target", "test", "target-9", check=False), "does not exist")
    cluster.run("target", "stop", "target-1")
    assert_refused(cluster.run("target", "test", "target-1", check=False), "is down")


@known_issue("start_drained also drains the replacement of the last drive of a target that has served")
def test_start_drained_has_no_effect_on_a_later_replacement(start_cluster):
    cluster = start_with_drained_target(start_cluster)
    cluster.run("target", "resume", "target-4")
    cluster.create_volume("data")
    paths = [cluster.get_drive_path("target-4", number) for number in (1, 2, 3)]
    for path in paths[:2]:
        cluster.run("drive", "drain", "target-4", path)
    cluster.run("drive", "replace", "target-4", paths[0], paths[2], size="1G")
    drives = cluster.get_target_status("target-4")["drives"]
    (state,) = [drive["state"] for drive in drives if drive["path"] == str(paths[2])]
    with expect_defect():
        assert state == "up"

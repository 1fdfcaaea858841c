"""A planned stop changes all its targets or none, and defers only the rebuild of its own copies."""

from harness.machine import TWINBLOCK, wait_until
from maintenance_support import (
    list_replicas,
    pause_until_down,
    prepare_stop,
    start_with_one_group,
)
from operations_support import assert_refused


def test_rack_stop_places_no_replacement_in_that_rack(start_cluster):
    cluster = start_cluster(targets=6, racks=3, groups_per_volume=32, drive_size="256M")
    cluster.create_volume("data", "32M")
    epochs = [group["epoch"] for group in cluster.show_volume("data")["groups"]]
    cluster.run("target", "stop", rack="rack-1")
    new_epochs = [group["epoch"] for group in cluster.show_volume("data")["groups"]]
    assert max(new_epoch - epoch for new_epoch, epoch in zip(new_epochs, epochs)) == 1


def test_stop_is_refused_for_a_last_copy_on_a_silent_target(start_cluster):
    cluster, (stopped_id, mirror_id) = start_with_one_group(start_cluster)
    cluster.run("target", "stop", stopped_id)
    with pause_until_down(cluster, mirror_id):
        assert_refused(prepare_stop(cluster, mirror_id, check=False), "last in_sync copy")


def test_refused_or_failed_stop_keeps_a_drain(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster, drives=2)
    first_id = min(target_ids)
    drive = min(cluster.get_target_status(first_id)["drives"], key=lambda drive: drive["replica_count"])
    cluster.run("drive", "drain", first_id, drive["uuid"])

    def list_states():
        target = cluster.get_target_status(first_id)
        return target["state"], sorted(drive["state"] for drive in target["drives"])

    assert_refused(cluster.run("target", "stop", *target_ids, check=False), "last in_sync copy")
    assert list_states() == ("up", ["drained", "up"])
    assert cluster.get_status()["health"] == "ok"
    assert_refused(
        cluster.run("target", "stop", first_id, exec="false", check=False), "--exec command failed"
    )
    assert list_states() == ("up", ["drained", "up"])


def test_stop_defers_no_rebuild_of_another_target(start_cluster):
    cluster, (stopped_id, dead_id, _) = start_with_one_group(start_cluster, copies=3)
    cluster.run("target", "stop", stopped_id, defer="2h")
    cluster.kill(dead_id)
    cluster.wait_until_removed(dead_id, "data")
    wait_until(lambda: len(list_replicas(cluster, "in_sync")) == 2, "the rebuild", timeout_seconds=30)
    wait_until(
        lambda: cluster.get_status()["rebuild"]["state"] == "deferred", "the deferral of the third copy"
    )


def test_deferral_ends_when_the_replacement_is_lost(start_cluster):
    cluster, (stopped_id, _) = start_with_one_group(start_cluster)
    cluster.run("target", "stop", stopped_id, defer="2h")
    cluster.kill(list_replicas(cluster, "syncing")[0]["target"])
    cluster.wait_until_healthy(timeout_seconds=30)


def test_cluster_stop_fails_while_a_group_may_serve_io(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster, targets=2)
    cluster.network.cut([cluster.get_host("manager-1")], [cluster.get_host(name) for name in target_ids])
    assert_refused(cluster.run("cluster", "stop", check=False), "may still serve IO")


def test_cluster_stop_takes_no_closed_connection_for_an_exit(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster, targets=2)
    # To the manager, this equals a reset by a firewall.
    cluster.kill(*target_ids)
    assert_refused(cluster.run("cluster", "stop", check=False), "may still serve IO")


def test_rolling_restart_includes_a_target_that_was_silent_at_its_start(start_cluster):
    cluster = start_cluster(targets=3, drive_size="256M")
    manager_pid, target_pid = cluster.get_pid("manager-1"), cluster.get_pid("target-3")
    with pause_until_down(cluster, "target-3"):
        restart = cluster.spawn("restart", [TWINBLOCK, "cluster", "restart"])
        wait_until(lambda: "restarting" in restart.stderr_path.read_text(), "the first restart")
    assert restart.wait() == 0
    assert cluster.get_pid("manager-1") != manager_pid
    assert (
        cluster.get_pid("target-3") != target_pid
        or "planned stop: target-3" in restart.stdout_path.read_text()
    )

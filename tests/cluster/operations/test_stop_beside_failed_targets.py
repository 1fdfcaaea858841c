"""A planned stop or restart is refused, or keeps the cluster in service, while other faults last."""

from maintenance_support import start_with_one_group, wait_for_target_state
from metadata_support import start_processes
from operations_support import assert_refused, edit_config, get_problems
from recovery_support import MIB, fill_volume

VOLUME_BYTES = 64 * MIB


def test_stop_keeps_the_majority_during_the_rebuild_of_two_targets(start_cluster):
    cluster = start_cluster(targets=5, drive_size="512M", shards=1)
    target_ids = cluster.list_process_ids("target")
    cluster.kill(*target_ids)
    for target_id in target_ids:
        edit_config(cluster.directory / target_id / "config.toml", max_recovery_mib_per_second=1)
    start_processes(cluster, *target_ids)
    cluster.wait_until_healthy()
    for name in ("first", "second"):
        fill_volume(cluster, cluster.create_volume(name, VOLUME_BYTES, stripe_width=1), VOLUME_BYTES)
    first_ids, second_ids = map(cluster.get_replica_targets, ("first", "second"))
    (idle_id,) = set(target_ids) - {*first_ids, *second_ids}
    cluster.kill(first_ids[0], second_ids[0])
    cluster.wait_until_removed(first_ids[0], "first")
    cluster.wait_until_removed(second_ids[0], "second")
    assert "no_quorum" not in get_problems(cluster)

    if cluster.run("target", "stop", idle_id, check=False).returncode == 0:
        wait_for_target_state(cluster, idle_id, "down")
    problems = get_problems(cluster)
    assert "no_quorum" not in problems


def test_restart_of_a_silent_target_with_a_last_copy_is_refused(start_cluster):
    cluster, (stopped_id, last_id) = start_with_one_group(start_cluster, targets=4)
    cluster.run("target", "stop", stopped_id)
    assert_refused(cluster.run("target", "restart", last_id, check=False), "last in_sync copy")
    cluster.network.cut([cluster.get_host(last_id)], [cluster.get_host("manager-1")])
    wait_for_target_state(cluster, last_id, "down")
    assert_refused(cluster.run("target", "stop", last_id, check=False), "last in_sync copy")

    previous_pid = cluster.get_pid(last_id)
    cluster.run("target", "restart", last_id, timeout=1, check=False)
    current_pid = cluster.get_pid(last_id)
    assert current_pid == previous_pid

"""A volume of which only some groups have forked, or most within one epoch."""

from maintenance_support import wait_for_problem
from metadata_support import connect_all_targets, force_recovery_without, wait_for_running_targets
from operations_support import assert_refused
from recovery_support import BLOCK_SIZE, MIB, make_block, open_volume

VOLUME_BYTES = 64 * MIB
OFFSETS = range(0, VOLUME_BYTES, 61 * BLOCK_SIZE)  # A prime stride reaches every group.


def write_label(cluster, label):
    with open_volume(cluster, "data") as handle:
        for offset_bytes in OFFSETS:
            handle.pwrite(make_block(label, 0), offset_bytes)


def read_labels(cluster):
    with open_volume(cluster, "data") as handle:
        return {handle.pread(BLOCK_SIZE, offset_bytes).decode().split(":")[0] for offset_bytes in OFFSETS}


def test_set_aside_serves_no_mixture_of_two_histories(start_cluster):
    cluster = start_cluster(targets=3, groups_per_volume=16, drive_size="256M")
    cluster.create_volume("data", VOLUME_BYTES)
    write_label(cluster, "initial")
    cluster.start(targets=4, drive_size="256M")
    wait_for_running_targets(cluster, 4)
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    cluster.wait_until_healthy()
    write_label(cluster, "current")

    force_recovery_without(cluster, "target-1", ["target-3", "target-4"])
    write_label(cluster, "outdated")

    connect_all_targets(cluster)
    result = cluster.run("cluster", "recover-metadata", set_aside="target-1,target-2")
    assert "mix both histories" not in result.stdout
    wait_for_running_targets(cluster, 4)
    problem = wait_for_problem(cluster, wait_cause="incomplete_recovery")
    assert "bring back" not in problem["action"], "all targets are running"
    cluster.run("cluster", "confirm-metadata", accept_unproven_groups=True)
    cluster.run("cluster", "confirm-drives")
    cluster.wait_until_healthy()
    assert read_labels(cluster) == {"current"}


def test_set_aside_serves_no_mixture_if_one_group_has_not_forked(start_cluster):
    cluster = start_cluster(targets=4, groups_per_volume=2, drive_size="4G")
    cluster.create_volume("data", VOLUME_BYTES)
    write_label(cluster, "initial")
    former_id = cluster.get_replica_targets("data", 0)[0]
    cluster.start(targets=5, drive_size="4G")
    wait_for_running_targets(cluster, 5)
    cluster.kill(former_id)
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    current_ids = cluster.get_replica_targets("data", 0)
    assert len(cluster.show_volume("data")["groups"]) == 2
    assert set(current_ids).isdisjoint(cluster.get_replica_targets("data", 1))
    write_label(cluster, "current")

    outdated_ids = force_recovery_without(cluster, former_id, current_ids)
    write_label(cluster, "outdated")

    connect_all_targets(cluster)
    command = ["cluster", "recover-metadata", "--set-aside", ",".join(outdated_ids)]
    assert_refused(cluster.run(*command, check=False), "data; pass --accept-mixed-volumes")
    assert "1 may mix both histories: data" in cluster.run(*command, accept_mixed_volumes=True).stdout
    cluster.wait_until_healthy()
    assert read_labels(cluster) == {"current", "outdated"}


def test_set_aside_refuses_different_histories_in_two_groups(start_cluster):
    cluster = start_cluster(targets=2, groups_per_volume=2, drive_size="4G")
    cluster.create_volume("data", VOLUME_BYTES)
    first_id, second_id = [group["group_id"] for group in cluster.show_volume("data")["groups"]]
    cluster.start(targets=4, drive_size="4G")
    wait_for_running_targets(cluster, 4)
    cluster.run("target", "drain", "target-4")
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    cluster.wait_until_healthy()
    write_label(cluster, "current")
    force_recovery_without(cluster, "target-1", ["target-2", "target-3"])
    write_label(cluster, "outdated")

    connect_all_targets(cluster)
    entries = f"{first_id}:target-1,{first_id}:target-4,{second_id}:target-2,{second_id}:target-3"
    result = cluster.run("cluster", "recover-metadata", set_aside=entries, check=False)
    assert_refused(result, "--accept-mixed-volumes")
    cluster.run("cluster", "recover-metadata", set_aside="target-1,target-4")
    cluster.wait_until_healthy()
    assert read_labels(cluster) == {"current"}

"""Overcommitted pools that fill unevenly, or lack the space for a rebuild or drain."""

import errno
import time

from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from operations_support import edit_config
from recovery_support import MIB, check_pattern, get_error_number, open_volume, write_pattern


def list_used_fractions(cluster):
    targets = [target for target in cluster.get_status()["targets"] if target["state"] == "up"]
    return [drive["used_bytes"] / drive["capacity_bytes"] for target in targets for drive in target["drives"]]


def is_only_blocked_rebuild_left(cluster):
    problems = str(cluster.get_status()["problems"])
    return "rebuild is blocked" in problems and "being rebuilt" not in problems


def write_at_fixed_rate(handle, label, size_bytes):
    """8 MiB/s fill 14% of a 64 MiB drive per second, which is over 10 times the rate of a real drive."""
    for offset_bytes in range(0, size_bytes, MIB):
        write_pattern(handle, label, MIB, offset_bytes)
        time.sleep(1 / 8)


def test_blocked_rebuild_leaves_space_for_overwrites(start_cluster):
    cluster = start_cluster(targets=3, drive_size="128M", overcommit=3)
    cluster.create_volume("thin", size="256M")
    with open_volume(cluster, "thin") as handle:
        write_pattern(handle, "old", 132 * MIB)
        wait_until(lambda: sum(list_used_fractions(cluster)) > 2.1, "the usage reports")
        refusal = cluster.run("target", "drain", "target-1", "--no-wait", check=False)
        assert refusal.returncode == 1 and "lack the space" in refusal.stderr

        cluster.kill("target-1")
        wait_until(lambda: is_only_blocked_rebuild_left(cluster), "the blocked rebuild")
        write_pattern(handle, "new", 8 * MIB)
        check_pattern(handle, "old", 124 * MIB, 8 * MIB)

        cluster.start()
        cluster.wait_until_healthy()
        check_pattern(handle, "new", 8 * MIB)
    cluster.verify_volume("thin")


def open_volumes_of_first_target(cluster):
    """Returns a handle by name. The volumes together exceed the drive of target-1."""
    names = [cluster.create_volume(f"thin-{index}", size="8M") for index in range(20)]
    names = [name for name in names if "target-1" in cluster.get_replica_targets(name)]
    assert len(names) * 8 > 64
    server = cluster.serve(*names)
    return {name: connect_nbd(server.get_uri(name)) for name in names}


def test_data_moves_off_a_filling_drive(start_cluster):
    cluster = start_cluster(targets=4, drive_size="64M", overcommit=8, groups_per_volume=1)
    handles = open_volumes_of_first_target(cluster)
    for name, handle in handles.items():
        write_at_fixed_rate(handle, name, 8 * MIB)
    wait_until(lambda: cluster.get_status()["used_bytes"] >= 2 * len(handles) * 8 * MIB, "the usage reports")
    wait_until(lambda: max(list_used_fractions(cluster)) < 0.83, "the moves")
    for name, handle in handles.items():
        check_pattern(handle, name, 8 * MIB)


@known_issue("a write does not wait for the moves off its full drive")
def test_writer_that_is_faster_than_the_moves_gets_space(start_cluster):
    cluster = start_cluster(targets=4, drive_size="64M", overcommit=8, groups_per_volume=1)
    target_ids = cluster.list_process_ids("target")
    cluster.kill(*target_ids)
    for target_id in target_ids:
        edit_config(cluster.directory / target_id / "config.toml", max_recovery_mib_per_second=1)
    cluster.start()
    cluster.wait_until_healthy()
    handles = open_volumes_of_first_target(cluster)
    error_number = get_error_number(lambda: [write_pattern(handles[name], name, 8 * MIB) for name in handles])
    assert error_number in (0, errno.ENOSPC)
    assert min(list_used_fractions(cluster)) < 0.8
    with expect_defect():
        assert error_number == 0

"""The scrub finds damage that no read and no cache shows."""

import signal

import pytest

from drive_support import find_log_header, flip_bit, get_checkpoint_offset, get_map_page_offset
from harness.machine import wait_until
from harness.media import attach_loop_device
from operations_support import edit_config, get_problems, wait_for_problem
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_volume,
    corrupt_pattern,
    fill_volume,
    make_block,
    open_volume,
    start_with_spare_target,
)

TARGET = "target-1"
MIRRORS = (TARGET, "target-2")


def wait_for_log(cluster, target_id, text):
    wait_until(lambda: text in cluster.read_log(target_id), f"{text!r} from {target_id}", 20)


def restart_target(cluster, **settings):
    cluster.send_signal(signal.SIGTERM, [TARGET])
    cluster.wait_for_exit([TARGET])
    edit_config(cluster.directory / TARGET / "config.toml", **settings)
    cluster.start()
    cluster.wait_until_healthy()


def get_log_record_offset(path):
    return find_log_header(path, b"first-write").offset_bytes


@pytest.mark.parametrize("get_offset", [get_map_page_offset, get_checkpoint_offset, get_log_record_offset])
def test_damaged_metadata_is_rewritten_before_a_restart_needs_it(start_cluster, get_offset):
    cluster = start_cluster(targets=2, scrub_period=1)
    fill_volume(cluster, cluster.create_volume("data"), MIB)
    for target_id in MIRRORS:
        wait_until(lambda: get_checkpoint_offset(cluster.get_drive_path(target_id)), "the idle checkpoint")
    with open_volume(cluster, "data") as handle:
        for label in ("first-write", "second-write"):
            handle.pwrite(make_block(label, 0), MIB)
    for target_id in MIRRORS:
        path = cluster.get_drive_path(target_id)
        checkpoint_offset = get_checkpoint_offset(path)
        flip_bit(path, get_offset(path) + 24)
        wait_for_log(cluster, target_id, "is rewritten from memory")
        wait_until(lambda: get_checkpoint_offset(path) != checkpoint_offset, "the rewrite")
    cluster.kill(*MIRRORS)
    cluster.start()
    cluster.wait_until_healthy(20)
    check_volume(cluster, "data", MIB)


@pytest.mark.parametrize("scrub_period_seconds", [1, 1_000_000], ids=["scrub", "verify"])
def test_page_cache_hides_no_corruption(start_cluster, exit_stack, scrub_period_seconds):
    cluster = start_cluster(targets=2, drive_size="256M", scrub_period=scrub_period_seconds)
    path = cluster.get_drive_path(TARGET)
    device_path = exit_stack.enter_context(attach_loop_device(path))
    cluster.create_volume("data", "16M")
    restart_target(cluster, drives=[str(device_path)], buffered_io=True)
    fill_volume(cluster, "data", MIB)
    assert corrupt_pattern(path, b"data:250;") == 1
    if scrub_period_seconds > 1:
        cluster.run("volume", "verify", "data", check=False)
    wait_for_log(cluster, TARGET, "restored from another replica")


def start_with_corrupted_drive(start_cluster, recovery_mib_per_second):
    cluster = start_cluster(targets=2)
    fill_volume(cluster, cluster.create_volume("data"), 8 * MIB)
    restart_target(cluster, max_recovery_mib_per_second=recovery_mib_per_second)
    assert corrupt_pattern(cluster.get_drive_path(TARGET), b"data:") >= 8 * MIB // BLOCK_SIZE
    check_volume(cluster, "data", 2 * MIB)
    assert wait_for_problem(cluster, "drive_corrupted")["targets"] == [TARGET]
    return cluster


def test_mirror_of_a_corrupted_drive_is_not_stopped(start_cluster):
    cluster = start_with_corrupted_drive(start_cluster, 2)
    result = cluster.run("target", "stop", "target-2", check=False)
    assert result.returncode == 1 and "last intact copy" in result.stderr
    check_volume(cluster, "data", 8 * MIB)


def test_drive_with_mass_corruption_is_reported_and_restored(start_cluster):
    cluster = start_with_corrupted_drive(start_cluster, 8)
    wait_until(lambda: "drive_corrupted" not in get_problems(cluster), "the end of the scrub")
    cluster.verify_volume("data")


def test_replicas_leave_a_drive_whose_repairs_do_not_last(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["data"], scrub_period=1)
    fill_volume(cluster, "data", MIB)

    def corrupt_drive_and_check_replicas():
        corrupt_pattern(cluster.get_drive_path(TARGET), b"data:")
        groups = cluster.run_json("volume", "show", "data")["groups"]
        return all(replica["target"] != TARGET for group in groups for replica in group["replicas"])

    wait_until(corrupt_drive_and_check_replicas, "the move", 30)
    cluster.kill("target-2")
    check_volume(cluster, "data", MIB)

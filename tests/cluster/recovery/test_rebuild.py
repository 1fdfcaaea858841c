"""Rebuild, rejoin and salvage on real processes."""

import random
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
import pytest

from harness.history import History
from harness.machine import TWINBLOCK, scale_load, wait_until
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_pattern,
    check_volume,
    fill_volume,
    get_received_bytes,
    hold_copy_after,
    make_block,
    open_volume,
    start_with_spare_target,
    wait_for_held_copy,
    write_pattern,
)

FILL_BYTES = 64 * MIB
WRITE_MIX = {"write_weight": 45, "sector_write_weight": 20, "discard_weight": 10, "sector_discard_weight": 5}


def start_large_cluster(start_cluster):
    """Returns a cluster in which target-1 holds 40 TB of provisioned space, most of it never written."""
    cluster = start_cluster(targets=4, drives=10, drive_size="4T", overcommit=2, log_size="16M")
    for index in range(37):
        cluster.create_volume(f"volume-{index}", "2T")
    drives = cluster.get_target_status("target-1")["drives"]
    assert sum(drive["provisioned_bytes"] for drive in drives) >= 39e12
    return cluster


def run_on_volumes(function, cluster, volume_names, size_bytes):
    with ThreadPoolExecutor(len(volume_names)) as executor:
        list(executor.map(lambda volume_name: function(cluster, volume_name, size_bytes), volume_names))


@pytest.mark.slow
@pytest.mark.exclusive
def test_rebuild_of_a_40_tb_target_under_64_writers(start_cluster):
    cluster = start_large_cluster(start_cluster)
    filled_names = [f"volume-{index}" for index in range(1, 7)]
    fill_bytes = scale_load(1024, minimum=32) * MIB
    run_on_volumes(fill_volume, cluster, filled_names, fill_bytes)
    history = History(cluster, "volume-0", block_count=4096)
    recorder = history.start_recorder("writer", nodes=64, rate=scale_load(100, minimum=10), **WRITE_MIX)
    time.sleep(1)
    used_bytes = sum(drive["used_bytes"] for drive in cluster.get_target_status("target-1")["drives"])
    cluster.kill("target-1")
    cluster.wait_until_healthy()
    recorder.stop_without_errors()
    received_bytes = sum(target["recovery_bytes_received"] for target in cluster.get_status()["targets"])
    print(f"target-1 held {used_bytes} bytes; the rebuild received {received_bytes}")
    assert used_bytes >= fill_bytes and received_bytes < 1.1 * used_bytes + 32 * MIB
    history.check()

    # Without a second original target, many reads come from a rebuilt copy alone.
    cluster.kill("target-2")
    cluster.wait_until_removed("target-2", "volume-0")
    history.read_back()
    history.check_linearizability()
    run_on_volumes(check_volume, cluster, filled_names, fill_bytes)


def test_rejoin_receives_bytes_in_proportion_to_the_changes(start_cluster):
    """With two targets nothing could be written meanwhile, so a third takes the writes but cannot copy."""
    cluster = start_with_spare_target(start_cluster, [], drive_size="8T", log_size="16M")
    cluster.kill("target-3")
    cluster.create_volume("volume", "2T")
    fill_bytes = scale_load(1024, minimum=128) * MIB
    fill_volume(cluster, "volume", fill_bytes)
    cluster.start()
    wait_until(lambda: cluster.get_target_status("target-3")["state"] == "up", "target-3")
    hold_copy_after(cluster, "target-2", "target-3", 1)

    changed_blocks = random.Random(1).sample(range(fill_bytes // BLOCK_SIZE), 1000)
    with open_volume(cluster, "volume") as handle:
        time.sleep(1)
        cluster.kill("target-1")
        for block in changed_blocks:
            handle.pwrite(make_block("changed", block), block * BLOCK_SIZE)
        time.sleep(10)
        cluster.start()
        cluster.wait_until_healthy()
        cluster.network.heal()
    # The counter arrives with the heartbeats.
    wait_until(
        lambda: get_received_bytes(cluster, "target-1") >= len(changed_blocks) * BLOCK_SIZE, "the count"
    )
    time.sleep(0.5)
    received_bytes = get_received_bytes(cluster, "target-1")
    print(f"{len(changed_blocks) * BLOCK_SIZE} bytes changed; the rejoin received {received_bytes}")
    assert 1 <= received_bytes / (len(changed_blocks) * BLOCK_SIZE) < 1.5
    cluster.verify_volume("volume")


def start_held_rebuild(start_cluster, held_bytes):
    """Under load, kills target-1 and holds the copy from target-2 to target-3 after `held_bytes`."""
    cluster = start_with_spare_target(start_cluster, ["recorded", "filled"])
    fill_volume(cluster, "filled", FILL_BYTES)
    history = History(cluster, "recorded", block_count=4096)
    recorder = history.start_recorder("writer", nodes=4, **WRITE_MIX)
    recorder.wait_for_writes()
    hold_copy_after(cluster, "target-2", "target-3", held_bytes)
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "filled")
    wait_for_held_copy(cluster, "target-3", held_bytes - 1)
    return cluster, history, recorder


def continue_without_majority(cluster):
    wait_until(
        lambda: "confirm-metadata" in str(cluster.get_status()["problems"]), "the loss of the majority"
    )
    cluster.run("cluster", "confirm-metadata")


def check_rebuilt_copy_alone(cluster, history):
    history.check()
    cluster.kill("target-2")
    continue_without_majority(cluster)
    history.read_back()
    history.check_linearizability()
    check_volume(cluster, "filled", FILL_BYTES)


@pytest.mark.sanitizer
@pytest.mark.all_media
def test_writes_race_a_copy_that_is_held_in_the_network(start_cluster):
    cluster, history, recorder = start_held_rebuild(start_cluster, 4 * MIB)
    time.sleep(3)
    cluster.network.heal()
    cluster.wait_until_healthy()
    recorder.stop_without_errors()
    check_rebuilt_copy_alone(cluster, history)


@pytest.mark.parametrize("held_bytes", [1, FILL_BYTES // 2, FILL_BYTES], ids=["start", "middle", "end"])
@pytest.mark.parametrize("process_id", ["target-2", "target-3", "manager-1"])
def test_rebuild_survives_a_pause_and_a_kill(start_cluster, process_id, held_bytes):
    cluster, history, recorder = start_held_rebuild(start_cluster, held_bytes)
    cluster.pause(process_id)
    time.sleep(1.5)
    cluster.resume(process_id)
    time.sleep(0.5)
    cluster.kill(process_id)
    cluster.network.heal()
    cluster.start(only=process_id)
    cluster.wait_until_healthy()
    recorder.stop()
    check_rebuilt_copy_alone(cluster, history)


def test_half_built_copy_never_serves(start_cluster):
    cluster, history, recorder = start_held_rebuild(start_cluster, FILL_BYTES // 2)
    reader = cluster.serve("filled", mode="read-only")
    recorder.process.kill()
    cluster.kill("manager-1", "target-2", "target-3")
    cluster.network.heal()
    for process_id in ("manager-1", "target-3"):
        cluster.start(only=process_id)
    handle = nbd.NBD()
    handle.connect_uri(reader.get_uri())
    with pytest.raises(nbd.Error):
        handle.pread(BLOCK_SIZE, 0)
    assert cluster.get_status()["health"] == "unavailable"
    cluster.start(only="target-2")
    check_rebuilt_copy_alone(cluster, history)


def test_salvage_shows_its_progress(start_cluster):
    cluster = start_with_spare_target(start_cluster, ["volume"])
    fill_volume(cluster, "volume", 16 * MIB)
    hold_copy_after(cluster, "target-2", "target-3", 1)
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "volume")
    cluster.kill("target-2")
    cluster.start(only="target-1")
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the loss of the last complete copy")
    cluster.network.cut([cluster.get_host("target-1")], [cluster.get_host("target-3")])
    salvage = cluster.spawn("salvage", [TWINBLOCK, "volume", "salvage", "volume"])
    wait_until(
        lambda: salvage.assert_running() or "groups remain" in salvage.stderr_path.read_text(), "the progress"
    )
    cluster.network.heal()
    assert salvage.wait() == 0
    check_volume(cluster, "volume", 16 * MIB)


@pytest.mark.parametrize("has_former_copy", [True, False])
def test_salvage_keeps_every_write_acknowledged_while_degraded(start_cluster, has_former_copy):
    cluster = start_with_spare_target(start_cluster, ["volume"])
    fill_volume(cluster, "volume", 16 * MIB)
    hold_copy_after(cluster, "target-2", "target-3", 1)
    server = cluster.serve("volume", node="writer")
    handle = nbd.NBD()
    handle.connect_uri(server.get_uri())
    cluster.kill("target-1")
    write_pattern(handle, "degraded", 4 * MIB, 4 * MIB)
    handle.trim(MIB, 8 * MIB)
    cluster.kill("target-2")
    cluster.get_drive_path("target-2").unlink()
    cluster.network.heal()
    if has_former_copy:
        cluster.start(only="target-1")
        wait_until(lambda: cluster.get_target_status("target-1")["state"] == "up", "target-1")
    else:
        continue_without_majority(cluster)
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the loss of the last complete copy")

    lost_id = None if has_former_copy else "target-1"
    lost_ranges = cluster.run_json("volume", "salvage", "volume", assume_lost=lost_id)["lost_ranges"]
    check_pattern(handle, "degraded", 4 * MIB, 4 * MIB)
    assert handle.pread(MIB, 8 * MIB) == bytes(MIB)
    if has_former_copy:
        assert lost_ranges == []
        check_pattern(handle, "volume", 4 * MIB)
        check_pattern(handle, "volume", 7 * MIB, 9 * MIB)
    else:
        assert sum(entry["size_bytes"] for entry in lost_ranges) == (256 - 5) * MIB
        with pytest.raises(nbd.Error):
            handle.pread(BLOCK_SIZE, 0)
        cluster.kill("manager-1")
        cluster.start(only="manager-1")
        cluster.start(only="target-1")
        cluster.wait_until_healthy()
        assert cluster.run_json("volume", "salvage", "volume")["unlisted_volume_names"] == ["volume"]
        expected_ranges = [
            {"offset_bytes": 0, "size_bytes": 4 * MIB},
            {"offset_bytes": 9 * MIB, "size_bytes": 247 * MIB},
        ]
        assert cluster.run_json("volume", "verify", "volume")["lost_ranges"] == expected_ranges
        write_pattern(handle, "rewritten", MIB)
        check_pattern(handle, "rewritten", MIB)
        expected_ranges[0] = {"offset_bytes": MIB, "size_bytes": 3 * MIB}
        assert cluster.run_json("volume", "verify", "volume")["lost_ranges"] == expected_ranges
    cluster.wait_until_healthy()
    cluster.verify_volume("volume")

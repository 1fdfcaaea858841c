"""A client is paused or cut off for 30 s, with writes queued in its memory, its sockets and the network."""

import subprocess
import time

import pytest

from harness.history import History
from harness.machine import wait_until

OUTAGE_SECONDS = 30
WRITES_ONLY = {"read_weight": 0, "compare_and_write_weight": 0}


def begin_outage(cluster, recorder, fault):
    """Dropping only the client's packets leaves its writes in TCP's retransmission queue."""
    cluster.network.cut([recorder.host], one_way=fault == "pause")
    if fault == "pause":
        time.sleep(0.1)
        recorder.process.pause()
    return time.monotonic()


def end_outage(cluster, recorder, start):
    time.sleep(max(0, start + OUTAGE_SECONDS - time.monotonic()))
    cluster.network.heal()
    recorder.process.resume()


def start_stale_writer(history, mode):
    recorder = history.start_recorder("stale", mode=mode, queue_depth=64, rate=20_000, **WRITES_ONLY)
    time.sleep(0.5)
    return recorder


def overwrite(history, mode):
    recorder = history.start_recorder("fresh", mode=mode, preempt=mode == "exclusive", queue_depth=8)
    time.sleep(2)
    recorder.stop_without_errors()


def has_unsent_data(host):
    sockets = subprocess.run(["ss", "-Htn", "src", host], capture_output=True, text=True, check=True).stdout
    return any(int(line.split()[2]) > 1000 for line in sockets.splitlines())


def assert_fenced(recorder):
    recorder.wait_until_fenced()
    wait_until(lambda: not has_unsent_data(recorder.host), "the delivery of the held writes", 90, 0.5)
    time.sleep(1)
    summary = recorder.stop()
    assert summary["fenced_attachments"] == 1 and summary["error_count"] > 0, summary


@pytest.mark.parametrize("fault", ["pause", "cut"])
@pytest.mark.parametrize("mode", ["exclusive", "shared"])
@pytest.mark.slow
def test_stale_writes_are_refused(cluster, mode, fault):
    history = History(cluster, cluster.create_volume("data"), block_count=256)
    stale = start_stale_writer(history, mode)
    start = begin_outage(cluster, stale, fault)
    if mode == "shared":
        wait_until(lambda: not cluster.show_volume("data")["attachments"], "the automatic fence")
    overwrite(history, mode)
    history.read_back()
    end_outage(cluster, stale, start)
    assert_fenced(stale)
    history.check()


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
@pytest.mark.slow
def test_stale_writes_are_refused_by_restarted_targets_without_a_manager(cluster, mode):
    history = History(cluster, cluster.create_volume("data"), block_count=256)
    stale = start_stale_writer(history, mode)
    start = begin_outage(cluster, stale, "pause")
    history.fence("stale")
    overwrite(history, mode)
    cluster.kill(*cluster.list_process_ids("target"))
    cluster.start()
    cluster.wait_until_healthy()
    cluster.kill("manager-1")
    end_outage(cluster, stale, start)
    time.sleep(5)
    cluster.start()
    assert_fenced(stale)
    history.check()


@pytest.mark.slow
def test_stale_writes_do_not_reach_a_volume_that_reuses_the_name_and_space(cluster):
    stale = start_stale_writer(History(cluster, cluster.create_volume("data"), block_count=256), "exclusive")
    start = begin_outage(cluster, stale, "pause")
    cluster.run("volume", "fence", "data", node="stale")
    cluster.run("volume", "delete", "data")
    history = History(cluster, cluster.create_volume("data"), block_count=256)
    overwrite(history, "exclusive")
    end_outage(cluster, stale, start)
    assert_fenced(stale)
    history.check()


@pytest.mark.slow
def test_paused_exclusive_client_that_nobody_replaced_resumes(cluster):
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("owner", mode="exclusive", queue_depth=32)
    recorder.wait_for_writes()
    recorder.process.pause()
    cluster.kill(cluster.get_replica_targets("data")[0])
    time.sleep(OUTAGE_SECONDS)
    recorder.process.resume()
    time.sleep(2)
    summary = recorder.stop()
    assert summary["error_count"] == 0 and summary["fenced_attachments"] == 0, summary
    history.check()


@pytest.mark.sanitizer
def test_preemption_of_a_running_writer(cluster):
    history = History(cluster, cluster.create_volume("data"), block_count=64)
    first = start_stale_writer(history, "exclusive")
    refusal = cluster.run(
        "history", "record", "data", node="rival", mode="exclusive", output=history.create_path(), check=False
    )
    assert refusal.returncode == 1 and "stale" in refusal.stderr
    overwrite(history, "exclusive")
    assert_fenced(first)
    history.check()

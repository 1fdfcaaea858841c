"""Many writers, and restarts of the whole cluster."""

import time

import pytest

from harness.history import History
from harness.machine import scale_load


@pytest.mark.sanitizer
def test_64_nodes_on_hot_blocks_are_linearizable(cluster):
    history = History(cluster, cluster.create_volume("hot"), block_count=64)
    options = {
        "nodes": 16,
        "hot_blocks": 2,
        "hot_fraction": 0.9,
        "queue_depth": 1,
        "rate": scale_load(200, 10),
    }
    recorders = [history.start_recorder(f"writer-{index}", **options) for index in range(4)]
    assert len(cluster.show_volume("hot")["attachments"]) == 64
    time.sleep(3)
    for recorder in recorders:
        recorder.stop_without_errors()
    history.check()


@pytest.mark.sanitizer
@pytest.mark.parametrize("mode", ["exclusive", "shared"])
@pytest.mark.all_media
def test_acknowledged_writes_survive_kill_of_every_process(cluster, mode):
    history = History(
        cluster, cluster.create_volume("first"), cluster.create_volume("second"), block_count=8192
    )
    for round_index in range(3):
        options = {
            "mode": mode,
            "preempt": mode == "exclusive",
            "queue_depth": 16,
            "rate": scale_load(20_000),
        }
        recorder = history.start_recorder(f"writer-{round_index}", **options)
        time.sleep(1)
        cluster.kill(*cluster.list_process_ids())
        recorder.process.kill()
        cluster.start()
        history.fence(recorder.node)
        history.check()


def test_clients_continue_after_cold_start(cluster):
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("writer", nodes=3)
    recorder.wait_for_writes()
    cluster.kill(*cluster.list_process_ids())
    time.sleep(1)
    cluster.start()
    cluster.wait_until_healthy()
    recorder.wait_for_writes()
    summary = recorder.stop()
    # L4 reports an error if every replica lost the lock and another node has written since.
    assert summary["fenced_attachments"] == 0 and summary["error_count"] <= 6, summary
    history.check()


def test_read_only_attachment_sees_a_linearizable_volume(cluster):
    history = History(cluster, cluster.create_volume("data"), block_count=64)
    writer = history.start_recorder("writer", mode="exclusive", queue_depth=8, rate=scale_load(10_000))
    reader = history.start_recorder("observer", mode="read-only", nodes=2)
    time.sleep(2)
    writer.stop_without_errors()
    summary = reader.stop()
    assert summary["reads"] > 0 and summary["error_count"] == 0, summary
    history.check()

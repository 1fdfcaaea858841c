"""One process's clocks, the monotonic one included, jump or stop."""

import time
from pathlib import Path

import pytest

from harness.history import History

LIBFAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))


@pytest.mark.parametrize("process_id", ["target-1", "manager-1"])
def test_clock_faults_cause_no_wrong_answer(cluster, monkeypatch, process_id):
    clock_path = cluster.work_directory / "clock"

    def set_clock(specification):
        clock_path.with_suffix(".new").write_text(specification)
        clock_path.with_suffix(".new").rename(clock_path)

    set_clock("+0")
    cluster.kill(process_id)
    with monkeypatch.context() as environment:
        environment.setenv("LD_PRELOAD", str(LIBFAKETIME))
        environment.setenv("FAKETIME_TIMESTAMP_FILE", str(clock_path))
        environment.setenv("FAKETIME_CACHE_DURATION", "1")
        cluster.start()
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("writer", nodes=3, reattach=True)
    for specification in ("+1h", "+2h x0.0001", "+3h x50", "+2h"):
        time.sleep(1)
        set_clock(specification)
        time.sleep(2)
    cluster.kill(process_id)
    cluster.start()
    assert recorder.stop()["writes"] > 0
    history.check()

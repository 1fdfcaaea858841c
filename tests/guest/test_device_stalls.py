"""How long the requests of a kernel device wait across a restart of the daemon."""

import time

import pytest

from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until


@pytest.mark.extended
def test_ublk_request_during_a_planned_restart_gets_no_new_timeout(cluster, node):
    device = node.attach_device(cluster.create_volume("volume"), "ublk")
    read_command = f"dd if={device} of=/dev/null bs=4k count=1 iflag=direct"
    cluster.pause(*cluster.list_process_ids("target"))
    node.start_job("stalled", read_command)
    wait_until(lambda: node.read_block_statistics(device)[1] == 1, "the first read")
    node.start_job("restart", "twinblock daemon restart")
    node.run_script("while [ -e /run/twinblock/control.sock ]; do sleep 0.1; done; sleep 0.2")
    node.start_job("held", f"{read_command} skip=1")
    wait_until(lambda: "resumed volume" in node.read_daemon_log(), "the next process")
    start_time = time.monotonic()
    assert node.wait_for_job("held")[0] != 0
    assert time.monotonic() - start_time < 8
    cluster.resume(*cluster.list_process_ids("target"))
    cluster.wait_until_healthy()
    node.run_script(read_command)


@pytest.mark.extended
@known_issue("a daemon crash during the resize of an nbd-device stalls it for 30 s")
def test_nbd_device_resumes_at_once_after_a_crash_during_its_resize(cluster, node):
    device = node.attach_device(cluster.create_volume("volume"), "nbd-device")
    # This delays the read that the resize keeps in flight.
    cluster.run("volume", "update", "volume", bandwidth_limit="16K")
    node.start_job("earlier", f"dd if={device} of=/dev/null bs=128k skip=1 count=10 iflag=direct")
    wait_until(lambda: node.read_block_statistics(device)[1] == 1, "the slow read")
    cluster.run("volume", "resize", "volume", size="384M")
    # Only a request that starts during the resize has its timeout.
    node.run_script(
        f"""
        pid=$(<daemon.pid)
        timeout_path=/sys/block/$(basename {device})/queue/io_timeout
        until read -r timeout_ms <$timeout_path; [ $timeout_ms = 30000 ]; do :; done
        kill -STOP $pid
        """
    )
    node.start_job("slow", f"dd if={device} of=/dev/null bs=4k skip=1024 count=1 iflag=direct")
    wait_until(lambda: node.read_block_statistics(device)[1] >= 2, "the read during the resize")
    node.signal_daemon("KILL")
    cluster.run("volume", "update", "volume", bandwidth_limit="0")
    node.start_daemon()
    start_time = time.monotonic()
    assert node.wait_for_job("slow")[0] == 0
    with expect_defect():
        assert time.monotonic() - start_time < 10

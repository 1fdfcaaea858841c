"""Kernel devices with `--io-timeout never`, while their volumes are unavailable."""

import json
import re
import time

import pytest

from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until

FRONTENDS = ["ublk", "nbd-device", "nvme-tcp"]
KERNEL_TIMEOUT_SECONDS = 30


def start_writers(cluster, node):
    """Returns the devices by front end. Each volume and job is named after its front end."""
    devices = {}
    for name in FRONTENDS:
        command = (
            f"twinblock attach {cluster.create_volume(name)} --frontend {name} --io-timeout never --json"
        )
        export = json.loads(node.run_script(command))
        devices[name] = (
            node.connect_nvme(export, "--ctrl-loss-tmo 60") if name == "nvme-tcp" else export["device"]
        )
        node.start_endless_writer(devices[name], 1 << 20, name, "--iodepth=4")
    # As the package's udev rule does.
    node.run_script(f"echo 86400000 >/sys/block/$(basename {devices['nvme-tcp']})/queue/io_timeout")
    return devices


def test_io_outlasts_an_outage_and_a_crash_of_the_daemon(cluster, node):
    devices = start_writers(cluster, node)
    cluster.kill(*cluster.list_process_ids("target"))
    time.sleep(KERNEL_TIMEOUT_SECONDS + 5)
    assert "is stalled" in node.run_script("if twinblock daemon restart; then exit 1; fi")
    node.signal_daemon("KILL")
    node.start_daemon()
    time.sleep(15)  # Longer than the default IO timeout.
    cluster.start()
    for name, device in devices.items():
        node.wait_for_writes(device)
        node.run_script(f"[ ! -e {name}.status ]")
    assert not re.search(r"I/O error|WARNING:", node.run_script("dmesg"))


@known_issue(
    "a reconnect of Linux waits for its resends only for nvme_core.io_timeout, and uses up their retries"
)
def test_nvme_write_outlasts_an_outage_that_continues_after_a_reconnect(cluster, node):
    # The module's timeout is 30 s by default, with which the write fails after 165 s.
    node.run_script("echo 2 >/sys/module/nvme_core/parameters/io_timeout")
    command = (
        f"twinblock attach {cluster.create_volume('volume')} --frontend nvme-tcp --io-timeout never --json"
    )
    device = node.connect_nvme(json.loads(node.run_script(command)))
    node.run_script(f"echo 86400000 >/sys/block/$(basename {device})/queue/io_timeout")
    target_ids = cluster.list_process_ids("target")
    cluster.pause(*target_ids)
    node.start_job("writer", f"dd if=/dev/urandom of={device} bs=4k count=1 oflag=direct")
    wait_until(lambda: node.read_block_statistics(device)[1] > 0, "the write")
    node.signal_daemon("KILL")
    node.start_daemon()
    node.run_script("for _ in $(seq 60); do [ -s writer.status ] || sleep 1; done")
    cluster.resume(*target_ids)
    status, output = node.wait_for_job("writer")
    assert status == 0 or "sct 0x3 / sc 0x71" in node.run_script("dmesg"), output
    with expect_defect():
        assert status == 0


@pytest.mark.parametrize("ending", ["detach", "SIGTERM"])
def test_end_of_an_export_fails_its_stalled_io(cluster, node, ending):
    devices = start_writers(cluster, node)
    cluster.kill(*cluster.list_process_ids("target"))
    for device in devices.values():  # The writer keeps it open, so these pages stay dirty.
        node.run_script(f"dd if=/dev/urandom of={device} bs=1M seek=8 count=1")
    if ending == "detach":
        for name in FRONTENDS:
            node.start_job(f"detach-{name}", f"twinblock detach {name} --force")
    else:
        node.signal_daemon("TERM")
    # The NVMe host learns of the end from a daemon.
    for name in FRONTENDS if ending == "detach" else ["ublk", "nbd-device"]:
        assert node.wait_for_job(name)[0] != 0
    cluster.start()
    if ending == "SIGTERM":
        node.run_script("while kill -0 $(cat daemon.pid); do sleep 0.1; done")
        node.start_daemon()
        assert node.wait_for_job("nvme-tcp")[0] != 0
    wait_until(
        lambda: not json.loads(node.run_script("twinblock daemon status --json"))["exports"], "the end"
    )
    node.run_script(f"[ ! -e {devices['ublk']} ]")


def test_attach_fails_if_the_partition_scan_stalls(cluster, node):
    cluster.kill(*cluster.get_replica_targets(cluster.create_volume("volume")))
    command = "timeout 60 twinblock attach volume --mode read-only --frontend ublk --io-timeout never"
    assert "is stalled" in node.run_script(f"if {command}; then exit 1; fi")
    cluster.start()
    node.run_script(f"dd if=$({command}) of=/dev/null bs=4k count=1 iflag=direct")


def test_export_fails_if_its_partition_scan_stalls_again_after_a_crash(cluster, node):
    cluster.kill(*cluster.get_replica_targets(cluster.create_volume("volume")))
    node.start_job("attach", "twinblock attach volume --mode read-only --frontend ublk --io-timeout never")
    node.run_script(
        """
        until read -r read_count _ </sys/block/ublkb0/inflight && [ $read_count != 0 ]; do sleep 0.1; done
        kill -KILL $(cat daemon.pid)
        """
    )
    node.start_daemon()
    wait_until(lambda: "is stalled" in node.run_script("twinblock daemon status"), "the failure")
    node.run_script("for _ in $(seq 60); do twinblock daemon restart && exit; sleep 1; done; exit 1")

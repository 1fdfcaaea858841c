"""The daemon exits while the ublk driver has requests that it has not yet passed to the daemon.

Set TWINBLOCK_RESTART_COUNT for a longer run. See journal/decisions/front-end-restarts.md.
"""

import os

import pytest

RESTART_COUNT = int(os.environ.get("TWINBLOCK_RESTART_COUNT", 6))
DEVICE_COUNT = 3
WRITTEN_BYTES = 1 << 20


def make_read_command(device):
    """Reads past fio's range: its writes overlap, and a resend fails after a read and an overwrite."""
    return f"dd if={device} of=/dev/null bs=4k skip={WRITTEN_BYTES // 4096} count=1 iflag=direct"


def restart_after_kill(node, devices):
    node.signal_daemon("KILL")
    node.start_daemon()


def restart_after_stop_and_kill(node, devices):
    """A stopped thread runs no task work, so each read is still undelivered when the thread exits."""
    node.signal_daemon("STOP")
    node.run_script(
        "until grep -q 'State:.T' /proc/$(cat daemon.pid)/status; do sleep 0.01; done; sleep 0.2\n"
        + "".join(f"{make_read_command(device)} &>/dev/null &\n" for device in devices)
        + "sleep 0.2"
    )
    restart_after_kill(node, devices)


def restart_as_planned(node, devices):
    node.run_script("twinblock daemon restart")


@pytest.mark.parametrize("restart", [restart_after_kill, restart_after_stop_and_kill, restart_as_planned])
def test_devices_recover_from_each_restart(cluster, node, restart):
    names = [cluster.create_volume(f"volume{index}") for index in range(DEVICE_COUNT)]
    devices = [node.attach_device(name, "ublk") for name in names]
    for name, device in zip(names, devices):
        # The rate is below the daemon's, so that requests keep arriving while it exits.
        node.start_endless_writer(device, WRITTEN_BYTES, name, "--iodepth=120 --rate_iops=150")
    for index in range(RESTART_COUNT):
        print(f"restart {index}")
        restart(node, devices)
        for name, device in zip(names, devices):
            node.run_script(f"{make_read_command(device)}; [ ! -e {name}.status ]")
    assert "WARNING:" not in node.run_script("dmesg")

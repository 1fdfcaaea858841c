"""The resize of an nbd-device on a kernel whose locking the daemon does not know."""

import pytest

from harness.machine import wait_until

UNKNOWN_KERNEL_LAUNCHER = "setarch --uname-2.6"


@pytest.mark.extended
def test_nbd_device_grows_at_the_next_attach_unless_the_resize_is_forced(cluster, node):
    node.stop_daemon()
    node.start_daemon(launcher=UNKNOWN_KERNEL_LAUNCHER)
    device = node.attach_device(cluster.create_volume("volume", "16M"), "nbd-device")
    cluster.run("volume", "resize", "volume", size="32M")
    wait_until(lambda: "--force-nbd-resize" in node.read_daemon_log(), "the warning")
    assert int(node.run_script(f"blockdev --getsize64 {device}")) == 16 << 20
    node.run_script("twinblock detach volume")
    node.wait_for_size(node.attach_device("volume", "nbd-device"), 32 << 20)

    node.stop_daemon()
    node.start_daemon("--force-nbd-resize", UNKNOWN_KERNEL_LAUNCHER)
    device = node.attach_device("volume", "nbd-device")
    cluster.run("volume", "resize", "volume", size="48M")
    node.wait_for_size(device, 48 << 20)

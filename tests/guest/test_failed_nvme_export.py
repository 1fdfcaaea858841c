"""Linux 6.1 retries a refused reconnect for 10 minutes, and Linux 6.12 removes the controller."""

import pytest

from frontend_support import connect_nbd
from harness.machine import wait_until


@pytest.mark.parametrize("image", ["6.1", pytest.param("6.12", marks=pytest.mark.extended)], indirect=True)
def test_io_fails_and_the_replacement_gets_a_device(image, cluster, node):
    expected = b"n" * (1 << 20)
    export = node.attach_export(cluster.create_volume("volume"), "nvme-tcp")
    # With this delay, the old namespace still exists when the host connects to the replacement.
    node.start_endless_writer(node.connect_nvme(export, "--reconnect-delay 8"), len(expected))
    node.signal_daemon("KILL")
    other = cluster.serve("volume", node="other", preempt=True)
    connect_nbd(other.get_uri()).pwrite(expected, 0)
    assert other.terminate() == 0
    node.start_daemon()

    device = node.attach_device("volume", "nvme-tcp")
    wait_until(lambda: node.run_script("cat writer.status 2>/dev/null || true"), "the writer's error")
    assert node.wait_for_job("writer")[0] != 0
    assert node.run_script(f"dd if={device} bs=1M count=1 iflag=direct status=none").encode() == expected

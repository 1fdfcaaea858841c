"""Defects and timeouts of Linux's NVMe/TCP host that the daemon and its package work around."""

import pytest

from harness.known_issue import expect_defect, known_issue
from systemd_node import SystemdNode


@pytest.mark.parametrize("image", ["6.1"], indirect=True)
def test_xfs_overwrites_its_large_folios_on_a_local_export(image, cluster, node):
    device = node.attach_device(cluster.create_volume("volume", "512M"), "nvme-tcp")
    # Readahead creates the large folios.
    node.run_script(
        f"""
        mkfs.xfs -q {device}
        mount {device} /media
        cd /media
        head -c 512K /dev/urandom >/run/pattern
        truncate -s 512K $(seq 24)
        cat * >/dev/null
        for file in *; do cat /run/pattern 1<>$file; done
        sync -f .
        echo 1 >/proc/sys/vm/drop_caches
        for file in *; do cmp /run/pattern $file; done
        """
    )


def attach_with_udev_rule(cluster, start_nodes, default_timeout_seconds):
    (node,) = start_nodes(1, SystemdNode)
    node.start_daemon()
    node.run_script(f"echo {default_timeout_seconds} >/sys/module/nvme_core/parameters/io_timeout")
    device = node.attach_device(cluster.create_volume("volume"), "nvme-tcp")
    node.run_script("udevadm settle")
    return node, device


@pytest.mark.extended
def test_command_that_waits_for_a_limit_outlasts_the_default_timeout(cluster, start_nodes):
    node, device = attach_with_udev_rule(cluster, start_nodes, default_timeout_seconds=1)
    cluster.run("volume", "update", "volume", bandwidth_limit="64K")
    node.run_script(f"dd if=/dev/urandom of={device} bs=1M count=2 oflag=direct")
    assert "error recovery" not in node.run_script("dmesg")


@known_issue("Linux ends the commands of a controller that it deletes only at their timeout")
@pytest.mark.extended
def test_read_ends_although_the_daemon_crashes_during_a_disconnect(cluster, start_nodes):
    node, device = attach_with_udev_rule(cluster, start_nodes, default_timeout_seconds=8)
    cluster.run("volume", "update", "volume", bandwidth_limit="16K")
    node.start_job("reader", f"dd if={device} of=/dev/null bs=1M iflag=direct")
    # The disconnect starts once the limit delays a read, which it then does for a minute.
    node.run_script(
        """
        count_reads() { awk '{ ended += $1; busy += $9 } END { print ended, busy }' /sys/block/nvme*/stat; }
        until counts=$(count_reads); sleep 2; [[ $counts != *" 0" && $counts = "$(count_reads)" ]]; do :; done
        nvme disconnect-all &>/dev/null &
        until grep -q deleting /sys/class/nvme/nvme0/state; do :; done
        """
    )
    node.signal_daemon("KILL")
    node.run_script("for _ in $(seq 15); do [ -s reader.status ] || sleep 1; done")
    status = node.run_script("cat reader.status 2>/dev/null || true")
    with expect_defect():
        assert status

"""Swap on an export, whose daemon may itself be swapped out."""

import pytest

from harness.known_issue import expect_defect, known_issue


@pytest.mark.extended
@known_issue("a daemon whose memory is swapped to its own export hangs")
def test_export_that_holds_swap_serves_after_memory_reclaim(cluster, node):
    node.signal_daemon("TERM")
    # Linux charges a page to the cgroup that first uses it, so the daemon has to start in its own.
    node.run_script(
        """
        while [ -e /proc/$(cat daemon.pid)/exe ]; do sleep 0.1; done
        echo +memory >/sys/fs/cgroup/cgroup.subtree_control
        mkdir /sys/fs/cgroup/daemon
        (echo 0 >/sys/fs/cgroup/daemon/cgroup.procs; exec twinblock serve --cluster /mnt) &>>/mnt/daemon.log &
        until twinblock daemon status; do sleep 0.1; done
        """
    )
    device = node.attach_device(cluster.create_volume("swap"), "nbd-device")
    read_command = f"dd if={device} of=/dev/null bs=4k count=1 iflag=direct"
    node.run_script(f"mkswap {device}; swapon {device}; {read_command}")
    node.start_job("reclaim", "bash -c 'while :; do echo 1G >/sys/fs/cgroup/daemon/memory.reclaim; done'")
    node.run_script("until [ $(cat /sys/fs/cgroup/daemon/memory.swap.current) != 0 ]; do sleep 0.1; done")
    node.start_job("read", f"bash -ec 'for _ in $(seq 20); do {read_command}; sleep 0.2; done'")
    status = node.run_script(
        "for _ in $(seq 40); do [ -s read.status ] || sleep 1; done; cat read.status 2>/dev/null || echo hung"
    )
    with expect_defect():
        assert status == "0"

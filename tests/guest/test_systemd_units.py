"""The packaged units bring a node back without an administrator."""

import json
import time

import pytest

from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from systemd_node import NODE_UNIT, SystemdNode

# Longer than systemd's default timeouts for a start and for a device, which are 90 s.
OUTAGE_SECONDS = 100
WRITTEN_BYTES = 1 << 20

on_each_kernel = pytest.mark.parametrize("image", ["6.1", "6.12"], indirect=True)


@pytest.fixture
def node(start_nodes):
    (node,) = start_nodes(1, SystemdNode)
    node.awaited_write_count = 20  # More than a writer has in flight.
    return node


def start_writers(cluster, node):
    """Writes to one volume through each front end that the kernel has. Returns the devices by volume name."""
    node.start_daemon()
    frontends = ["nvme-tcp", "nbd-device"] + (
        [] if node.run_script("uname -r").startswith("6.1.") else ["ublk"]
    )
    devices = {name: node.attach_device(cluster.create_volume(name), name) for name in frontends}
    for name, device in devices.items():
        node.start_endless_writer(device, WRITTEN_BYTES, name, "--iodepth=8 --rate_iops=15")
    return devices


def assert_writers_continue(node, devices):
    for name, device in devices.items():
        node.wait_for_writes(device)
        node.run_script(f"[ ! -e {name}.status ]")


@pytest.mark.extended
@on_each_kernel
def test_node_that_boots_before_the_managers_mounts_its_volume(image, cluster, node):
    node.start_daemon()
    device = node.attach_device(cluster.create_volume("data"), "nbd-device")
    node.run_script(f"mkfs.ext4 -q -L data {device}; systemctl stop {NODE_UNIT}; udevadm settle")
    cluster.kill(*cluster.list_process_ids("manager"))
    options = "_netdev,nofail,x-systemd.device-timeout=0,x-systemd.requires=twinblock-attach@data.service"
    node.run_script(
        f"""
        echo "LABEL=data /srv ext4 {options} 0 2" >/etc/fstab
        systemctl enable {NODE_UNIT} remote-fs.target
        systemctl start --no-block multi-user.target
        """
    )
    node.wait_for_unit("remote-fs.target")  # Logins wait for it.
    time.sleep(OUTAGE_SECONDS)
    assert node.get_unit_property("twinblock-attach@data.service", "ActiveState") == "activating"
    cluster.start()
    node.wait_for_unit("srv.mount")
    node.run_script("mountpoint /srv; dd if=/dev/urandom of=/srv/file count=8 conv=fsync")


@pytest.mark.extended
@on_each_kernel
def test_devices_survive_a_crash_during_a_manager_outage(image, cluster, node):
    node.run_script("echo TWINBLOCK_SERVE_OPTIONS=--io-timeout=never >/etc/default/twinblock-node")
    devices = start_writers(cluster, node)
    cluster.kill(*cluster.list_process_ids("manager"))
    node.signal_daemon("KILL")
    time.sleep(OUTAGE_SECONDS)
    exports = json.loads(node.run_script("twinblock daemon status --json"))["exports"]
    assert [export["state"] for export in exports] == ["resuming"] * len(devices)
    cluster.start()
    assert_writers_continue(node, devices)
    assert node.get_unit_property(NODE_UNIT, "NRestarts") == "1"


@pytest.mark.extended
@on_each_kernel
def test_io_of_devices_times_out_after_a_crash_until_a_manager_returns(image, cluster, node):
    devices = start_writers(cluster, node)
    cluster.kill(*cluster.list_process_ids("manager"))
    node.signal_daemon("KILL")
    node.run_script("sleep 4; if ls *.status; then exit 1; fi")
    wait_until(lambda: "no manager has resumed" in node.read_daemon_log(), "the next process")
    start_time = time.monotonic()
    for name in devices:
        status, log = node.wait_for_job(name)
        assert status != 0 and "Input/output error" in log, log
    # The IO timeout, and as much for the reconnects and the scripts of an emulated guest.
    assert time.monotonic() - start_time < 20
    cluster.start()
    wait_until(lambda: "resuming" not in node.run_script("twinblock daemon status"), "the resumption")
    for device in devices.values():
        node.run_script(
            f"head -c 4096 /dev/urandom >block; dd if=block of={device} bs=4k oflag=direct\n"
            f"dd if={device} bs=4k count=1 iflag=direct | cmp block"
        )


@pytest.mark.parametrize("image", ["6.1", pytest.param("6.12", marks=pytest.mark.extended)], indirect=True)
def test_reload_rotates_the_credential_and_keeps_the_devices(image, cluster, node):
    devices = start_writers(cluster, node)
    credentials = cluster.run_json("credential", "list")["credentials"]
    (old_serial,) = [entry["serial"] for entry in credentials if entry["principal"] == f"client:{node.name}"]
    node.run_script(
        f"echo invalid >/etc/twinblock/client.pem; if systemctl reload {NODE_UNIT}; then exit 1; fi"
    )
    assert "the restart is refused" in node.read_daemon_log()

    node.install_new_credential()
    node.run_script(f"systemctl reload {NODE_UNIT}")
    cluster.run("credential", "revoke", old_serial)
    node.attach_export(cluster.create_volume("new"), "nbd")
    assert_writers_continue(node, devices)
    assert node.get_unit_property(NODE_UNIT, "NRestarts") == "0"


def kill_during_partition_scan(cluster, node, killed_processes):
    """Returns the devices of start_writers()."""
    devices = start_writers(cluster, node)
    cluster.run("volume", "update", cluster.create_volume("scanned"), bandwidth_limit="4K")
    node.start_job("attach", "twinblock attach scanned --frontend ublk")
    # The limit delays each read by a second, and the stop keeps the scan from ending before the kill.
    node.run_script(
        f"""
        pid=$(systemctl show --value --property MainPID {NODE_UNIT})
        until read -r read_count _ </sys/block/ublkb1/inflight && [ $read_count != 0 ]; do :; done 2>/dev/null
        kill -STOP $pid
        """
    )
    cluster.pause(*cluster.get_replica_targets("scanned"))
    node.run_script(f"systemctl kill --signal KILL --kill-whom {killed_processes} {NODE_UNIT}")
    cluster.resume(*cluster.list_process_ids("target"))
    assert node.wait_for_job("attach")[0] != 0
    cluster.run("volume", "update", "scanned", bandwidth_limit="0")

    node.wait_for_automatic_restart()
    return devices


def interrupt_partition_scan(cluster, node, killed_processes):
    assert_writers_continue(node, kill_during_partition_scan(cluster, node, killed_processes))
    # The interrupted export has a new device.
    device = wait_until(
        lambda: node.run_script("twinblock daemon status | awk '/^scanned .* ok / { print $NF }'"),
        "the device",
    )
    node.run_script(f"dd if={device} of=/dev/null bs=4k count=1 iflag=direct; twinblock detach scanned")


@pytest.mark.extended
@pytest.mark.parametrize("killed_processes", ["main", "all"])
def test_crash_during_a_partition_scan_leaves_no_blocked_device(cluster, node, killed_processes):
    interrupt_partition_scan(cluster, node, killed_processes)
    assert node.run_script("ls /sys/block | grep ublk") == "ublkb0"
    node.run_script("sync")


@pytest.mark.extended
@known_issue("without bpf, a kill of the daemon and its helper during a partition scan blocks the device")
def test_kill_during_a_partition_scan_without_bpf_leaves_no_blocked_device(cluster, node):
    node.run_script(
        """
        printf "[Service]\\nSystemCallFilter=~bpf\\nSystemCallErrorNumber=EPERM\\n" \\
          >/etc/systemd/system/twinblock-.service.d/no-bpf.conf
        systemctl daemon-reload
        """
    )
    kill_during_partition_scan(cluster, node, "all")
    assert "cannot defer the partition scan" in node.read_daemon_log()
    node.start_job("sync", "sync")
    node.run_script("for _ in $(seq 20); do [ -s sync.status ] || sleep 1; done")
    is_synced = node.run_script("cat sync.status 2>/dev/null || true") == "0"
    with expect_defect():
        assert is_synced


def start_slow_request(cluster, node, device):
    cluster.run("volume", "update", "resized", bandwidth_limit="256K")
    node.start_job("zero", f"blkdiscard --zeroout --length 32M {device}")
    wait_until(
        lambda: node.run_script(f"cat /sys/block/$(basename {device})/inflight").split()[1] != "0",
        "the request",
    )


@pytest.mark.extended
@on_each_kernel
def test_exports_resume_after_a_crash_during_an_nbd_resize(image, cluster, node):
    devices = start_writers(cluster, node)
    device = node.attach_device(cluster.create_volume("resized"), "nbd-device")
    start_slow_request(cluster, node, device)
    cluster.run("volume", "resize", "resized", size="384M")
    # Linux 6.1 resizes at once.
    node.run_script(
        f"""
        until grep -qs blk_mq_freeze_queue_wait /proc/[0-9]*/task/*/wchan ||
          [ $(cat /sys/block/$(basename {device})/size) = {384 << 11} ]; do sleep 0.1; done
        """
    )
    node.signal_daemon("KILL")
    cluster.run("volume", "update", "resized", bandwidth_limit="0")

    node.wait_for_automatic_restart()
    assert_writers_continue(node, devices)
    status, log = node.wait_for_job("zero")
    assert status == 0, log + node.run_script(f"dmesg | grep $(basename {device})")
    node.wait_for_size(device, 384 << 20)


def crash_while_resize_holds_the_netlink_lock(cluster, node, kills_helper):
    """Returns whether a request of the resized device has failed, which ends a wait under that lock."""
    devices = start_writers(cluster, node)
    device = node.attach_device(cluster.create_volume("resized"), "nbd-device")
    # Stops the helper of the netlink command, whose argument contains the device's identifier, so that a slow
    # request starts after the daemon has checked the latency.
    node.start_job(
        "stop",
        f"""bash -c 'while :; do
          for pid in $(</sys/fs/cgroup/system.slice/{NODE_UNIT}/cgroup.procs); do
            mapfile -d "" arguments </proc/$pid/cmdline
            [[ ${{arguments[1]}} == *{b"twinblock-".hex().upper()}* ]] && kill -STOP $pid && break 2
          done
        done 2>/dev/null; echo $pid'""",
    )
    cluster.run("volume", "resize", "resized", size="384M")
    helper_pid = int(node.wait_for_job("stop")[1])
    cluster.run("volume", "update", "resized", bandwidth_limit="16K")
    node.start_job("zero", f"fallocate --zero-range --keep-size --length 2M {device}")
    # The helper reads wchan before it answers the withheld request, so a delay of that open extends the lock.
    node.run_script(
        f"""
        until grep -qs "(fallocate) D" /proc/[0-9]*/stat; do sleep 0.1; done
        strace -f -P /proc/self/wchan -e inject=openat:delay_enter=5s:when=1 -p {helper_pid} &>/dev/null &
        while grep -q 'TracerPid:.0$' /proc/{helper_pid}/status; do sleep 0.1; done
        daemon_pid=$(awk '/^PPid/ {{ print $2 }}' /proc/{helper_pid}/status)
        kill -CONT {helper_pid}
        until [[ $(</proc/{helper_pid}/wchan) == *freeze_queue* ]]; do kill -0 {helper_pid}; done
        kill -KILL $daemon_pid {helper_pid if kills_helper else ""}
        """
    )
    cluster.run("volume", "update", "resized", bandwidth_limit="0")

    node.wait_for_automatic_restart()
    assert_writers_continue(node, devices)
    status, _ = node.wait_for_job("zero")
    node.wait_for_size(device, 384 << 20)
    node.run_script(f"dd if={device} of=/dev/null bs=4k count=1 iflag=direct")
    return status != 0 or f"I/O error, dev {device.removeprefix('/dev/')}," in node.run_script("dmesg")


@pytest.mark.extended
def test_crash_while_a_resize_holds_the_netlink_lock_fails_no_request(cluster, node):
    assert not crash_while_resize_holds_the_netlink_lock(cluster, node, kills_helper=False)


@pytest.mark.extended
@known_issue("a kill of the helper at the instant of an nbd-device's resize stalls all others for about 40 s")
def test_kill_of_the_helper_that_holds_the_netlink_lock_fails_no_request(cluster, node):
    has_failed = crash_while_resize_holds_the_netlink_lock(cluster, node, kills_helper=True)
    with expect_defect():
        assert not has_failed

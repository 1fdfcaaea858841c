"""ext4 and fio on each kind of kernel device, through failures."""

import json
import re

import pytest

from frontend_support import connect_nbd
from harness.machine import wait_until

FRONTENDS = ["nvme-tcp", "ublk", "nbd-device"]

# A job has one block size and a file of its own, and a loop writes each block once, so no requests in flight
# overlap. The offset makes large requests cross aligned boundaries.
FIO_JOBS = (
    "--directory=/media --ioengine=libaio --direct=1 --rw=randwrite --offset=4k --size=3M --group_reporting "
    "--verify=crc32c --verify_fatal=1 --verify_state_save=0 "
    "--name={prefix}-4k --bs=4k --iodepth=24 "
    "--name={prefix}-16k --bs=16k --iodepth=6 "
    "--name={prefix}-128k --bs=128k --iodepth=2"
)


@pytest.mark.parametrize("frontend", FRONTENDS)
def test_ext4_survives_a_target_kill_and_daemon_restarts(cluster, node, frontend):
    device = node.attach_device(cluster.create_volume("volume"), frontend)
    initial_jobs, load_jobs = FIO_JOBS.format(prefix="initial"), FIO_JOBS.format(prefix="load")
    node.run_script(f"mkfs.ext4 -q {device}; mount {device} /media; fio --do_verify=0 {initial_jobs}")
    # With --time_based instead of --loops, fio would accept a block of an earlier loop.
    load_options = "--verify_backlog=128 --fsync=64 --loops=1000000 --output-format=json --output=fio.json"
    node.start_job("fio", f"sh -c 'echo $$ >fio.pid; exec fio {load_options} {load_jobs}'")
    node.wait_for_writes(device)

    target_id = cluster.get_replica_targets("volume")[0]
    cluster.kill(target_id)
    cluster.wait_until_removed(target_id, "volume")
    node.wait_for_writes(device)
    node.run_script("twinblock daemon restart")
    node.wait_for_writes(device)
    node.signal_daemon("KILL")
    cluster.run("volume", "resize", "volume", size="384M")
    node.start_daemon()
    node.wait_for_writes(device)
    if frontend != "ublk":
        node.wait_for_size(device, 384 << 20)

    node.run_script("kill -INT $(cat fio.pid)")
    _, log = node.wait_for_job("fio")
    report = node.run_script("cat fio.json")
    job = json.loads(report[report.index("{") :])["jobs"][0]
    assert job["error"] == 0 and job["read"]["total_ios"] > 0, log
    assert "in use" in node.run_script("if twinblock detach volume; then exit 1; fi")
    node.run_script(f"fio --verify_only {initial_jobs}")
    node.run_script(f"fstrim /media; umount /media; fsck.ext4 -fn {device}")
    assert not re.search(r"I/O error|EXT4-fs error|WARNING:", node.run_script("dmesg"))
    if frontend == "nbd-device":
        cluster.run("volume", "resize", "volume", size="512M")
        node.wait_for_size(device, 512 << 20)
    node.run_script("twinblock detach volume --force")
    assert node.run_script(f"(dd if={device} bs=4k count=1 iflag=direct 2>/dev/null || true) | wc -c") == "0"
    cluster.wait_until_healthy()
    cluster.verify_volume("volume")


@pytest.mark.parametrize("signal_name", ["STOP", "KILL"])
@pytest.mark.parametrize("frontend", FRONTENDS)
def test_no_write_that_the_kernel_holds_lands_after_a_fence(cluster, node, frontend, signal_name):
    expected = b"n" * (1 << 20)
    device = node.attach_device(cluster.create_volume("volume"), frontend)
    node.start_endless_writer(device, len(expected))
    node.signal_daemon(signal_name)
    other = cluster.serve("volume", node="other", preempt=True)
    connect_nbd(other.get_uri()).pwrite(expected, 0)
    assert other.terminate() == 0
    node.run_script("[ ! -e writer.status ]")  # The writes are still queued.

    if signal_name == "STOP":
        node.signal_daemon("CONT")
    else:
        node.start_daemon()
    wait_until(lambda: '"failed"' in node.run_script("twinblock daemon status --json"), "the export to fail")
    # Not even a new attachment lets the old writes through.
    node.attach_export("volume", frontend)
    assert node.wait_for_job("writer")[0] != 0

    cluster.verify_volume("volume")
    assert (
        connect_nbd(cluster.serve("volume", node="other", mode="read-only").get_uri()).pread(len(expected), 0)
        == expected
    )


def test_shared_devices_survive_a_planned_restart_but_not_a_crash(cluster, node):
    devices = {name: node.attach_device(cluster.create_volume(name), name, "shared") for name in FRONTENDS}
    for name, device in devices.items():
        node.start_endless_writer(device, 1 << 20, name)
    node.run_script("twinblock daemon restart")
    for name, device in devices.items():
        node.wait_for_writes(device)
        node.run_script(f"[ ! -e {name}.status ]")

    node.signal_daemon("KILL")
    node.start_daemon()
    for name in FRONTENDS:
        assert node.wait_for_job(name)[0] != 0
        assert cluster.show_volume(name)["attachments"] == []


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_nbd_device_with_a_request_that_outlasts_a_planned_restart(cluster, node, mode):
    """The restart closes the connection after its drain timeout, so the kernel must resend the request."""
    device = node.attach_device(cluster.create_volume("volume"), "nbd-device", mode)
    cluster.run("volume", "update", "volume", bandwidth_limit="256K")
    node.start_job("zero", f"blkdiscard --zeroout --length 10M {device}")  # 36 s at that limit.
    inflight_path = f"/sys/block/$(basename {device})/inflight"  # Reads, then writes.
    wait_until(lambda: node.run_script(f"cat {inflight_path}").split()[1] != "0", "the request")
    node.run_script("twinblock daemon restart")
    cluster.run("volume", "update", "volume", bandwidth_limit="0")
    status, log = node.wait_for_job("zero")
    assert (status == 0) == (mode == "exclusive"), log
    assert ("would resend writes" in node.read_daemon_log()) == (mode == "shared")
    assert ("reconnected socket" in node.run_script("dmesg")) == (mode == "exclusive")

"""A pause of the daemon's virtual machine, which also stops its monotonic clock."""

import time

import pytest

from nvme_queue_support import HOST_NQN, NvmeQueue, connect_queues, serve_nvme

OLD_BLOCK, NEW_BLOCK = b"o" * 4096, b"n" * 4096
PORT = 4420
RTC_PATH = "/sys/class/rtc/rtc0/since_epoch"
WRITE, SET_FEATURES, KEEP_ALIVE_FEATURE = 1, 9, 0x0F
KEEP_ALIVE_TIMEOUT_MS = 5000
# The controller expires 4 s after its keep-alive timeout.
PAUSE_SECONDS = 14


def run_monitor_command(node, command):
    node._process.stdin.write(f"{command}\n".encode())
    node._process.stdin.flush()
    time.sleep(1)


def restart_daemon_for_remote_host(node, reference_clock):
    node.stop_daemon()
    node.start_daemon(
        f"--nvme-tcp 10.0.2.15:{PORT} --nvme-host-nqn {HOST_NQN} --reference-clock {reference_clock}"
    )


@pytest.mark.extended
def test_machine_without_a_ptp_clock_refuses_only_a_writable_remote_export(cluster, node):
    cluster.create_volume("volume", "16M")
    restart_daemon_for_remote_host(node, "auto")  # The guest has no ptp_kvm module.
    assert "--reference-clock" in node.run_script("! twinblock attach volume --frontend nvme-tcp 2>&1")
    node.attach_export("volume", "nvme-tcp", "read-only")


@pytest.mark.extended
@pytest.mark.parametrize("reference_clock", ["none", RTC_PATH])
def test_expired_controller_starts_no_write_after_a_pause_of_the_machine(cluster, node, reference_clock):
    cluster.create_volume("volume", "16M", fence_timeout="5m")
    _other_admin_queue, other_queue = connect_queues(serve_nvme(cluster, node="other", mode="shared"))
    run_monitor_command(node, f"hostfwd_add tcp:127.0.0.1:{PORT}-10.0.2.15:{PORT}")
    restart_daemon_for_remote_host(node, reference_clock)
    export = node.attach_export("volume", "nvme-tcp", "shared")
    admin_queue = NvmeQueue(PORT, export["subsystem_nqn"], 0, 0xFFFF)
    queue = admin_queue.connect_io_queue()
    assert queue.write(0, bytes(4096))[0] == "ok"
    status, _ = admin_queue.execute_command(SET_FEATURES, (KEEP_ALIVE_FEATURE, KEEP_ALIVE_TIMEOUT_MS, 0))
    assert status == "ok"

    run_monitor_command(node, "stop")
    with queue.open_request() as command_id:
        queue.send_bytes(queue.encode_command(command_id, WRITE, queue.encode_range(0, 4096), OLD_BLOCK))
        time.sleep(PAUSE_SECONDS)
        assert other_queue.read(0, 4096) == ("ok", bytes(4096))
        assert other_queue.write(0, NEW_BLOCK)[0] == "ok"
        run_monitor_command(node, "cont")
        time.sleep(8)
    result = other_queue.read(0, 4096)
    assert result == ("ok", NEW_BLOCK)

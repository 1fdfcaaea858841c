"""Kernel devices whose connection or queue ends with no crash of the daemon."""

import pytest

from harness.machine import wait_until

# Shuts down the socket pair that the daemon has created, as the driver does after an unexpected reply.
SHUTDOWN_PROGRAM = """
import ctypes, os, socket, struct, sys
process_id = int(sys.argv[1])
PIDFD_GETFD = 438
for name in os.listdir(f"/proc/{process_id}/fd"):
    descriptor = ctypes.CDLL(None).syscall(PIDFD_GETFD, os.pidfd_open(process_id), int(name), 0)
    if descriptor >= 0 and os.readlink(f"/proc/self/fd/{descriptor}").startswith("socket:"):
        connection = socket.socket(fileno=descriptor)
        peer_id = struct.unpack("i8x", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
        if peer_id == process_id and not connection.getsockopt(socket.SOL_SOCKET, socket.SO_ACCEPTCONN):
            connection.shutdown(socket.SHUT_RDWR)
"""


def test_daemon_replaces_the_lost_socket_of_a_device(cluster, node):
    (node.exchange_directory / "shutdown.py").write_text(SHUTDOWN_PROGRAM)
    modes = ("exclusive", "shared")
    devices = [node.attach_device(cluster.create_volume(mode), "nbd-device", mode) for mode in modes]
    node.run_script("/usr/bin/python3 /mnt/shutdown.py $(cat daemon.pid)")
    wait_until(
        lambda: node.run_script("dmesg").count("reconnected socket") == len(devices), "the new sockets"
    )
    for device in devices:
        node.run_script(
            f"head -c 4096 /dev/urandom >block; dd if=block of={device} bs=4k oflag=direct\n"
            f"dd if={device} bs=4k count=1 iflag=direct | cmp block"
        )


# An emulated processor needs about the IO timeout to encrypt two copies of 48 MiB. A request's timeout starts
# once the limit admits it, so that variant keeps a limit below the processor's rate.
@pytest.mark.parametrize(
    "cluster, final_limit",
    [
        pytest.param({"no_encrypt": True}, "0", id="plain"),
        pytest.param({}, "1M", id="encrypted", marks=pytest.mark.extended),
    ],
    indirect=["cluster"],
)
def test_throttled_requests_do_not_delay_a_planned_restart(cluster, node, final_limit):
    cluster.run("volume", "update", cluster.create_volume("volume"), bandwidth_limit="256K")
    device = node.attach_device("volume", "ublk")
    node.start_job(
        "dd", f"dd if=/dev/zero of={device} bs=48M count=1 oflag=direct"
    )  # 3 minutes at that limit.
    wait_until(lambda: node.read_block_statistics(device)[0] > 0, "the first write")
    node.run_script("twinblock daemon restart")
    assert node.read_block_statistics(device)[0] < 48  # Of 96 or more requests.
    cluster.run("volume", "update", "volume", bandwidth_limit=final_limit)
    status, log = node.wait_for_job("dd")
    assert status == 0, log


@pytest.mark.extended
def test_resize_during_the_attach_reaches_the_device(cluster, node):
    cluster.create_volume("volume", "16M")
    # The first helper of the attach follows the connection of the device, and starts when strace ends.
    node.run_script(
        """
        strace -f -e execve -e inject=execve:delay_enter=3600s -p $(cat daemon.pid) &>strace.log &
        echo $! >strace.pid
        until grep -qs attached strace.log; do sleep 0.1; done
        """
    )
    node.start_job("attach", "twinblock attach volume --frontend nbd-device")
    node.wait_for_size("/dev/nbd0", 16 << 20)
    cluster.run("volume", "resize", "volume", size="32M")
    wait_until(lambda: str(32 << 20) in node.run_script("twinblock daemon status --json"), "the new size")
    node.run_script("[ ! -e attach.status ]; kill -KILL $(cat strace.pid)")
    assert node.wait_for_job("attach")[0] == 0
    node.wait_for_size("/dev/nbd0", 32 << 20)

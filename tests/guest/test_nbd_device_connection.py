"""The connection of an nbd-device ends while its daemon keeps running."""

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

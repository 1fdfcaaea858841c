"""The kernel's nbd driver on a connection that a daemon of the previous release has accepted."""

import shutil

import pytest

from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release

pytestmark = needs_previous_release

# As in `nbd-client -nonetlink`, the process that connects exits, and its child starts the device
# with the socket still open.
CONNECT_PROGRAM = """
import fcntl, os, socket, struct
SET_SOCKET, SET_BLOCK_SIZE, RUN_DEVICE, SET_BLOCK_COUNT = 0xAB00, 0xAB01, 0xAB03, 0xAB07
connection = socket.socket(socket.AF_UNIX)
connection.connect("/run/twinblock/nbd.sock")
connection.recv(18, socket.MSG_WAITALL)
connection.sendall(struct.pack(">I8sII6s", 3, b"IHAVEOPT", 1, 6, b"volume"))
size_bytes, _ = struct.unpack(">QH", connection.recv(10, socket.MSG_WAITALL))
device = os.open("/dev/nbd0", os.O_RDWR)
fcntl.ioctl(device, SET_BLOCK_SIZE, 4096)
fcntl.ioctl(device, SET_BLOCK_COUNT, size_bytes // 4096)
fcntl.ioctl(device, SET_SOCKET, connection.fileno())
if os.fork() == 0:
    fcntl.ioctl(device, RUN_DEVICE)
"""


@pytest.mark.extended
def test_completed_write_can_be_repeated_after_an_upgrade_and_a_crash(cluster, node):
    cluster.create_volume("volume", "16M")
    shutil.copy(PREVIOUS_TWINBLOCK, node.exchange_directory / "previous")
    (node.exchange_directory / "connect.py").write_text(CONNECT_PROGRAM)
    node.run_script(
        """
        kill $(cat daemon.pid)
        while kill -0 $(cat daemon.pid); do sleep 0.1; done
        rm -rf /run/twinblock
        install /mnt/previous /run/bin/twinblock
        """
    )
    node.start_daemon()
    node.attach_export("volume", "nbd")
    node.run_script(
        """
        python3 /mnt/connect.py &>connect.log
        until [ -e /sys/block/nbd0/pid ]; do sleep 0.1; done
        install /mnt/twinblock /run/bin/twinblock
        twinblock daemon restart
        qemu-io -f raw -t none -c 'write -P 1 1M 4k' -c 'read -P 1 1M 4k' -c 'write -P 2 1M 4k' /dev/nbd0
        sleep 2
        """
    )
    node.signal_daemon("KILL")
    node.start_daemon()
    uri = "nbd+unix:///volume?socket=/run/twinblock/nbd.sock"
    output = node.run_script(f"qemu-io -f raw -c 'read -P 2 1M 4k' -c 'write -P 1 1M 4k' '{uri}' || true")
    assert "read 4096/4096" in output
    assert "wrote 4096/4096" in output

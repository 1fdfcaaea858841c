"""A stop of the daemon and a removal of the package while the daemon is between two processes."""

import pytest

from frontend_support import run_program
from systemd_node import NODE_UNIT, SystemdNode
from test_shutdown import CONTENT, copy_volume, read_file

pytestmark = [pytest.mark.extended, pytest.mark.parametrize("image", ["6.1"], indirect=True)]

# It stalls within an oversized write, so a planned restart waits until the file /run/continue exists.
STALLED_CLIENT_PROGRAM = """
import os, socket, struct, time
connection = socket.socket(socket.AF_UNIX)
connection.connect("/run/twinblock/nbd.sock")
connection.recv(18, socket.MSG_WAITALL)
connection.sendall(struct.pack(">I8sII4s", 3, b"IHAVEOPT", 1, 4, b"data"))
connection.recv(10, socket.MSG_WAITALL)
connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 1, 1, 0, 64 << 20) + bytes(1 << 20))
open("/run/stalled", "w").close()
while not os.path.exists("/run/continue"):
    time.sleep(0.05)
"""


@pytest.fixture
def node(cluster, start_nodes):
    (node,) = start_nodes(1, SystemdNode)
    (node.exchange_directory / "content").write_bytes(CONTENT)
    node.run_script("echo 0 >/proc/sys/vm/dirty_writeback_centisecs")
    cluster.create_volume("data", "16M")
    return node


def write_unsynced_file(node, device):
    node.run_script(f"mkfs.ext4 -q {device}; mount -o commit=300 {device} /srv; cp /mnt/content /srv/file")


def test_stop_during_a_planned_restart_flushes_a_device_on_the_nbd_socket(image, cluster, node):
    node.start_daemon()
    node.attach_export("data", "nbd")
    (node.exchange_directory / "stall.py").write_text(STALLED_CLIENT_PROGRAM)
    node.run_script(
        """
        qemu-nbd -f raw --connect /dev/nbd5 'nbd+unix:///data?socket=/run/twinblock/nbd.sock' &>/dev/null
        until [ "$(blockdev --getsz /dev/nbd5)" != 0 ]; do sleep 0.1; done
        """
    )
    write_unsynced_file(node, "/dev/nbd5")
    node.run_script(
        f"""
        python3 /mnt/stall.py &>stall.log &
        until [ -e stalled ]; do sleep 0.1; done
        pid=$(systemctl show --value --property MainPID {NODE_UNIT})
        kill -USR1 $pid
        until grep -q restarting /mnt/daemon.log; do sleep 0.1; done
        kill -TERM $pid
        touch continue
        while kill -0 $pid; do sleep 0.1; done
        """
    )
    content = read_file(copy_volume(cluster, "data"))
    assert content == CONTENT


def test_stop_during_the_start_after_a_crash_flushes_an_nvme_device(image, cluster, node):
    node.start_daemon()
    write_unsynced_file(node, node.attach_device("data", "nvme-tcp"))
    cluster.pause("manager-1")  # The start waits up to 10 s for a manager.
    node.run_script(
        f"""
        get_pid() {{ systemctl show --value --property MainPID {NODE_UNIT}; }}
        old_pid=$(get_pid)
        kill -KILL $old_pid
        until pid=$(get_pid); [ $pid != 0 ] && [ $pid != $old_pid ]; do sleep 0.1; done
        # The daemon blocks SIGTERM before it creates its second thread.
        until [ "$(ls /proc/$pid/task | wc -l)" -gt 1 ]; do sleep 0.1; done
        kill -TERM $pid
        echo $pid >daemon.pid
        """
    )
    cluster.resume("manager-1")
    node.run_script("while kill -0 $(cat daemon.pid); do sleep 0.1; done")
    assert "detached volume data" in node.read_daemon_log()
    content = read_file(copy_volume(cluster, "data"))
    assert content == CONTENT


@pytest.mark.parametrize("cause", ["crash", "state-directory"])
def test_removal_is_refused_if_the_daemon_does_not_answer(image, cluster, node, cause):
    directory = "/run/other" if cause == "state-directory" else "/run/twinblock"
    node.run_script(f"echo TWINBLOCK_STATE_DIRECTORY={directory} >/etc/default/twinblock-node")
    node.start_daemon()
    device = node.run_script(f"twinblock attach data --frontend nbd-device --state-directory {directory}")
    write_unsynced_file(node, device)
    if cause == "crash":
        # Without a manager, the next daemon opens its control socket only after 10 s.
        cluster.kill(*cluster.list_process_ids("manager"))
        node.signal_daemon("KILL")
    output = node.run_script("sh /mnt/packaging/debian/prerm remove || echo refused")
    assert "refused" in output


def test_poweroff_during_a_reload_unmounts_the_volume(image, cluster, node):
    node.start_daemon()
    write_unsynced_file(node, node.attach_device("data", "nbd-device"))
    node.run_script(
        f"""
        echo 'touch /run/reloading
          until [ "$(systemctl is-system-running)" = stopping ]; do sleep 0.2; done; sleep 3' >/run/reload.sh
        mkdir /etc/systemd/system/{NODE_UNIT}.d
        printf "[Service]\\nExecReload=sh /run/reload.sh\\n" >/etc/systemd/system/{NODE_UNIT}.d/reload.conf
        systemctl daemon-reload
        systemctl reload --no-block {NODE_UNIT}
        until [ -e /run/reloading ]; do sleep 0.1; done
        (sleep 1; systemctl poweroff) &>/dev/null &
        """
    )
    node.wait_for_exit()
    image_path = copy_volume(cluster, "data")
    assert "needs_recovery" not in run_program("/sbin/dumpe2fs", "-h", image_path)
    assert read_file(image_path) == CONTENT

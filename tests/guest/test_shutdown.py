"""A shutdown, a stop of the daemon and a removal of the package lose no unsynced file."""

import os
import subprocess

import pytest

from frontend_support import run_program
from systemd_node import NODE_UNIT, SystemdNode

CONTENT = os.urandom(256 << 10)

on_each_kernel = pytest.mark.parametrize(
    "image", ["6.1", pytest.param("6.12", marks=pytest.mark.extended)], indirect=True
)


@pytest.fixture
def node(start_nodes):
    (node,) = start_nodes(1, SystemdNode)
    (node.exchange_directory / "content").write_bytes(CONTENT)
    # Nothing but a flush or an unmount writes the files.
    node.run_script("echo 0 >/proc/sys/vm/dirty_writeback_centisecs")
    node.start_daemon()
    return node


def list_frontends(node):
    return ["nbd-device", "nvme-tcp"] + ([] if node.run_script("uname -r").startswith("6.1.") else ["ublk"])


def format_device(cluster, node, volume_name, frontend):
    """Returns the device, for which /srv/`volume_name` is the mount point."""
    device = node.attach_device(cluster.create_volume(volume_name, "16M"), frontend)
    node.run_script(f"mkfs.ext4 -q {device}; mkdir /srv/{volume_name}")
    return device


def copy_volume(cluster, volume_name):
    image_path = cluster.work_directory / f"{volume_name}.img"
    server = cluster.serve(volume_name, mode="read-only")
    run_program("nbdcopy", server.get_uri(), image_path)
    assert server.terminate() == 0
    return image_path


def read_file(image_path):
    """Returns the content of /file after a replay of the journal."""
    subprocess.run(["/sbin/e2fsck", "-fy", image_path], capture_output=True)
    return subprocess.run(["/sbin/debugfs", "-R", "cat file", image_path], capture_output=True).stdout


@on_each_kernel
def test_poweroff_unmounts_manual_mounts_after_their_services_have_stopped(image, cluster, node):
    names = list_frontends(node)
    for name in names:
        node.run_script(f"mount {format_device(cluster, node, name, name)} /srv/{name}")
    node.run_script(
        f"""
        echo 'sleep 3; for name in {" ".join(names)}; do cp /mnt/content /srv/$name/file; done' >/run/stop.sh
        printf "[Service]\\nExecStart=sleep infinity\\nExecStop=sh /run/stop.sh\\n" \\
          >/etc/systemd/system/writer.service
        systemctl start writer
        (sleep 1; systemctl poweroff) &>/dev/null &
        """
    )
    node.wait_for_exit()
    for name in names:
        image_path = copy_volume(cluster, name)
        assert "needs_recovery" not in run_program("/sbin/dumpe2fs", "-h", image_path), name
        assert read_file(image_path) == CONTENT, name


@on_each_kernel
def test_stop_of_the_daemon_flushes_every_file_system(image, cluster, node):
    mount_commands = {
        name: f"mount {format_device(cluster, node, name, name)}" for name in list_frontends(node)
    }
    mount_commands["loop"] = f"mount -o loop {format_device(cluster, node, 'loop', 'nbd-device')}"
    device = format_device(cluster, node, "mapped", "nbd-device")
    node.run_script(f"dmsetup create mapped --noudevsync --table '0 32768 linear {device} 0'")
    mount_commands["mapped"] = "mount /dev/dm-0"
    for name, command in mount_commands.items():
        # Each is in a mount namespace that the daemon does not see, and has an open file.
        node.run_script(
            f"""
            unshare --mount sh -ec '{command} /srv/{name}; cp /mnt/content /srv/{name}/file
              sleep infinity </srv/{name}/file >/dev/null 2>&1 &'
            """
        )
    # The end of a login session sends both.
    node.run_script(
        f"""
        pid=$(systemctl show --value --property MainPID {NODE_UNIT})
        kill -TERM $pid; kill -HUP $pid
        while kill -0 $pid; do sleep 0.1; done
        """
    )
    for name in mount_commands:
        assert read_file(copy_volume(cluster, name)) == CONTENT, name
    assert node.run_script("ls /sys/class/nvme") == ""


@pytest.mark.parametrize("image", ["6.1"], indirect=True)
def test_package_is_removed_only_after_its_volumes_are_detached(image, cluster, node):
    cluster.create_volume("data", "16M")
    unit = "twinblock-attach@data"
    remove_command = "sh /mnt/packaging/debian/prerm remove"
    refusal = node.run_script(
        f"""
        systemctl enable --now {unit}
        device=$(twinblock daemon status | awk '/^data / {{ print $NF }}')
        mkfs.ext4 -q $device; mount $device /srv; cp /mnt/content /srv/file
        if {remove_command}; then exit 1; fi
        """
    )
    assert "attached volumes: data" in refusal
    node.run_script(f"umount /srv; twinblock detach data; {remove_command}")
    assert node.run_script(f"systemctl is-enabled {unit} || true") == "disabled"
    for name in (unit, NODE_UNIT):
        assert node.get_unit_property(name, "ActiveState") != "active"
    assert read_file(copy_volume(cluster, "data")) == CONTENT

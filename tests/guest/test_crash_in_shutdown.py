"""A crash of the daemon during a shutdown, in which systemd restarts no service, loses no unsynced file."""

import pytest

from systemd_node import NODE_UNIT
from test_shutdown import CONTENT, copy_volume, format_device, list_frontends, node, read_file  # noqa: F401

pytestmark = pytest.mark.parametrize("image", ["6.1"], indirect=True)

KILL_COMMAND = f"systemctl kill --signal KILL --kill-whom main {NODE_UNIT}"


def mount_volumes(cluster, node, mount_command="mount"):  # noqa: F811
    """Returns their names, and a command that writes a file to each."""
    names = list_frontends(node)
    for name in names:
        node.run_script(f"{mount_command} {format_device(cluster, node, name, name)} /srv/{name}")
    return names, "; ".join(f"cp /mnt/content /srv/{name}/file" for name in names)


def power_off_and_check(cluster, node, names, script):  # noqa: F811
    node.run_script(f"{script}\n(sleep 1; systemctl poweroff) &>/dev/null &")
    node.wait_for_exit()
    for name in names:
        assert read_file(copy_volume(cluster, name)) == CONTENT, name


def test_service_writes_in_its_stop_after_the_crash(image, cluster, node):  # noqa: F811
    names, write_command = mount_volumes(cluster, node, "mount -o _netdev")
    power_off_and_check(
        cluster,
        node,
        names,
        f"""
        echo '{KILL_COMMAND}; {write_command}' >/run/stop.sh
        printf "[Unit]\\nAfter=remote-fs.target\\nRequiresMountsFor=/srv/{names[0]} /srv/{names[1]}
          [Service]\\nExecStart=sleep infinity\\nExecStop=sh /run/stop.sh\\n" \\
          >/etc/systemd/system/writer.service
        systemctl start writer
        """,
    )


@pytest.mark.extended
def test_shutdown_starts_before_the_restart(image, cluster, node):  # noqa: F811
    names, write_command = mount_volumes(cluster, node)
    power_off_and_check(
        cluster,
        node,
        names,
        f"""
        printf "[Service]\\nRestartSec=1h\\n" >/etc/systemd/system/twinblock-.service.d/delay.conf
        systemctl daemon-reload
        {write_command}
        {KILL_COMMAND}
        until [ $(systemctl show --value --property SubState {NODE_UNIT}) = auto-restart ]; do sleep 0.2; done
        """,
    )


@pytest.mark.extended
def test_daemon_crashes_in_its_own_stop(image, cluster, node):  # noqa: F811
    """The file systems are in another mount namespace, so only the daemon's flush reaches them."""
    device = format_device(cluster, node, "data", "nbd-device")
    power_off_and_check(
        cluster,
        node,
        ["data"],
        f"""
        mkdir /etc/systemd/system/{NODE_UNIT}.d
        printf "[Service]\\nKillSignal=SIGABRT\\nLimitCORE=0\\n" >/etc/systemd/system/{NODE_UNIT}.d/crash.conf
        systemctl daemon-reload
        unshare --mount sh -ec 'mount -o commit=300 {device} /srv/data; cp /mnt/content /srv/data/file
          sleep infinity </srv/data/file >/dev/null 2>&1 &'
        """,
    )

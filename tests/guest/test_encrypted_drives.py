"""Encrypted drives under the packaged unit. The cluster runs in the guest, which has dm-crypt."""

import json

import pytest

from systemd_node import SystemdNode

MARKER = "card-number-4111"
PROLOGUE = f"""
export TWINBLOCK_CLUSTER=/run/cluster/client.toml
options=(--config /etc/twinblock/target.toml --reload-exec "systemctl reload twinblock-target")
count_markers() {{ grep -a -c {MARKER} "$1" || true; }}
stop_local_process() {{
  pid=$(cat /run/cluster/$1/pid)
  kill $pid
  while [ -e /proc/$pid/fd/0 ]; do sleep 0.2; done
}}
"""
# target-1 of a local cluster becomes the packaged target, with /dev/loop0 as its only drive.
START_SCRIPT = """
ip route delete 127.0.0.0/8
ip address add 127.0.0.1/8 dev lo
for index in 0 1; do truncate -s 160M /run/disk-$index; losetup /dev/loop$index /run/disk-$index; done
twinblock cluster up /run/cluster --targets 3 --drive-size 128M
twinblock target drain target-3
getent passwd twinblock || useradd --system twinblock
install -o twinblock -m 600 /run/cluster/target-1/credential.pem /etc/twinblock/
sed -e "s|^drives = .*|drives = ['/dev/mapper/twinblock-loop0']|" -e /format_blank_drives/d \\
  /run/cluster/target-1/config.toml >/etc/twinblock/target.toml
twinblock drive format --encrypt --allow-missing-hardware-id /dev/loop0
stop_local_process target-1
systemctl start twinblock-target
"""


def run_script(node, script):
    return node.run_script(PROLOGUE + script)


def assert_refused(node, command, expected_text):
    assert expected_text in run_script(node, f"if {command} 2>&1; then exit 1; fi")


def wait_for_drive(node, name):
    run_script(node, f"until twinblock drive list | grep 'twinblock-{name} *up'; do sleep 1; done")


@pytest.mark.extended
def test_encrypted_drive_hides_data_opens_at_start_and_loses_its_key_at_removal(start_nodes):
    (node,) = start_nodes(1, SystemdNode)
    run_script(node, START_SCRIPT)
    wait_for_drive(node, "loop0")
    run_script(
        node,
        f"""
        twinblock volume create data --size 1M
        seq -f "{MARKER} %014g" 32768 >/run/content
        twinblock serve data --nbd /run/nbd.socket & server=$!
        until [ -S /run/nbd.socket ]; do sleep 0.2; done
        nbdcopy /run/content "nbd+unix:///data?socket=/run/nbd.socket"
        kill $server; wait $server
        twinblock cluster wait --timeout 120
        [ "$(count_markers /dev/mapper/twinblock-loop0)" -gt 30000 ]
        [ "$(count_markers /run/disk-0)" = 0 ]
        [ "$(stat -c %U:%a /etc/twinblock/keys/twinblock-loop0/key)" = root:600 ]

        systemctl stop twinblock-target
        udevadm settle
        dmsetup remove twinblock-loop0
        """,
    )
    assert_refused(node, "twinblock drive format --force /dev/loop0", "is encrypted")
    assert_refused(node, "twinblock drive format --force --encrypt /dev/loop0", "or its key")
    assert_refused(node, "twinblock drive destroy-key /dev/mapper/twinblock-loop0", "the configuration lists")
    run_script(
        node,
        """
        systemctl start twinblock-target
        twinblock cluster wait --timeout 120
        twinblock volume verify data
        twinblock target resume target-3
        twinblock drive replace target-1 /dev/mapper/twinblock-loop0 /dev/loop1 "${options[@]}" \\
          --encrypt --allow-missing-hardware-id
        twinblock cluster wait --timeout 120
        twinblock volume verify data
        [ ! -e /dev/mapper/twinblock-loop0 ]
        """,
    )
    assert run_script(node, "ls /etc/twinblock/keys").split() == ["audit.log", "twinblock-loop1"]
    entry = json.loads(run_script(node, "cat /etc/twinblock/keys/audit.log"))
    assert entry["luks_uuid"] == run_script(node, "blkid -p -s UUID -o value /dev/loop0")

    run_script(
        node,
        """
        twinblock drive add target-1 --force /dev/loop0 --config /etc/twinblock/target.toml \\
          --encrypt --allow-missing-hardware-id
        systemctl reload twinblock-target
        """,
    )
    wait_for_drive(node, "loop0")
    run_script(
        node,
        """
        twinblock drive drain target-1 /dev/mapper/twinblock-loop0
        twinblock drive remove target-1 /dev/mapper/twinblock-loop0 "${options[@]}" --assume-lost
        [ -s /etc/twinblock/keys/twinblock-loop0/key ]
        twinblock drive destroy-key /dev/mapper/twinblock-loop0
        """,
    )
    assert run_script(node, "ls /etc/twinblock/keys").split() == ["audit.log", "twinblock-loop1"]

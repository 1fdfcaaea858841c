"""Attachments that a node declares in files, and `drive list` on a device of the kernel's NVMe driver."""

import json

import pytest

from systemd_node import SystemdNode


@pytest.mark.extended
def test_each_declared_attachment_has_its_own_options(cluster, start_nodes):
    (node,) = start_nodes(1, SystemdNode)
    for name in ("archive", "data"):
        cluster.create_volume(name)
    node.run_script(
        """
        mkdir -p /etc/default /etc/twinblock/attachments
        echo "TWINBLOCK_ATTACH_OPTIONS=--frontend nbd-device" >/etc/default/twinblock-node
        echo "TWINBLOCK_ATTACH_OPTIONS=--mode read-only --frontend nbd-device" \\
          >/etc/twinblock/attachments/archive.conf
        systemctl enable --now twinblock-attach@archive twinblock-attach@data
        """
    )
    exports = json.loads(node.run_script("twinblock daemon status --json"))["exports"]
    assert {export["volume"]: export["mode"] for export in exports} == {
        "archive": "read-only",
        "data": "exclusive",
    }


@pytest.mark.extended
def test_drive_list_agrees_with_nvme_cli(cluster, start_nodes):
    (node,) = start_nodes(1, SystemdNode)
    node.start_daemon()
    device = node.attach_device(cluster.create_volume("data"), "nvme-tcp")
    (drive,) = json.loads(node.run_script(f"twinblock drive list {device} --json"))["drives"]
    controller = json.loads(node.run_script(f"nvme id-ctrl {device} --output-format json"))
    log = json.loads(node.run_script(f"nvme smart-log {device} --output-format json"))
    assert (drive["model"], drive["serial_number"]) == ("Twinblock", controller["sn"].strip())
    assert drive["wear_percent"] == log["percent_used"]
    assert drive["written_bytes"] == int(log["data_units_written"]) * 512000

"""`drive list` shows the hardware of the drives in this server. tests/guest covers the NVMe health log."""

import os
import subprocess

from maintenance_support import get_config_path, wait_for_target_state
from operations_support import assert_refused


def replace_sysfs_devices(exit_stack, work_directory, drive_path):
    """Makes the file system of `drive_path` appear as a partition of a SCSI disk."""
    disk = work_directory / "sysfs/sdx"
    (disk / "device").mkdir(parents=True)
    (disk / "device/model").write_text("Example SSD   \n")
    (disk / "device/vpd_pg80").write_bytes(b"\0\x80\0\x08  S12345")
    (disk / "sdx1").mkdir()
    (disk / "sdx1/partition").write_text("1\n")
    device = drive_path.stat().st_dev
    (disk.parent / f"{os.major(device)}:{os.minor(device)}").symlink_to(disk / "sdx1")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)  # The mount must not propagate.
    subprocess.run(["mount", "--bind", disk.parent, "/sys/dev/block"], check=True)
    exit_stack.callback(subprocess.run, ["umount", "/sys/dev/block"], check=True)


def list_serial_numbers(cluster, /, **options):
    drives = cluster.run_json("drive", "list", **options)["drives"]
    return {drive["target"]: drive["serial_number"] for drive in drives}


def test_hardware_is_shown_only_for_present_drives_of_this_server(start_cluster, exit_stack, work_directory):
    cluster = start_cluster(targets=3)
    replace_sysfs_devices(exit_stack, work_directory, cluster.get_drive_path("target-1"))
    assert "Example SSD  S12345" in cluster.run("drive", "list").stdout
    remote_path = work_directory / "remote.toml"
    text = (cluster.directory / "client.toml").read_text()
    remote_path.write_text(text.replace("administrator.pem", str(cluster.directory / "administrator.pem")))
    options = {"cluster": remote_path, "config": get_config_path(cluster, "target-2")}
    assert list_serial_numbers(cluster, **options) == {
        "target-1": None,
        "target-2": "S12345",
        "target-3": None,
    }
    cluster.kill("target-3")
    wait_for_target_state(cluster, "target-3", "down")
    assert list_serial_numbers(cluster) == {"target-1": "S12345", "target-2": "S12345", "target-3": None}
    assert_refused(cluster.run("drive", "list", work_directory / "absent", check=False), "cannot inspect")

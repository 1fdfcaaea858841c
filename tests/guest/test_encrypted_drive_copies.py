"""A copy of an encrypted drive has the LUKS UUID of its original."""

import pytest

from storage_server import get_config_option

pytestmark = pytest.mark.xdist_group("encrypted_drive_copies")


def test_unlock_does_not_prefer_a_copy_to_the_original(server):
    server.create_cluster(2)
    server.run_script("create_disk 1")
    server.replace_initial_drive("target-1", "/dev/loop1")
    server.write_volume()
    # The removal of the mapping stands for a reboot.
    mapping_table = server.run_script(
        f"""
        stop_process TERM target-1
        dmsetup remove --retry twinblock-loop1
        udevadm settle
        cp --sparse=always /run/disks/1 /run/disks/2
        losetup /dev/loop2 /run/disks/2
        udevadm settle
        twinblock drive unlock {get_config_option("target-1")} || true
        dmsetup deps -o devname
        """
    )
    assert "(loop2)" not in mapping_table and "(loop1)" in mapping_table

"""A copy of an encrypted drive has the LUKS UUID of its original."""

import pytest

from harness.known_issue import expect_defect, known_issue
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


def encrypt_drive_and_attach_copy(server, original_options="", copy_options=""):
    """The options of `dmsetup create` can give a device an id, as a logical volume or a LUN has one."""
    server.create_cluster(2)
    server.run_script(
        f"""
        create_disk 1
        dmsetup create original {original_options} --table "0 131072 linear /dev/loop1 0"
        """
    )
    server.replace_initial_drive("target-1", "/dev/mapper/original")
    server.run_script(
        f"""
        stop_process TERM target-1
        dmsetup remove --retry twinblock-original
        cp --sparse=always /run/disks/1 /run/disks/2
        copy_path=$(losetup --find --show /run/disks/2)
        dmsetup create copy {copy_options} --table "0 131072 linear $copy_path 0"
        udevadm settle
        ln -sf /dev/mapper/copy /dev/disk/by-uuid/$(cat /run/cluster/target-1/keys/*/uuid)
        """
    )


def is_copy_unlocked(server, options=""):
    unlock_command = f"twinblock drive unlock {get_config_option('target-1')} {options}"
    return "(copy)" in server.run_script(f"{unlock_command} || true; dmsetup deps -o devname")


def test_unlock_opens_a_copy_only_once_it_is_accepted(server):
    encrypt_drive_and_attach_copy(server, "--uuid first", "--uuid second")
    server.run_script("dmsetup suspend --nolockfs original")
    assert not is_copy_unlocked(server)
    server.run_script(
        "dmsetup resume original; udevadm settle; dmsetup remove --retry original; udevadm settle"
    )
    assert not is_copy_unlocked(server)
    assert is_copy_unlocked(server, "--accept-new-device /dev/mapper/twinblock-original")
    server.run_script("udevadm settle; dmsetup remove --retry twinblock-original")
    assert is_copy_unlocked(server)


def test_unlock_opens_a_device_that_has_its_id_and_another_name(server):
    encrypt_drive_and_attach_copy(server, "--uuid first")
    server.run_script("dmsetup remove --retry original; dmsetup rename copy --setuuid first; udevadm settle")
    assert is_copy_unlocked(server)


@known_issue("a copy equals a renumbered original if neither device has a hardware id")
def test_unlock_refuses_a_copy_without_hardware_ids(server):
    """Needs --allow-missing-hardware-id, or a key of an earlier release."""
    encrypt_drive_and_attach_copy(server)
    server.run_script("dmsetup remove --retry original; udevadm settle")
    is_unlocked = is_copy_unlocked(server)
    with expect_defect():
        assert not is_unlocked


def test_operator_can_open_a_renumbered_drive_whose_recorded_path_is_hung(server):
    """Without hardware ids, that equals a copy beside its hung original."""
    encrypt_drive_and_attach_copy(server)
    server.run_script("dmsetup suspend --nolockfs original")
    assert not is_copy_unlocked(server)
    assert is_copy_unlocked(server, "--accept-new-device /dev/mapper/twinblock-original")

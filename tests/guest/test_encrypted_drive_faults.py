"""An encrypted drive is formatted, recovers and is replaced as a plain one is."""

import json

import pytest

from harness.machine import wait_until
from storage_server import get_config_option

pytestmark = pytest.mark.xdist_group("encrypted_drive_faults")

CONFIG = get_config_option("target-1")
DISK = "/dev/disk/by-id/virtio-first"
MAPPING = "/dev/mapper/twinblock-virtio-first"
DRIVER_DIRECTORY = "/sys/bus/virtio/drivers/virtio_blk"
UNPLUG_DISK = f"""
basename {DRIVER_DIRECTORY}/virtio* >/run/disk-address
cat /run/disk-address >{DRIVER_DIRECTORY}/unbind
udevadm settle
"""
PLUG_DISK = f"cat /run/disk-address >{DRIVER_DIRECTORY}/bind; udevadm settle\n"
# Suspending it makes the disk hang.
CREATE_LOWER_DEVICE = f"dmsetup create lower --table '0 131072 linear {DISK} 0'; udevadm settle"
RELOAD_TARGET = "kill -HUP $(cat /run/cluster/target-1/pid)"


def create_cluster(server):
    server.create_cluster(2)
    server.run_script(
        f"""
        [ -e {DRIVER_DIRECTORY}/virtio* ] || {{ {PLUG_DISK} }}
        udevadm trigger --settle --sysname-match 'vd*'
        for offset_mib in 0 63; do dd if=/dev/zero of={DISK} bs=1M count=1 seek=$offset_mib conv=fsync; done
        udevadm settle
        """
    )


def configure_packaged_target(server, *device_paths):
    """Stops target-1, and gives its credential and the encrypted devices to the unit."""
    drives = ", ".join(f"'/dev/mapper/twinblock-{path.split('/')[-1]}'" for path in device_paths)
    server.run_script(
        f"""
        getent passwd twinblock || useradd --system twinblock
        install -o twinblock -m 600 /run/cluster/target-1/credential.pem /etc/twinblock/
        stop_process TERM target-1
        set_drives target-1 "{drives}"
        cp /run/cluster/target-1/config.toml /etc/twinblock/target.toml
        twinblock drive format $encrypt {" ".join(device_paths)}
        udevadm settle
        """
    )


def wait_for_locked_drive(server, mapped_path):
    def is_reported():
        drives = server.list_drives("target-1")
        return any(f"open {mapped_path}: No such file" in drive["error_message"] for drive in drives)

    wait_until(is_reported, f"the report that {mapped_path} is absent", 120)


def test_format_accepts_any_name_and_size(server):
    create_cluster(server)
    long_name = "nvme-" + "0123456789" * 13
    output = server.run_script(
        f"""
        create_disk 1
        ln -s /dev/loop1 /run/disks/{long_name}
        create_disk 2
        ln -s /dev/loop2 "/run/disks/new disk"
        # Its size is no multiple of the physical sector, as that of a last partition.
        dmsetup create odd --table "0 131071 linear {DISK} 0"
        udevadm settle
        twinblock drive format {CONFIG} $encrypt /run/disks/{long_name} "/run/disks/new disk" /dev/mapper/odd
        """
    )
    paths = [f"/dev/mapper/twinblock-{name}" for name in (long_name[:117], "new_disk", "odd")]
    assert output.endswith("formatted " + ", ".join(paths))


def test_format_leaves_no_plain_text(server):
    """A loop device on ramfs supports no discard."""
    server.create_cluster(2)
    output = server.run_script(
        f"""
        mkdir -p /run/ramfs; mount -t ramfs ramfs /run/ramfs
        head -c 48M <(yes card-number-4111) >/run/ramfs/disk
        losetup /dev/loop2 /run/ramfs/disk
        twinblock drive format {CONFIG} $encrypt --force /dev/loop2
        grep -a -c card-number-4111 /run/ramfs/disk || true
        umount --lazy /run/ramfs
        """
    )
    assert output.splitlines()[-1] == "0"


def test_repetition_of_an_interrupted_format_leaves_no_plain_text(server):
    server.create_cluster(2)
    output = server.run_script(
        f"""
        mkdir -p /run/ramfs; mount -t ramfs ramfs /run/ramfs
        head -c 47M <(yes card-number-4111) >/run/ramfs/disk; truncate -s 48M /run/ramfs/disk
        losetup /dev/loop2 /run/ramfs/disk
        format="twinblock drive format {CONFIG} $encrypt /dev/loop2"
        if strace -fo /dev/null -e fallocate -e inject=fallocate:signal=KILL $format --force; then exit 1; fi
        cmp --ignore-initial 4096 --bytes 4096 /dev/loop2 /dev/zero
        $format || $format --force
        grep -a -c card-number-4111 /run/ramfs/disk || true
        umount --lazy /run/ramfs
        """
    )
    assert output.splitlines()[-1] == "0"


def test_packaged_target_opens_a_drive_that_returns_or_appears_late(server):
    create_cluster(server)
    configure_packaged_target(server, DISK)
    server.run_script("systemctl start twinblock-target")
    server.wait_for_drive_state("target-1", MAPPING, "up")
    server.write_volume()
    server.run_script(f"{UNPLUG_DISK}{PLUG_DISK}systemctl restart twinblock-target")
    server.check_volume()
    assert server.get_drive_states("target-1")[MAPPING] == "up"

    server.run_script(f"{UNPLUG_DISK}systemctl restart twinblock-target")
    wait_for_locked_drive(server, MAPPING)
    server.run_script(PLUG_DISK)
    server.wait_for_drive_state("target-1", MAPPING, "up")
    server.check_volume()

    # A mapping that works stays on its device, although the link of its UUID leads to a copy.
    server.run_script(
        f"""
        systemctl stop twinblock-target
        cp {DISK} /run/disks/copy; losetup /dev/loop1 /run/disks/copy; udevadm settle
        ln -sf /dev/loop1 /dev/disk/by-uuid/$(cat /etc/twinblock/keys/*/uuid)
        twinblock drive unlock
        [ -z "$(ls /sys/block/loop1/holders)" ]
        """
    )


def test_disk_is_replaced_at_its_path(server):
    """First a plain drive by an encrypted one, and then that by another."""
    create_cluster(server)
    server.run_script(f"twinblock drive replace target-1 /run/cluster/target-1/drive-1.img {DISK}")
    server.write_volume()
    old_path = DISK
    for new_path in (MAPPING, f"{MAPPING}-2"):
        server.run_script(
            f"""
            sed -i /format_blank_drives/d /run/cluster/target-1/config.toml
            {UNPLUG_DISK}{PLUG_DISK}
            dd if=/dev/zero of={DISK} bs=1M count=64 conv=fsync
            stop_process KILL target-1
            twinblock cluster up /run/cluster
            """
        )
        server.wait_for_drive_state("target-1", old_path, "failed")
        command = f"twinblock drive replace target-1 {old_path} {DISK} --encrypt --json"
        output = server.run_script(f"{command} 2>/run/errors || cat /run/errors")
        assert f"{new_path} has replaced" in json.loads(output)["message"]
        assert server.get_drive_states("target-1") == {new_path: "up"}
        old_path = new_path
    server.check_volume()
    assert server.run_script("ls /run/cluster/target-1/keys").split() == [
        "audit.log",
        old_path.split("/")[-1],
    ]


def test_removal_of_a_hung_drive_destroys_its_key(server):
    create_cluster(server)
    mapping = "/dev/mapper/twinblock-lower"
    server.run_script(
        f"""
        {CREATE_LOWER_DEVICE}
        twinblock drive add target-1 /dev/mapper/lower $encrypt
        {RELOAD_TARGET}
        """
    )
    server.wait_for_drive_state("target-1", mapping, "up")
    server.run_script(
        "udevadm settle; dmsetup suspend --nolockfs lower; twinblock volume create data --size 8M"
    )
    server.wait_for_drive_state("target-1", mapping, "hung")
    server.run_script(
        f"""
        twinblock drive drain target-1 {mapping}
        (twinblock drive remove target-1 {mapping} && touch removed) &>removal.log &
        for _ in $(seq 120); do [ -e removed ] || sleep 0.5; done
        cat removal.log
        rm removed
        dmsetup resume lower
        [ "$(ls /run/cluster/target-1/keys)" = audit.log ]
        """
    )


def test_packaged_target_starts_without_a_hung_drive_and_opens_it_later(server):
    create_cluster(server)
    server.run_script(f"create_disk 1; {CREATE_LOWER_DEVICE}")
    configure_packaged_target(server, "/dev/mapper/lower", "/dev/loop1")
    server.run_script(
        """
        dmsetup remove --retry twinblock-lower twinblock-loop1
        udevadm settle
        dmsetup suspend --nolockfs lower
        systemctl start --no-block twinblock-target
        """
    )
    server.wait_for_drive_state("target-1", "/dev/mapper/twinblock-loop1", "up")
    wait_for_locked_drive(server, "/dev/mapper/twinblock-lower")
    server.run_script("dmsetup resume lower")
    server.wait_for_drive_state("target-1", "/dev/mapper/twinblock-lower", "up")

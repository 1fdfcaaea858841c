"""An encrypted drive has the guards of a plain one. A second loop device stands for a second path."""

import pytest

from harness.machine import wait_until
from storage_server import get_config_option

pytestmark = pytest.mark.xdist_group("encrypted_drive_guards")

MAPPING = "/dev/mapper/twinblock-loop1"
OWNER, OTHER = get_config_option("target-1"), get_config_option("target-2")
SKIP = "--force --skip-last-copy-check"


def start_with_second_path(server, loop_options=""):
    """target-1 serves /dev/loop1, which is also /dev/loop2. The server of target-2 has no key."""
    server.create_cluster(2)
    server.run_script(f"create_disk 1 {loop_options}; losetup {loop_options} /dev/loop2 /run/disks/1")
    server.replace_initial_drive("target-1", "/dev/loop1")
    server.write_volume()


def share_key_directory(server):
    server.run_script(
        """
        for id in target-1 target-2; do
          cp /run/cluster/$id/credential.pem /etc/twinblock/$id.pem
          sed -i "s|^credential = .*|credential = '/etc/twinblock/$id.pem'|" /run/cluster/$id/config.toml
        done
        """
    )


def unlist_drive(server, target_id):
    server.run_script(
        f"""
        twinblock drive drain {target_id} {MAPPING}
        set_drives {target_id} "'drive-1.img'"
        kill -HUP $(cat /run/cluster/{target_id}/pid)
        """
    )
    server.wait_for_drive_state(target_id, MAPPING, "down")


def test_format_without_the_key_needs_a_released_lease(server):
    start_with_second_path(server)
    server.assert_refused(f"drive format /dev/loop2 {OTHER} --force", "cannot decrypt")
    server.assert_refused(f"drive format /dev/loop2 {OTHER} {SKIP} $encrypt", "cannot decrypt")
    server.assert_refused(f"drive release-lease /dev/loop2 {OTHER}", "a running target has open")

    server.run_script("cp --sparse=always /run/disks/1 /run/disks/3; losetup /dev/loop3 /run/disks/3")
    server.run_script(f"twinblock drive release-lease /dev/loop3 {OTHER}")
    server.assert_refused(f"drive format /dev/loop3 {OTHER} --force", "or its original, open as")
    server.run_script(f"twinblock drive format /dev/loop3 {OTHER} {SKIP}")

    server.run_script(f"stop_process KILL target-1; twinblock drive release-lease /dev/loop2 {OTHER}")
    server.wait_for_drive_state("target-1", MAPPING, "down")
    server.assert_refused(f"drive format /dev/loop2 {OTHER} --force", "drives that the groups still need")
    # The next owner ends the release.
    server.run_script("twinblock cluster up /run/cluster")
    server.check_volume()
    server.assert_refused(f"drive format /dev/loop2 {OTHER} {SKIP}", "cannot decrypt")


def test_format_with_the_key_checks_the_second_path_and_the_lease(server):
    start_with_second_path(server, "--sector-size 4096")
    server.assert_refused(f"drive format /dev/loop2 {OWNER} --force", "is encrypted")
    server.assert_refused(f"drive format /dev/loop2 {OWNER} {SKIP}", f"is a second path to {MAPPING}")
    server.run_script("cp -a /run/cluster/target-1/keys /run/cluster/target-2/")
    server.assert_refused(f"drive format /dev/loop2 {OTHER} {SKIP}", 'has the lease of target "target-1"')
    server.assert_refused(f"drive release-lease /dev/loop2 {OTHER}", "a running target has open")
    server.assert_refused(f"drive format {MAPPING} {OTHER} {SKIP}", "is in use")
    server.check_volume()

    server.run_script("stop_process KILL target-1")
    server.wait_for_drive_state("target-1", MAPPING, "down")
    server.assert_refused(f"drive format {MAPPING} {OWNER} --force", "a group still needs this drive")
    # As after a crash on another host.
    server.run_script("rm -r /dev/shm/*")
    server.assert_refused(f"drive format /dev/loop2 {OTHER} {SKIP}", "twinblock drive release-lease")
    server.run_script(f"twinblock drive release-lease /dev/loop2 {OTHER}")
    server.run_script(f"twinblock drive format /dev/loop2 {OTHER} {SKIP}")


def test_key_is_kept_while_any_target_has_its_drive(server):
    server.create_cluster(3)
    share_key_directory(server)
    server.run_script("create_disk 1")
    server.replace_initial_drive("target-1", "/dev/loop1")
    server.write_volume()
    destruction = f"drive destroy-key {MAPPING}"
    server.assert_refused(f"{destruction} {OTHER} --skip-last-copy-check", "is in use by a target")

    link = "/dev/disk/by-id/dm-name-twinblock-loop1"
    server.run_script(f"""stop_process KILL target-1; set_drives target-1 "'{link}'" """)
    server.assert_refused(f"{destruction} {OWNER} --skip-last-copy-check", f"the configuration lists {link}")
    # Only the stored metadata names the key of a stopped target.
    server.run_script(
        """
        dmsetup remove --retry twinblock-loop1
        stop_process KILL manager-1
        twinblock cluster up /run/cluster --only manager-1
        """
    )
    wait_until(
        lambda: "of target target-1 uses this key" in server.get_refusal(f"{destruction} {OTHER}"),
        "the end of the outage",
        120,
    )
    server.assert_refused(f"{destruction} {OWNER} --skip-last-copy-check", f"the configuration lists {link}")
    server.run_script(f"twinblock drive unlock {OWNER}; twinblock cluster up /run/cluster")
    server.check_volume()


def test_removal_keeps_the_key_of_a_drive_that_was_formatted_for_another_target(server):
    server.create_cluster(2)
    share_key_directory(server)
    server.run_script(
        """
        create_disk 1
        twinblock drive add target-1 /dev/loop1 $encrypt
        kill -HUP $(cat /run/cluster/target-1/pid)
        """
    )
    server.wait_for_drive_state("target-1", MAPPING, "up")
    unlist_drive(server, "target-1")
    server.assert_refused(f"drive destroy-key {MAPPING} {OTHER}", "of target target-1 uses this key")
    server.run_script(
        f"twinblock drive add target-2 {MAPPING} --force; kill -HUP $(cat /run/cluster/target-2/pid)"
    )
    server.wait_for_drive_state("target-2", MAPPING, "up")
    assert "of target target-2 uses this key" in server.run_script(
        f"twinblock drive remove target-1 {MAPPING}"
    )

    # No manager knows a drive that has only been formatted.
    unlist_drive(server, "target-2")
    server.run_script(f"twinblock drive add target-1 {MAPPING} --force")
    assert "it has been formatted as drive" in server.run_script(f"twinblock drive remove target-2 {MAPPING}")

    server.run_script(
        f"""
        set_drives target-1 "'drive-1.img'"
        twinblock drive destroy-key {MAPPING} {OWNER}
        [ "$(ls /etc/twinblock/keys)" = audit.log ]
        twinblock drive format /dev/loop1 {OWNER} --force
        """
    )


def test_replacement_formats_a_new_device_that_has_the_former_name_of_another_drive(server):
    server.create_cluster(2)
    server.run_script("create_disk 1; create_disk 2; ln -sf /dev/loop1 /run/disks/nvme0n1")
    server.replace_initial_drive("target-1", "/run/disks/nvme0n1")
    old_path, first_path = "/run/cluster/target-1/old.img", "/dev/mapper/twinblock-nvme0n1"
    server.run_script(
        f"twinblock drive add target-1 {old_path} --size 32M; kill -HUP $(cat /run/cluster/target-1/pid)"
    )
    server.wait_for_drive_state("target-1", old_path, "up")
    server.run_script(
        f"""
        twinblock drive drain target-1 {old_path}
        ln -sf /dev/loop2 /run/disks/nvme0n1
        # The repetition continues with the same mapping.
        if twinblock drive replace target-1 {old_path} /run/disks/nvme0n1 $encrypt --reload-exec false; then
          exit 1
        fi
        twinblock drive replace target-1 {old_path} /run/disks/nvme0n1 $encrypt
        """
    )
    assert server.get_drive_states("target-1") == {first_path: "up", f"{first_path}-2": "up"}
    assert "loop2" in server.run_script(f"dmsetup deps -o devname {first_path}-2")


def test_copies_of_both_mirrors_wait_for_a_confirmation(server):
    """A device-mapper device has an id of its own, as a logical volume or a LUN does."""
    server.create_cluster(2)
    create_device = 'dmsetup create disk$index --uuid $kind-$index --table "0 131072 linear $device 0"'
    server.run_script(
        f"""
        for index in 1 2; do
          create_disk $index
          kind=original device=/dev/loop$index
          {create_device}
        done
        """
    )
    for index in (1, 2):
        server.replace_initial_drive(f"target-{index}", f"/dev/mapper/disk{index}")
    server.run_script(
        f"""
        twinblock volume create data --size 1M
        start_server
        head -c 1M /dev/urandom | nbdcopy - "$volume_uri"
        twinblock cluster wait --timeout 120
        # The manager must not learn of a commit that the copies lack.
        stop_process KILL manager-1
        for index in 1 2; do
          dmsetup suspend --nolockfs disk$index
          cp --sparse=always /run/disks/$index /run/disks/copy-$index
          dmsetup resume disk$index
        done
        head -c 1M /dev/urandom | nbdcopy - "$volume_uri"
        # A power loss.
        kill -KILL $server_pid
        for id in target-1 target-2; do stop_process KILL $id; done
        rm -r /dev/shm/*
        for index in 1 2; do
          until dmsetup remove twinblock-disk$index; do sleep 0.2; done
          dmsetup remove --retry disk$index
          losetup --detach /dev/loop$index
          kind=copy device=$(losetup --find --show /run/disks/copy-$index)
          {create_device}
          udevadm settle
          twinblock drive unlock --config /run/cluster/target-$index/config.toml \\
            --accept-new-device /dev/mapper/twinblock-disk$index
        done
        twinblock cluster up /run/cluster
        """
    )
    wait_until(
        lambda: "confirm-drives" in server.run_script("twinblock cluster status || true"), "the wait", 120
    )

"""A guest with udev and dm-crypt that runs a whole local cluster, whose drives can be loop devices."""

import json
import shutil

from harness.machine import REPOSITORY_DIRECTORY, TWINBLOCK, wait_until
from systemd_node import SystemdNode
from virtual_machine import VirtualMachine

PROLOGUE = """
export TWINBLOCK_CLUSTER=/run/cluster
encrypt="--encrypt --allow-missing-hardware-id"
create_disk() { truncate -s 64M /run/disks/$1; losetup "${@:2}" /dev/loop$1 /run/disks/$1; }
stop_process() {
  local pid=$(cat /run/cluster/$2/pid)
  kill -$1 $pid
  while [ -e /proc/$pid/fd/0 ]; do sleep 0.1; done
}
set_drives() {
  sed -i -e "s|^drives = .*|drives = [$2]|" -e /format_blank_drives/d /run/cluster/$1/config.toml
}
start_server() {
  rm -f /run/nbd.socket* /run/serve.log
  twinblock serve data --nbd /run/nbd.socket >/run/serve.log 2>&1 & server_pid=$!
  until grep -qs nbd+unix /run/serve.log; do kill -0 $server_pid; sleep 0.1; done
}
copy_volume() { start_server; nbdcopy "$@"; kill $server_pid; wait $server_pid; }
volume_uri="nbd+unix:///data?socket=/run/nbd.socket"
"""
BOOT_SCRIPT = """
install /mnt/twinblock /usr/bin/
cp /mnt/packaging/systemd/* /lib/systemd/system/
cp /mnt/packaging/udev/* /lib/udev/rules.d/
printf "[Service]\\nStandardOutput=append:/mnt/units.log\\n" |
  install -D -m 644 /dev/stdin /etc/systemd/system/twinblock-.service.d/log.conf
until systemctl is-active basic.target; do sleep 0.2; done
ip route delete 127.0.0.0/8
ip address replace 127.0.0.1/8 dev lo
systemctl daemon-reload
systemctl start systemd-journald systemd-udevd
echo 1 >/sys/devices/system/cpu/cpu1/online
mount -t tmpfs tmpfs /dev/shm
mount -o remount,size=600M /run
"""
RESET_SCRIPT = """
for name in $(ls /dev/mapper | grep -v control); do dmsetup resume $name || true; done
systemctl stop twinblock-target twinblock-unlock
[ ! -e /run/cluster ] || twinblock cluster down /run/cluster
udevadm settle
until dmsetup remove_all; [ -z "$(ls /dev/mapper | grep -v control)" ]; do sleep 0.2; done
until losetup --detach-all; [ -z "$(losetup --list)" ]; do sleep 0.2; done
rm -rf /run/cluster /run/disks /etc/twinblock /dev/shm/*
mkdir /run/disks /etc/twinblock
"""


def get_config_option(target_id):
    return f"--config /run/cluster/{target_id}/config.toml"


class StorageServer(VirtualMachine):
    """It has one virtual disk, with 512-byte logical and 4,096-byte physical sectors."""

    kernel_arguments = SystemdNode.kernel_arguments

    def __init__(self, image, exchange_directory):
        disk_path = exchange_directory.with_name("disk.img")
        with open(disk_path, "wb") as disk:
            disk.truncate(64 << 20)
        drive = f"if=none,id=disk,file={disk_path},format=raw"
        device = "virtio-blk-pci,drive=disk,serial=first,physical_block_size=4096"
        super().__init__(image, exchange_directory, ["-drive", drive, "-device", device])
        shutil.copy(TWINBLOCK, exchange_directory)
        shutil.copytree(REPOSITORY_DIRECTORY / "packaging", exchange_directory / "packaging")

    def start(self):
        self.wait_until_booted()
        self.run_script(BOOT_SCRIPT)

    def run_script(self, script):
        return super().run_script(PROLOGUE + script)

    def create_cluster(self, target_count):
        """Removes the cluster and the devices of the previous test."""
        self.run_script(RESET_SCRIPT)
        self.run_script(
            f"twinblock cluster up /run/cluster --targets {target_count} --drive-size 32M --shards 1"
        )

    def get_refusal(self, command):
        return self.run_script(f"if twinblock {command} 2>&1; then exit 1; fi")

    def assert_refused(self, command, expected_text):
        assert expected_text in self.get_refusal(command)

    def list_drives(self, target_id):
        targets = json.loads(self.run_script("twinblock cluster status --drives --json || true"))["targets"]
        return next(target["drives"] for target in targets if target["id"] == target_id)

    def get_drive_states(self, target_id):
        return {drive["path"]: drive["state"] for drive in self.list_drives(target_id)}

    def wait_for_drive_state(self, target_id, path, state):
        wait_until(lambda: self.get_drive_states(target_id).get(path) == state, f"{path} to be {state}", 120)

    def replace_initial_drive(self, target_id, device_path):
        """Makes the encrypted device the target's only drive."""
        self.run_script(
            f"""
            twinblock drive replace {target_id} /run/cluster/{target_id}/drive-1.img {device_path} $encrypt
            sed -i /format_blank_drives/d /run/cluster/{target_id}/config.toml
            udevadm settle
            """
        )

    def write_volume(self):
        self.run_script(
            """
            twinblock volume create data --size 1M
            head -c 1M /dev/urandom >/run/content
            copy_volume /run/content "$volume_uri"
            """
        )

    def check_volume(self):
        self.run_script(
            """
            # With the directory, it would also wait for a local process that a unit has replaced.
            twinblock cluster wait --timeout 120 --cluster /run/cluster/client.toml
            twinblock volume verify data
            copy_volume "$volume_uri" /run/copy
            cmp /run/content /run/copy
            """
        )

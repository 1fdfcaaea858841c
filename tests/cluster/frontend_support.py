"""The node daemon, and unmodified NBD clients, for the tests of the front ends."""

import contextlib
import json
import shutil
import subprocess
import uuid

import nbd
import pytest

from harness.machine import BINARY_DIRECTORY, wait_until

HOST_NQN = "nqn.2027-01.io.twinblock.node:test"
STRIPE_UNIT_BYTES = 128 << 10


def run_program(*command, **options):
    result = subprocess.run([*map(str, command)], capture_output=True, text=True, **options)
    assert (
        result.returncode == 0
    ), f"{command}: exit status {result.returncode}\n{result.stdout}\n{result.stderr}"
    return result.stdout.strip()


def connect_nbd(uri):
    """Returns a libnbd handle that also sends the requests that it knows to be invalid."""
    handle = nbd.NBD()
    handle.set_strict_mode(0)
    handle.connect_uri(uri)
    return handle


def make_fio_command(uri, *arguments):
    """Random writes, each of which is read back and checked."""
    return [
        *"fio --name=verify --ioengine=nbd --rw=randwrite --iodepth=32 --verify=crc32c".split(),
        *"--verify_fatal=1 --verify_state_save=0".split(),
        f"--uri={uri}",
        *arguments,
    ]


def make_nvme_load_command(export, *arguments):
    return [
        BINARY_DIRECTORY / "initiator_load",
        export["nvme_address"],
        *("--subsystem-nqn", export["subsystem_nqn"], "--host-nqn", export["host_nqn"]),
        *("--range-bytes", 8 << 20, *arguments),
    ]


class Daemon:
    """`twinblock serve` with a state directory and both socket front ends."""

    def __init__(self, cluster, node="node-1", extra_arguments=(), source_host=None):
        self.source_host = source_host
        self.extra_arguments = extra_arguments
        self.cluster = cluster
        self.node = node
        self.state_directory = cluster.work_directory / node
        self.socket_path = cluster.work_directory / f"{node}.sock"
        self.launcher = []
        self.start()

    def start(self):
        self.process = self.cluster.spawn(
            self.node,
            [
                *self.launcher,
                self.cluster.binary_path,
                "serve",
                "--node",
                self.node,
                "--state-directory",
                self.state_directory,
            ]
            + [
                "--nbd",
                self.socket_path,
                "--nvme-tcp",
                "0",
                "--nvme-host-nqn",
                HOST_NQN,
                *self.extra_arguments,
            ],
            self.source_host,
        )
        wait_until(
            lambda: self.process.assert_running()
            or self.run("daemon", "status", check=False).returncode == 0,
            "the daemon's control socket",
        )

    def change_boot_id(self):
        """Later starts see a reboot of the machine."""
        boot_id = str(uuid.uuid4())
        path = self.cluster.work_directory / boot_id
        path.write_text(f"{boot_id}\n")
        script = 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"'
        self.launcher = ["unshare", "--mount", "sh", "-c", script, path]

    def reboot_without_state(self):
        """Precondition: the process has ended."""
        self.change_boot_id()
        self.start_without_state()

    def start_without_state(self):
        shutil.rmtree(self.state_directory)
        self.socket_path.unlink(missing_ok=True)
        self.start()

    def restart(self, restart_kind):
        """`restart_kind` is "planned" or "crash"."""
        if restart_kind == "planned":
            self.run("daemon", "restart", timeout_seconds=60)
        else:
            self.process.kill()
            self.start()

    def run(self, *arguments, **options):
        return self.cluster.run(*arguments, state_directory=self.state_directory, **options)

    def attach(self, volume_name, **options):
        return json.loads(self.run("attach", volume_name, json=True, **options).stdout)

    def get_exports(self):
        exports = json.loads(self.run("daemon", "status", json=True).stdout)["exports"]
        return {export["volume"]: export for export in exports}

    def get_uri(self, volume_name):
        return f"nbd+unix:///{volume_name}?socket={self.socket_path}"


@contextlib.contextmanager
def open_loop_device(cluster, uri):
    """Yields a block device for the export, on a kernel without the nbd driver."""
    fuse_directory = cluster.work_directory / "fuse"
    fuse_directory.mkdir(exist_ok=True)
    fuse_process = cluster.spawn("nbdfuse", ["nbdfuse", fuse_directory / "disk", uri])
    try:
        wait_until(lambda: fuse_process.assert_running() or (fuse_directory / "disk").exists(), "nbdfuse")
        device = run_program("losetup", "--find", "--show", "--direct-io=on", fuse_directory / "disk")
        try:
            yield device
        finally:
            run_program("losetup", "--detach", device)
    finally:
        subprocess.run(["umount", "--lazy", fuse_directory], check=False)
        fuse_process.kill()


@contextlib.contextmanager
def mount_filesystem(cluster, device):
    mount_directory = cluster.work_directory / "mount"
    mount_directory.mkdir(exist_ok=True)
    run_program("mount", device, mount_directory)
    try:
        yield mount_directory
    finally:
        wait_until(lambda: subprocess.run(["umount", mount_directory]).returncode == 0, "umount")


def find_first_group(cluster):
    """Returns the targets of the group with the lowest id, and an offset that none of them holds."""
    volume = cluster.show_volume("volume")
    targets_by_group = {
        group["group_id"]: {replica["target"] for replica in group["replicas"]} for group in volume["groups"]
    }
    group_ids = volume["extents"][0]["group_ids"]
    target_ids = targets_by_group[min(group_ids)]
    index = [targets_by_group[group_id].isdisjoint(target_ids) for group_id in group_ids].index(True)
    return target_ids, index * STRIPE_UNIT_BYTES


def create_volumes_on_disjoint_targets(cluster):
    names_by_targets = {}
    for index in range(100):
        name = cluster.create_volume(f"volume-{index}", "1M")
        groups = cluster.show_volume(name)["groups"]
        target_ids = frozenset(replica["target"] for group in groups for replica in group["replicas"])
        for other_ids, other_name in names_by_targets.items():
            if target_ids.isdisjoint(other_ids):
                return other_name, name, target_ids
        names_by_targets[target_ids] = name
    pytest.fail("no two volumes have disjoint targets")

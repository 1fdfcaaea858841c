"""A drive whose IO passes through nbdkit's filters."""

import subprocess

from harness.machine import wait_until


class FilteredDrive:
    """Replaces the first drive file of a stopped target by a loop device."""

    def __init__(self, cluster, target_id, filter_names, parameters, sector_bytes=512):
        self.cluster, self.target_id, self.sector_bytes = cluster, target_id, sector_bytes
        self.drive_path = cluster.get_drive_path(target_id)
        image_path = self.drive_path.rename(cluster.work_directory / f"{target_id}.img")
        self.nbdkit_arguments = [
            *(f"--filter={name}" for name in filter_names),
            "file",
            image_path,
            *parameters,
        ]
        self.attach_device()

    def attach_device(self):
        cluster = self.cluster
        self.mount_path = cluster.work_directory / f"fuse-{next(cluster.name_counter)}"
        self.mount_path.mkdir()
        socket_path = self.mount_path.with_suffix(".sock")
        self.nbdkit = cluster.spawn("nbdkit", ["nbdkit", "-f", "-U", socket_path, *self.nbdkit_arguments])
        wait_until(socket_path.exists, "nbdkit")
        cluster.spawn("nbdfuse", ["nbdfuse", self.mount_path, "--unix", socket_path])
        wait_until((self.mount_path / "nbd").exists, "nbdfuse")
        options = ["--find", "--show", "--direct-io=on", f"--sector-size={self.sector_bytes}"]
        self.device = subprocess.check_output(
            ["losetup", *options, self.mount_path / "nbd"], text=True
        ).strip()
        self.drive_path.symlink_to(self.device)

    def detach_device(self):
        if self.cluster.is_running(self.target_id):
            self.cluster.kill(self.target_id)
        self.drive_path.unlink()
        subprocess.run(["losetup", "--detach", self.device], check=True)
        subprocess.run(["umount", "--lazy", self.mount_path], check=True)


class VolatileCacheDrive(FilteredDrive):
    def __init__(self, cluster, target_id, sector_bytes):
        parameters = ["cache=writeback", "cache-min-block-size=4096"]
        super().__init__(cluster, target_id, ["cache"], parameters, sector_bytes)

    def drop_unsynced_writes(self):
        self.nbdkit.kill()
        self.detach_device()
        self.attach_device()

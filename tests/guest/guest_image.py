"""Builds the guest's kernel and initramfs from Debian's packages, in a cache directory."""

import fcntl
import os
import re
import shutil
import subprocess
import tempfile
import zlib
from dataclasses import dataclass
from pathlib import Path

KERNEL_METAPACKAGES = {"6.1": "linux-image-amd64", "6.12": "linux-image-6.12-amd64"}
KERNEL_MODULES = (
    "virtio_pci virtio_net virtio_console 9pnet_virtio 9p overlay crc32c_generic ext4 nvme-tcp nbd ublk_drv "
    "ocfs2 ocfs2_stack_o2cb ocfs2_dlmfs unix_diag tcp_diag loop xfs dm-crypt xts aesni-intel "
    "virtio_blk"
).split()
INIT_SCRIPT = Path(__file__).with_name("init")


@dataclass(frozen=True)
class GuestImage:
    kernel: Path
    initramfs: Path


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "twinblock" / "guest"


def find_kernel_package(kernel_version: str) -> str:
    metapackage = KERNEL_METAPACKAGES[kernel_version]
    dependencies = subprocess.check_output(["apt-cache", "depends", metapackage], text=True)
    match = re.search(r"Depends: (linux-image-\S+)", dependencies)
    if match is None:
        raise RuntimeError(f"apt does not list {metapackage}; run apt-get update")
    return match.group(1)


def unpack_kernel(package: str, module_names: list[str], output_directory: Path) -> None:
    """Extracts vmlinuz and `module_names` with their dependencies. The package is not installed."""
    with tempfile.TemporaryDirectory(dir=output_directory.parent) as temporary_name:
        temporary = Path(temporary_name)
        root, staging = temporary / "root", temporary / "staging"
        subprocess.run(["apt-get", "-qq", "download", package], cwd=temporary, check=True)
        subprocess.run(["dpkg-deb", "-x", next(temporary.glob("*.deb")), root], check=True)
        if not (root / "lib").exists():
            (root / "lib").symlink_to("usr/lib")
        release = next((root / "lib/modules").iterdir()).name
        subprocess.run(["/sbin/depmod", "-b", root, release], check=True)
        load_commands = subprocess.check_output(
            ["/sbin/modprobe", "-d", root, "-S", release, "--show-depends", "-a", *module_names], text=True
        )
        (staging / "modules").mkdir(parents=True)
        for index, path in enumerate(dict.fromkeys(re.findall(r"^insmod (\S+)", load_commands, re.M))):
            module = staging / "modules" / f"{index:03}-{Path(path).name}"
            shutil.copy(path, module)
            if module.suffix == ".xz":
                subprocess.run(["xz", "--decompress", module], check=True)
        shutil.copy(root / "boot" / f"vmlinuz-{release}", staging / "vmlinuz")
        staging.rename(output_directory)


def build_guest_image(
    output_directory: Path, kernel_version: str, extra_modules: tuple[str, ...] = ()
) -> GuestImage:
    cache_directory = get_cache_directory()
    cache_directory.mkdir(parents=True, exist_ok=True)
    package = find_kernel_package(kernel_version)
    module_names = [name for name in KERNEL_MODULES if (kernel_version, name) != ("6.1", "ublk_drv")]
    module_names += extra_modules
    kernel_directory = cache_directory / f"{package}-{zlib.crc32(str(module_names).encode()):08x}"
    with open(cache_directory / "lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not kernel_directory.exists():
            unpack_kernel(package, module_names, kernel_directory)

    root = output_directory / "initramfs"
    shutil.copytree(kernel_directory / "modules", root / "modules")
    shutil.copy("/bin/busybox", root / "busybox")
    shutil.copy(INIT_SCRIPT, root / "init")
    image = GuestImage(kernel_directory / "vmlinuz", output_directory / "initramfs.cpio")
    file_names = "\n".join(str(path.relative_to(root)) for path in sorted(root.rglob("*")))
    with open(image.initramfs, "wb") as archive:
        subprocess.run(
            ["cpio", "--quiet", "-o", "-H", "newc"],
            input=file_names.encode(),
            stdout=archive,
            cwd=root,
            check=True,
        )
    return image

"""Administrative commands work where io_uring is denied, as it is in a default container."""

import ctypes
import errno
import os
import struct
import subprocess

from harness.machine import TWINBLOCK
from maintenance_support import get_config_path
from recovery_support import MIB, check_volume, fill_volume

IO_URING_SETUP_NUMBER = 425  # On every architecture.
PR_SET_SECCOMP = 22
SECCOMP_MODE_FILTER = 2


def deny_io_uring():
    instructions = [
        (0x20, 0, 0, 0),  # Loads the number of the system call.
        (0x15, 0, 1, IO_URING_SETUP_NUMBER),  # Skips one instruction unless it is equal.
        (0x06, 0, 0, 0x00050000 | errno.EPERM),  # SECCOMP_RET_ERRNO
        (0x06, 0, 0, 0x7FFF0000),  # SECCOMP_RET_ALLOW
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *fields) for fields in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    assert ctypes.CDLL(None).prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, program) == 0


def run_without_io_uring(cluster, *arguments, exit_status=0):
    result = subprocess.run(
        [TWINBLOCK, *arguments],
        env={**os.environ, **cluster.get_environment()},
        preexec_fn=deny_io_uring,
        capture_output=True,
        text=True,
        timeout=120,
    )
    assert result.returncode == exit_status, result
    return result


def test_administrative_commands_need_no_io_uring(start_cluster):
    cluster = start_cluster()
    run_without_io_uring(cluster, "volume", "create", "data", "--size", "16M")
    fill_volume(cluster, "data", 16 * MIB)
    assert "data" in run_without_io_uring(cluster, "volume", "list").stdout
    for arguments in (["cluster", "status"], ["volume", "verify", "data"], ["target", "drain", "target-1"]):
        run_without_io_uring(cluster, *arguments)
    check_volume(cluster, "data", 16 * MIB)


def test_format_needs_no_io_uring(start_cluster, tmp_path):
    cluster = start_cluster()
    # A file outside tmpfs, whose IO does not run on the loop's thread.
    command = ["drive", "format", tmp_path / "drive.img", "--config", get_config_path(cluster, "target-1")]
    run_without_io_uring(cluster, *command, "--size", "64M")
    assert "of this cluster" in run_without_io_uring(cluster, *command, "--force").stderr


def test_node_daemon_names_its_need_for_io_uring(start_cluster):
    cluster = start_cluster()
    command = ["serve", cluster.create_volume("data"), "--nbd", cluster.work_directory / "nbd.socket"]
    assert "io_uring enabled is required" in run_without_io_uring(cluster, *command, exit_status=1).stderr

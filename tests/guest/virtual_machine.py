"""A QEMU guest under software emulation that runs bash scripts for a test."""

import contextlib
import os
import signal
import socket
import subprocess
from pathlib import Path
from typing import Sequence

from console_log import summarize_console_log
from guest_image import GuestImage

BOOT_TIMEOUT_SECONDS = 300
SCRIPT_TIMEOUT_SECONDS = 300
HUNG_TASK_TIMEOUT_SECONDS = 90
PANIC_TIMEOUT_SECONDS = 30
KERNEL_ARGUMENTS = (
    "console=ttyS0 mitigations=off cryptomgr.notests tsc=reliable no_timer_check "
    # QEMU 7.2 can run stale code that another processor has just patched, and a boot patches a lot. The
    # script `init` starts the second processor afterwards.
    "maxcpus=1 noreplace-smp "
    # Fixed addresses let QEMU reuse its translations, which halves the start time of a process. A shared
    # export is fenced if a planned restart takes 8 s.
    "norandmaps "
    # A hung task, an oops or an NMI causes a panic, which prints all blocked tasks (0x80) and ends QEMU.
    "panic=-1 panic_print=0x80 oops=panic unknown_nmi_panic sysctl.kernel.hung_task_panic=1 "
    f"sysctl.kernel.hung_task_timeout_secs={HUNG_TASK_TIMEOUT_SECONDS} "
    "sysctl.kernel.hung_task_check_interval_secs=5"
)
SCRIPT_PROLOGUE = "set -euo pipefail\nexport PATH=/run/bin:/usr/sbin:/usr/bin TMPDIR=/run\ncd /run\n"


class VirtualMachine:
    """`exchange_directory` is /mnt in the guest. It also receives the console log."""

    kernel_arguments = KERNEL_ARGUMENTS

    def __init__(self, image: GuestImage, exchange_directory: Path, extra_arguments: Sequence[str] = ()):
        self.exchange_directory = exchange_directory
        self._script_count = 0
        self._image = image
        self._extra_arguments = extra_arguments
        exchange_directory.mkdir(parents=True)
        self._start_qemu()

    def _start_qemu(self) -> None:
        image, exchange_directory = self._image, self.exchange_directory
        self._control_socket, guest_socket = socket.socketpair()
        self._replies = self._control_socket.makefile("r")
        options = {
            "-accel": "tcg",
            "-cpu": "max",
            "-smp": "2",
            "-m": "1G",
            "-display": "none",
            "-kernel": str(image.kernel),
            "-initrd": str(image.initramfs),
            "-append": self.kernel_arguments,
            "-monitor": "stdio",
            "-serial": f"file:{exchange_directory}/console.log",
            "-nic": "user,model=virtio-net-pci,ipv6=off",
            "-chardev": f"socket,id=control,fd={guest_socket.fileno()}",
        }
        command = ["qemu-system-x86_64", "-nodefaults", "-no-reboot"]
        for option in options.items():
            command += option
        command += ["-device", "virtio-serial-pci", "-device", "virtserialport,chardev=control"]
        command += ["-virtfs", "local,path=/,mount_tag=host,security_model=none,readonly=on,multidevs=remap"]
        command += ["-virtfs", f"local,path={exchange_directory},mount_tag=exchange,security_model=none"]
        with guest_socket:
            self._process = subprocess.Popen(
                [*command, *self._extra_arguments],
                stdin=subprocess.PIPE,
                stdout=subprocess.DEVNULL,
                pass_fds=[guest_socket.fileno()],
            )

    def wait_until_booted(self) -> None:
        try:
            self._read_exit_status(BOOT_TIMEOUT_SECONDS)
        except AssertionError:
            # Under emulation the kernel occasionally has a double fault before it starts any process.
            if "Run /init" in (self.exchange_directory / "console.log").read_text(errors="replace"):
                raise
            self.destroy()
            self._start_qemu()
            self._read_exit_status(BOOT_TIMEOUT_SECONDS)

    def run_script(self, script: str) -> str:
        """Returns the script's stdout and stderr. Raises AssertionError if the exit status is not 0."""
        self._script_count += 1
        path = self.exchange_directory / f"script-{self._script_count}"
        path.with_suffix(".sh").write_text(SCRIPT_PROLOGUE + script + "\n")
        self._control_socket.sendall(f"{path.name}\n".encode())
        exit_status = self._read_exit_status(SCRIPT_TIMEOUT_SECONDS)
        output = path.with_suffix(".out").read_text(errors="replace")
        assert exit_status == 0, f"exit status {exit_status} from:\n{script}\n{output}"
        return output.strip()

    def wait_for_exit(self) -> None:
        self._process.wait(SCRIPT_TIMEOUT_SECONDS)

    def read_console(self) -> str:
        return summarize_console_log((self.exchange_directory / "console.log").read_text(errors="replace"))

    def dump_blocked_tasks(self) -> None:
        """Writes the stacks of all blocked tasks to the console, and ends the guest."""
        self.resume()
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._process.communicate(b"nmi\n", timeout=PANIC_TIMEOUT_SECONDS)

    def pause(self) -> None:
        self._process.send_signal(signal.SIGSTOP)
        os.waitpid(self._process.pid, os.WUNTRACED)

    def resume(self) -> None:
        self._process.send_signal(signal.SIGCONT)

    def destroy(self) -> None:
        self._process.kill()
        self._process.wait()
        self._process.stdin.close()
        self._replies.close()
        self._control_socket.close()

    def _read_exit_status(self, timeout_seconds: float) -> int:
        self._control_socket.settimeout(timeout_seconds)
        try:
            line = self._replies.readline()
        except TimeoutError:
            raise AssertionError(f"the guest did not reply within {timeout_seconds} s") from None
        assert line, f"the guest exited:\n{self.read_console()}"
        return int(line)

"""A background process whose output goes to files."""

import os
import signal
import subprocess


class Process:
    def __init__(self, command, output_prefix, environment=None):
        self.stdout_path = output_prefix.with_name(output_prefix.name + ".out")
        self.stderr_path = output_prefix.with_name(output_prefix.name + ".log")
        with open(self.stdout_path, "w") as stdout, open(self.stderr_path, "w") as stderr:
            self.popen = subprocess.Popen(
                [str(argument) for argument in command],
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                env={**os.environ, **(environment or {})},
            )
        self.pid = self.popen.pid

    def is_running(self):
        return self.popen.poll() is None

    def assert_running(self):
        assert (
            self.is_running()
        ), f"exit status {self.popen.returncode}: {self.stderr_path.read_text()[-2000:]}"

    def pause(self):
        """Returns once all threads have stopped. On a busy machine they run on after the signal."""
        self.popen.send_signal(signal.SIGSTOP)
        if self.is_running():
            os.waitid(os.P_PID, self.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)

    def resume(self):
        self.popen.send_signal(signal.SIGCONT)

    def kill(self):
        self.popen.kill()
        self.popen.wait()

    def wait(self, timeout_seconds=300):
        return self.popen.wait(timeout_seconds)

    def terminate(self, timeout_seconds=120):
        self.popen.terminate()
        return self.wait(timeout_seconds)

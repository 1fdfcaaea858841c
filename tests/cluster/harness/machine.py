"""Paths, limits and waiting, sized for the machine that runs the tests."""

import contextlib
import os
import re
import shutil
import tempfile
import time
from pathlib import Path

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[3]
BINARY_DIRECTORY = (
    Path(os.environ.get("TWINBLOCK_BUILD_DIRECTORY", REPOSITORY_DIRECTORY / "build")).resolve() / "bin"
)
TWINBLOCK = BINARY_DIRECTORY / "twinblock"

CORE_COUNT = len(os.sched_getaffinity(0))
IS_SANITIZED = BINARY_DIRECTORY.parent.name in ("asan", "tsan")
IS_FAST_MACHINE = CORE_COUNT >= 16 and not IS_SANITIZED
PROMISED_STALL_SECONDS = 10

# The stall goals, in seconds, that get_stall_limit_seconds() has relaxed during the current test.
skipped_stall_goals: set[float] = set()


def scale_load(full_load, minimum=1):
    """Returns full_load on a fast machine, and proportionally less on a small or sanitized one."""
    return full_load if IS_FAST_MACHINE else max(minimum, full_load * min(CORE_COUNT, 8) // 32)


def get_stall_limit_seconds(goal_seconds):
    if not IS_FAST_MACHINE and goal_seconds < PROMISED_STALL_SECONDS:
        skipped_stall_goals.add(goal_seconds)
    return goal_seconds if IS_FAST_MACHINE else PROMISED_STALL_SECONDS


def wait_until(condition, description, timeout_seconds=60, interval_seconds=0.05):
    """Returns the first true result of condition()."""
    deadline = time.monotonic() + timeout_seconds * (1 if IS_FAST_MACHINE else 3)
    while not (result := condition()):
        assert time.monotonic() < deadline, f"timed out waiting for {description}"
        time.sleep(interval_seconds)
    return result


@contextlib.contextmanager
def create_work_directory():
    """A directory on tmpfs. Set TWINBLOCK_KEEP_FILES=1 to keep it."""
    directory = Path(tempfile.mkdtemp(prefix="twinblock-test-", dir="/dev/shm"))
    try:
        yield directory
    finally:
        if not os.environ.get("TWINBLOCK_KEEP_FILES"):
            shutil.rmtree(directory)


def get_memory_mib(pid, field="VmRSS"):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1024

"""Checksums and encryption on emulated processors that lack instructions of this one.

QEMU's user mode has no io_uring, so it runs a command and unit tests, but no server.
"""

import platform
import subprocess

import pytest

from harness.machine import BINARY_DIRECTORY, TWINBLOCK

SSE4_PROCESSOR = "qemu64,+aes,+popcnt,+pni,+sse4.1,+sse4.2,+ssse3"
PROCESSORS = {
    "baseline": "qemu64",
    "without-pclmulqdq": SSE4_PROCESSOR,
    "without-avx": f"{SSE4_PROCESSOR},+pclmulqdq",
    "avx2-without-pclmulqdq": "Haswell,-pclmulqdq",
    "avx-disabled-by-the-kernel": "Haswell,-xsave",
    "without-movbe": "Haswell,-movbe",
    "avx2": "Haswell",
}

pytestmark = [
    pytest.mark.skipif(platform.machine() != "x86_64", reason="emulates x86-64"),
    pytest.mark.parametrize("processor", PROCESSORS.values(), ids=PROCESSORS),
]


def run_emulated(processor, *command):
    result = subprocess.run(["qemu-x86_64", "-cpu", processor, *command], capture_output=True, text=True)
    assert result.returncode == 0, result
    return result.stdout


def test_checksums_are_the_same(processor):
    output = run_emulated(
        processor, BINARY_DIRECTORY / "base_test", "--gtest_filter=Crc64Test.*:ChecksumTest.*"
    )
    assert "[       OK ] Crc64Test." in output


def test_command_reaches_the_manager(start_cluster, processor):
    cluster = start_cluster(targets=2, drive_size="64M")
    cluster.create_volume("data", "1M")
    assert "data" in run_emulated(processor, TWINBLOCK, "volume", "list", "--cluster", cluster.directory)

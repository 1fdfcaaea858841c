"""Client nodes of libtwinblock in the test's own process. Calls return the name of their status."""

import ctypes
import os
import struct
import subprocess
import unittest.mock
from queue import SimpleQueue

from harness.machine import BINARY_DIRECTORY

LIBRARY_PATH = BINARY_DIRECTORY.parent / "lib" / "libtwinblock.so"
STATUS_NAMES = (
    "OK INVALID_ARGUMENT OUT_OF_RANGE NOT_FOUND PERMISSION_DENIED BUSY NO_SPACE TIMEOUT UNAVAILABLE IO_ERROR "
    "DATA_LOSS UNSUPPORTED_VERSION FENCED READ_ONLY MISCOMPARE RESERVATION_CONFLICT ALREADY_EXISTS"
).split()
EXCLUSIVE, SHARED, READ_ONLY = range(3)
REGISTER, UNREGISTER, REPLACE, ACQUIRE, PREEMPT, PREEMPT_AND_ABORT, RELEASE = range(1, 8)
WRITE_EXCLUSIVE = 1
WRITE_OPERATION = 2
Callback = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_void_p)


class LibraryNode:
    """A context manager that closes the node."""

    def __init__(self, cluster, name, source_host=None, cluster_path=None):
        self.library, self.handle = ctypes.CDLL(str(LIBRARY_PATH)), ctypes.c_void_p()
        self.retained_objects = []  # The buffers and callbacks of submitted requests.
        options = (ctypes.c_char_p * 3)(bytes(cluster_path or cluster.directory), name.encode(), None)
        with unittest.mock.patch.dict(os.environ, cluster.get_environment(source_host)):
            assert self.call_function("open_node", options, ctypes.byref(self.handle)) == "OK"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def call_function(self, name, *arguments):
        arguments = [ctypes.c_uint64(value) if isinstance(value, int) else value for value in arguments]
        return STATUS_NAMES[getattr(self.library, f"twinblock_{name}")(*arguments)]

    def try_attach(self, volume_name, mode=SHARED, preempt=False, io_timeout_ms=0, attach_timeout_ms=0):
        """Returns the status and the volume."""
        options = struct.pack("i?II", mode, preempt, io_timeout_ms, attach_timeout_ms)
        volume = LibraryVolume(self)
        arguments = (self.handle, volume_name.encode(), options, ctypes.byref(volume.handle))
        return self.call_function("attach", *arguments), volume

    def attach_volume(self, volume_name, **options):
        status, volume = self.try_attach(volume_name, **options)
        assert status == "OK"
        return volume

    def close(self):
        handle, self.handle = self.handle, None
        return self.call_function("close_node", handle)


class LibraryVolume:
    def __init__(self, node):
        self.node, self.handle = node, ctypes.c_void_p()

    def call_function(self, name, *arguments):
        return self.node.call_function(name, self.handle, *arguments)

    def read_block(self, offset_bytes=0):
        """Returns the data, or the status of a failure."""
        output = ctypes.create_string_buffer(4096)
        status = self.call_function("read", offset_bytes, output, len(output))
        return output.raw if status == "OK" else status

    def write_data(self, data, offset_bytes=0):
        return self.call_function("write", offset_bytes, data, len(data))

    def fetch_and_add(self, addend, offset_bytes=0):
        """Returns the previous value, or the status of a failure."""
        value = ctypes.c_uint64()
        status = self.call_function("fetch_and_add", offset_bytes, addend, 0, ctypes.byref(value))
        return value.value if status == "OK" else status

    def submit_write(self, data, offset_bytes=0, on_completion=lambda: None):
        """Returns a queue that gets the status. `on_completion` then runs on the event loop."""
        statuses = SimpleQueue()
        callback = Callback(lambda status, _: statuses.put(STATUS_NAMES[status]) or on_completion())
        self.node.retained_objects.append((data, callback))
        addresses = [
            ctypes.cast(pointer, ctypes.c_void_p).value or 0 for pointer in (0, data, 0, callback, 0)
        ]
        request = struct.pack("iQQ5P", WRITE_OPERATION, offset_bytes, len(data), *addresses)
        assert self.call_function("submit", request) == "OK"
        return statuses

    def change_reservation(
        self, action, current_key=0, other_key=0, ignore_current_key=False, reservation_type=WRITE_EXCLUSIVE
    ):
        """Expects success."""
        change = struct.pack("iiQQ?7x", action, reservation_type, current_key, other_key, ignore_current_key)
        assert self.call_function("change_reservation", change) == "OK"


def run_program(cluster, name, *arguments):
    environment = {**os.environ, **cluster.get_environment()}
    # The default is 1 s for each process that exits with a running thread.
    environment["TSAN_OPTIONS"] = environment.get("TSAN_OPTIONS", "") + " atexit_sleep_ms=50"
    result = subprocess.run(
        [BINARY_DIRECTORY / name, *arguments], capture_output=True, text=True, timeout=300, env=environment
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def run_scenario(cluster, scenario):
    cluster.create_volume("data", size="64M")
    output = run_program(cluster, "library_scenarios", f"--gtest_filter=Library.{scenario}")
    assert "[  PASSED  ] 1 test" in output
    cluster.verify_volume("data")

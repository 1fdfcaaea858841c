"""Attachments through each interface. Each IO method of their queues blocks and returns (status, data)."""

import contextlib
import ctypes
import fcntl
import functools
import mmap
import os
import re
import signal
import socket
import struct
import subprocess
import tempfile
import threading
import time
from pathlib import Path
from queue import SimpleQueue

from queues import HOST_NQN, SECTOR_SIZE, NbdQueue, NvmeQueue

BUILD_DIRECTORY = Path(os.environ.get("TWINBLOCK_BUILD_DIRECTORY", Path(__file__).parents[2] / "build"))
TWINBLOCK = BUILD_DIRECTORY / "bin" / "twinblock"
DISCOVERY_NQN = "nqn.2014-08.org.nvmexpress.discovery"
THREADS_PER_CONNECTION = 2


class AttachError(Exception):
    pass


class LibraryAttachment:
    """One node and one attachment in this process. All threads share it."""

    MODES = {"exclusive": 0, "shared": 1, "read-only": 2}
    STATUS_NAMES = {0: "ok", 7: "timeout", 12: "fenced", 14: "miscompare"}
    has_compare_and_write = True
    sector_size = SECTOR_SIZE

    def __init__(self, volume_name, node_name, mode, preempt):
        self.library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libtwinblock.so"))
        self.pid, self.node, self.volume = os.getpid(), ctypes.c_void_p(), ctypes.c_void_p()
        self.queues = []
        name = ctypes.create_string_buffer(node_name.encode())
        node_options = struct.pack("PPi4x", 0, ctypes.addressof(name), 0)
        if status := self.library.twinblock_open_node(node_options, ctypes.byref(self.node)):
            raise AttachError(f"twinblock_open_node returned {status}")
        options = struct.pack("i?II", self.MODES[mode], preempt, 0, 0)
        arguments = (self.node, volume_name.encode(), options, ctypes.byref(self.volume))
        if status := self.library.twinblock_attach(*arguments):
            self.library.twinblock_close_node(self.node)
            raise AttachError(f"twinblock_attach returned {status}")

    def open_queue(self):
        self.queues.append(SubmissionQueue(self) if len(self.queues) % 2 else self)
        return self.queues[-1]

    def get_status_name(self, status):
        return self.STATUS_NAMES.get(status, f"error {status}")

    def call_function(self, name, offset, *arguments):
        arguments = [ctypes.c_uint64(value) if isinstance(value, int) else value for value in arguments]
        status = getattr(self.library, f"twinblock_{name}")(self.volume, ctypes.c_uint64(offset), *arguments)
        return self.get_status_name(status)

    def read(self, offset, size):
        output = ctypes.create_string_buffer(size)
        return self.call_function("read", offset, output, size), output.raw

    def write(self, offset, data):
        return self.call_function("write", offset, data, len(data)), b""

    def discard(self, offset, size):
        return self.call_function("discard", offset, size), b""

    def compare_and_write(self, offset, expected, data):
        return self.call_function("compare_and_write", offset, expected, data, len(data)), b""

    def reserve_volume(self):
        """Registers the key 1, and acquires a write-exclusive reservation."""
        for change in [(1, 0, 0, 1), (4, 1, 1, 0)]:
            status = self.library.twinblock_change_reservation(self.volume, struct.pack("iiQQ8x", *change))
            assert status == 0, f"twinblock_change_reservation{change} returned {status}"

    def detach(self):
        """Returns True if the detach is confirmed, which has the effect of a fence."""
        status = self.library.twinblock_detach(self.volume)
        self.library.twinblock_close_node(self.node)
        return status == 0


class SubmissionQueue:
    """Uses twinblock_submit in place of the blocking functions. For one thread."""

    sector_size = SECTOR_SIZE

    def __init__(self, attachment):
        self.attachment, self.statuses = attachment, SimpleQueue()
        callback_type = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.c_void_p)
        self.callback = callback_type(lambda status, _: self.statuses.put(status))

    def execute_request(self, operation, offset, size, output=None, data=None, expected=None):
        pointers = (output, data, expected, self.callback, None)
        addresses = [ctypes.cast(pointer, ctypes.c_void_p).value or 0 for pointer in pointers]
        request = struct.pack("iQQ5P", operation, offset, size, *addresses)
        status = self.attachment.library.twinblock_submit(self.attachment.volume, request)
        return self.attachment.get_status_name(status or self.statuses.get())

    def read(self, offset, size):
        output = ctypes.create_string_buffer(size)
        return self.execute_request(1, offset, size, output), output.raw

    def write(self, offset, data):
        return self.execute_request(2, offset, len(data), data=data), b""

    def discard(self, offset, size):
        return self.execute_request(3, offset, size), b""

    def compare_and_write(self, offset, expected, data):
        return self.execute_request(4, offset, len(data), data=data, expected=expected), b""


class DeviceAttachment:
    """Direct IO to a kernel block device that the caller has attached. All threads share it."""

    BLKSSZGET, BLKZEROOUT = 0x1268, 0x127F
    has_compare_and_write = False

    def __init__(self, device_path):
        self.pid, self.descriptor = os.getpid(), os.open(device_path, os.O_RDWR | os.O_DIRECT)
        (self.sector_size,) = struct.unpack("i", fcntl.ioctl(self.descriptor, self.BLKSSZGET, bytes(4)))

    def open_queue(self):
        return self

    def call_function(self, function, *arguments):
        try:
            function(self.descriptor, *arguments)
        except OSError as error:
            return f"error {error.errno}"
        return "ok"

    def read(self, offset, size):
        with mmap.mmap(-1, size) as aligned_buffer:
            return self.call_function(os.preadv, [aligned_buffer], offset), aligned_buffer[:]

    def write(self, offset, data):
        with mmap.mmap(-1, len(data)) as aligned_buffer:
            aligned_buffer.write(data)
            return self.call_function(os.pwrite, aligned_buffer, offset), b""

    def discard(self, offset, size):
        return self.call_function(fcntl.ioctl, self.BLKZEROOUT, struct.pack("QQ", offset, size)), b""

    def detach(self):
        os.close(self.descriptor)
        return False


class ServedAttachment:
    """A `twinblock serve` child process, with a connection for each THREADS_PER_CONNECTION threads."""

    def __init__(self, interface, volume_name, node_name, mode, preempt):
        self.volume_name, self.queues, self.thread_count = volume_name, [], 0
        self.has_compare_and_write = self.is_nvme = interface == "nvme"
        self.directory = tempfile.TemporaryDirectory(prefix="twinblock-independent-")
        self.socket_path = f"{self.directory.name}/nbd.sock"
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        command = ["setpriv", "--pdeathsig", "KILL", TWINBLOCK, "serve", volume_name]
        command += ["--node", node_name, "--mode", mode] + ["--preempt"] * preempt
        if self.is_nvme:
            command += ["--nvme-tcp", f"127.0.0.1:{self.port}", "--nvme-host-nqn", HOST_NQN]
        else:
            command += ["--nbd", self.socket_path]
        self.output_path = f"{self.directory.name}/endpoints"
        with open(self.output_path, "w") as output:
            self.process = subprocess.Popen(command, stdout=output)
        self.pid = self.process.pid
        while self.process.poll() is None:
            with contextlib.suppress(OSError):
                self.queues.append(self.connect_to_server())
                return
            time.sleep(0.05)
        self.detach()
        raise AttachError(f"serve exited with status {self.process.returncode}")

    def read_export_name(self):
        """After a metadata recovery, the printed name differs from that of the volume."""
        with open(self.output_path) as output:
            match = re.search(r"^nbd\+unix:///([^?]+)\?", output.read(), re.MULTILINE)
        if not match:
            raise ConnectionError("serve has printed no URI yet")
        return match[1]

    def connect_to_server(self):
        if not self.is_nvme:
            return NbdQueue(self.socket_path, self.read_export_name())
        discovery = NvmeQueue(self.port, DISCOVERY_NQN, 0, 0xFFFF)
        _, log_page = discovery.execute_command(2, (1023 << 16 | 0x70, 0, 0), read_size=4096, namespace_id=0)
        match = re.search(rb"nqn[^\0]+twinblock:[^\0]+", log_page)
        discovery.close()
        if not match:
            raise ConnectionError("the discovery log has no subsystem")
        self.subsystem_nqn = match[0].decode()
        return NvmeQueue(self.port, self.subsystem_nqn, 0, 0xFFFF)

    def open_queue(self):
        self.thread_count += 1
        if (self.thread_count - 1) % THREADS_PER_CONNECTION != 0:
            return self.queues[-1]
        if self.is_nvme:
            queue = self.queues[0].connect_io_queue(len(self.queues))
        else:
            queue = NbdQueue(self.socket_path, self.read_export_name())
        self.queues.append(queue)
        return queue

    def reconnect(self):
        """Returns a new NBD connection, or the IO queue of a new NVMe controller. Closes nothing."""
        self.queues.append(self.connect_to_server())
        if self.is_nvme:
            self.queues.append(self.queues[-1].connect_io_queue())
        return self.queues[-1]

    def detach(self):
        """Returns False: the exit of serve is not documented as a confirmed detach."""
        for queue in self.queues:
            queue.close()
        self.process.terminate()
        self.process.wait()
        self.directory.cleanup()
        return False


class ResendingAttachment:
    """Reconnects and resends unanswered requests, as a kernel does. All threads share one connection.

    `endpoint` is "nbd,SOCKET,EXPORT" or "nvme,PORT,NQN". SIGUSR1 drops the connection.
    """

    RECONNECT_TIMEOUT_SECONDS = 9

    def __init__(self, endpoint):
        self.protocol, self.address, self.name = endpoint.split(",")
        self.has_compare_and_write = self.protocol == "nvme"
        self.pid, self.lock, self.queues = os.getpid(), threading.Lock(), []
        self.queue = self.connect_to_server()
        self.sector_size = self.queue.sector_size
        for kind in ("read", "write", "discard", "compare_and_write"):
            setattr(self, kind, functools.partial(self.execute_request, kind))
        signal.signal(signal.SIGUSR1, lambda *_: self.queue.close())

    def connect_to_server(self):
        self.detach()
        if self.protocol == "nbd":
            self.queues = [NbdQueue(self.address, self.name)]
        else:
            self.queues = [NvmeQueue(int(self.address), self.name, 0, 0xFFFF)]
            self.queues.append(self.queues[0].connect_io_queue())
        self.queues[-1].reuses_request_ids = True
        return self.queues[-1]

    def open_queue(self):
        return self

    def execute_request(self, kind, *arguments):
        deadline = time.time() + self.RECONNECT_TIMEOUT_SECONDS
        while time.time() < deadline:
            try:
                return getattr(queue := self.queue, kind)(*arguments)
            except OSError:
                time.sleep(0.02)
                with self.lock, contextlib.suppress(OSError):
                    if self.queue is queue:
                        self.queue = self.connect_to_server()
        raise ConnectionError(f"no connection to {self.name} in {self.RECONNECT_TIMEOUT_SECONDS} s")

    def detach(self):
        for queue in self.queues:
            queue.close()
            # Frees the socket. Threads may still use its number.
            with open(os.devnull) as null_file:
                os.dup2(null_file.fileno(), queue.connection.fileno(), inheritable=False)
        return False


def attach_volume(interface, volume_name, node_name, mode, preempt):
    if "," in interface:
        return ResendingAttachment(interface)
    if interface.startswith("/dev/"):
        return DeviceAttachment(interface)
    if interface == "library":
        return LibraryAttachment(volume_name, node_name, mode, preempt)
    return ServedAttachment(interface, volume_name, node_name, mode, preempt)


def fence_node(record, volume_name, node_name):
    """Runs `twinblock volume fence`, and records the fence if the command reports success."""
    start = time.time()
    command = [TWINBLOCK, "volume", "fence", volume_name, "--node", node_name]
    is_fenced = subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0
    if is_fenced:
        record.append_event("fence", start, volume=volume_name, node=node_name)
    return is_fenced

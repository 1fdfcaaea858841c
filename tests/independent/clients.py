"""Blocking clients for the C API, NBD and NVMe/TCP. Each IO method returns (status, data)."""

import contextlib
import ctypes
import os
import re
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

BUILD_DIRECTORY = Path(os.environ.get("TWINBLOCK_BUILD_DIRECTORY", Path(__file__).parents[2] / "build"))
TWINBLOCK = BUILD_DIRECTORY / "bin" / "twinblock"
SECTOR_SIZE = 512
HOST_NQN = "nqn.2027-01.test:independent"
DISCOVERY_NQN = "nqn.2014-08.org.nvmexpress.discovery"
SOCKET_TIMEOUT_SECONDS = 90


class AttachError(Exception):
    pass


class LibraryAttachment:
    """One node and one attachment in this process. All threads share it."""

    MODES = {"exclusive": 0, "shared": 1, "read-only": 2}
    STATUS_NAMES = {0: "ok", 7: "timeout", 12: "fenced", 14: "miscompare"}
    has_compare_and_write = True

    def __init__(self, volume_name, node_name, mode):
        self.library = ctypes.CDLL(str(BUILD_DIRECTORY / "lib" / "libtwinblock.so"))
        self.pid, self.node, self.volume = os.getpid(), ctypes.c_void_p(), ctypes.c_void_p()
        name = ctypes.create_string_buffer(node_name.encode())
        node_options = struct.pack("PPi4x", 0, ctypes.addressof(name), 0)
        if status := self.library.twinblock_open_node(node_options, ctypes.byref(self.node)):
            raise AttachError(f"twinblock_open_node returned {status}")
        options = struct.pack("i?II", self.MODES[mode], False, 0, 0)
        arguments = (self.node, volume_name.encode(), options, ctypes.byref(self.volume))
        if status := self.library.twinblock_attach(*arguments):
            self.library.twinblock_close_node(self.node)
            raise AttachError(f"twinblock_attach returned {status}")

    def open_queue(self):
        return self

    def call_function(self, name, offset, *arguments):
        arguments = [ctypes.c_uint64(value) if isinstance(value, int) else value for value in arguments]
        status = getattr(self.library, f"twinblock_{name}")(self.volume, ctypes.c_uint64(offset), *arguments)
        return self.STATUS_NAMES.get(status, f"error {status}")

    def read(self, offset, size):
        output = ctypes.create_string_buffer(size)
        return self.call_function("read", offset, output, size), output.raw

    def write(self, offset, data):
        return self.call_function("write", offset, data, len(data)), b""

    def discard(self, offset, size):
        return self.call_function("discard", offset, size), b""

    def compare_and_write(self, offset, expected, data):
        return self.call_function("compare_and_write", offset, expected, data, len(data)), b""

    def detach(self):
        """Returns True if the detach is confirmed, which has the effect of a fence."""
        status = self.library.twinblock_detach(self.volume)
        self.library.twinblock_close_node(self.node)
        return status == 0


def receive_bytes(connection, size):
    data = b""
    while len(data) < size:
        if not (chunk := connection.recv(size - len(data))):
            raise ConnectionError(f"end of stream after {len(data)} of {size} bytes")
        data += chunk
    return data


class NbdQueue:
    def __init__(self, socket_path, volume_name):
        self.connection = socket.socket(socket.AF_UNIX)
        self.connection.settimeout(SOCKET_TIMEOUT_SECONDS)
        self.connection.connect(socket_path)
        assert receive_bytes(self.connection, 18)[:16] == b"NBDMAGICIHAVEOPT"
        name = volume_name.encode()
        # FIXED_NEWSTYLE | NO_ZEROES, then NBD_OPT_EXPORT_NAME.
        self.connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        receive_bytes(self.connection, 10)
        self.cookie = 0

    def execute_command(self, command, offset, size, data=b""):
        self.cookie += 1
        header = struct.pack(">IHHQQI", 0x25609513, 0, command, self.cookie, offset, size)
        self.connection.sendall(header + data)
        magic, error, cookie = struct.unpack(">IIQ", receive_bytes(self.connection, 16))
        assert (magic, cookie) == (0x67446698, self.cookie), f"reply magic {magic:#x}, cookie {cookie}"
        if error:
            return f"error {error}", b""
        return "ok", receive_bytes(self.connection, size if command == 0 else 0)

    def read(self, offset, size):
        return self.execute_command(0, offset, size)

    def write(self, offset, data):
        return self.execute_command(1, offset, len(data), data)

    def discard(self, offset, size):
        """Alternates between NBD_CMD_TRIM and NBD_CMD_WRITE_ZEROES."""
        return self.execute_command(4 if self.cookie % 2 else 6, offset, size)


class NvmeQueue:
    """One NVMe/TCP queue without digests. All write data is in the command capsule."""

    def __init__(self, port, subsystem_nqn, queue_id, controller_id):
        self.connection = socket.create_connection(("127.0.0.1", port), SOCKET_TIMEOUT_SECONDS)
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection.sendall(struct.pack("<BBBBI120x", 0, 0, 128, 0, 128))
        receive_bytes(self.connection, 128)
        self.command_id = 0
        names = (subsystem_nqn.encode(), HOST_NQN.encode())
        data = struct.pack("<16sH238x256s256s256x", b"\1", controller_id, *names)
        self.send_command(0x7F, (queue_id << 16, 31, 0), data, namespace_id=1)  # Connect
        status, _ = self.receive_response()
        self.controller_id = self.result & 0xFFFF
        if status == "ok" and queue_id == 0:
            self.send_command(0x7F, (0, 0x14, 0x460001), namespace_id=0)  # Property Set: CC.EN
            status, _ = self.receive_response()
        if status != "ok":
            raise ConnectionError(f"connecting queue {queue_id}: {status}")

    def send_command(self, opcode, dwords, data=b"", read_size=0, fuse=0, namespace_id=1):
        self.command_id = (self.command_id + 1) % 0xFFFF
        header = struct.pack("<BBBBI", 4, 0, 72, 72 if data else 0, 72 + len(data))
        command = struct.pack("<BBHI16x", opcode, 0x40 | fuse, self.command_id, namespace_id)
        descriptor = struct.pack("<QI3xB", 0, len(data) or read_size, 0x01 if data else 0x5A)
        self.connection.sendall(header + command + descriptor + struct.pack("<3I12x", *dwords) + data)

    def receive_response(self):
        data = b""
        while True:
            header = receive_bytes(self.connection, 8)
            pdu_type, flags, _, data_offset, size = struct.unpack("<BBBBI", header)
            pdu = header + receive_bytes(self.connection, size - 8)
            if pdu_type == 5:
                self.result, status = struct.unpack_from("<Q6xH", pdu, 8)
                status = status >> 1 & 0x7FF
                return {0: "ok", 0x285: "miscompare"}.get(status, f"error {status:#x}"), data
            assert pdu_type == 7, f"unexpected PDU type {pdu_type}"
            data += pdu[data_offset:]
            if flags & 8:
                return "ok", data

    def send_sector_command(self, opcode, offset, size, **options):
        self.send_command(opcode, (offset // SECTOR_SIZE, 0, size // SECTOR_SIZE - 1), **options)

    def read(self, offset, size):
        self.send_sector_command(2, offset, size, read_size=size)
        return self.receive_response()

    def write(self, offset, data):
        self.send_sector_command(1, offset, len(data), data=data)
        return self.receive_response()

    def discard(self, offset, size):
        """Alternates between Write Zeroes and Dataset Management."""
        if self.command_id % 2:
            self.send_sector_command(8, offset, size)
        else:
            self.send_command(
                9, (0, 4, 0), struct.pack("<IIQ", 0, size // SECTOR_SIZE, offset // SECTOR_SIZE)
            )
        return self.receive_response()

    def compare_and_write(self, offset, expected, data):
        self.send_sector_command(5, offset, len(data), data=expected, fuse=1)
        self.send_sector_command(1, offset, len(data), data=data, fuse=2)
        statuses = {self.receive_response()[0], self.receive_response()[0]}
        return "miscompare" if "miscompare" in statuses else min(statuses), b""


class ServedAttachment:
    """A `twinblock serve` child process, with one connection per thread."""

    def __init__(self, interface, volume_name, node_name, mode):
        self.volume_name, self.queues = volume_name, []
        self.has_compare_and_write = self.is_nvme = interface == "nvme"
        self.directory = tempfile.TemporaryDirectory(prefix="twinblock-independent-")
        self.socket_path = f"{self.directory.name}/nbd.sock"
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.port = listener.getsockname()[1]
        command = ["setpriv", "--pdeathsig", "KILL", TWINBLOCK, "serve", volume_name]
        command += ["--node", node_name, "--mode", mode]
        if self.is_nvme:
            command += ["--nvme-tcp", f"127.0.0.1:{self.port}", "--nvme-host-nqn", HOST_NQN]
        else:
            command += ["--nbd", self.socket_path]
        self.process = subprocess.Popen(command)
        self.pid = self.process.pid
        while self.process.poll() is None:
            with contextlib.suppress(OSError):
                self.queues.append(self.connect_to_server())
                return
            time.sleep(0.05)
        self.detach()
        raise AttachError(f"serve exited with status {self.process.returncode}")

    def connect_to_server(self):
        if not self.is_nvme:
            return NbdQueue(self.socket_path, self.volume_name)
        discovery = NvmeQueue(self.port, DISCOVERY_NQN, 0, 0xFFFF)
        discovery.send_command(2, (1023 << 16 | 0x70, 0, 0), read_size=4096, namespace_id=0)  # Get Log Page
        match = re.search(rb"nqn[^\0]+twinblock:[^\0]+", discovery.receive_response()[1])
        discovery.connection.close()
        if not match:
            raise ConnectionError("the discovery log has no subsystem")
        self.subsystem_nqn = match[0].decode()
        return NvmeQueue(self.port, self.subsystem_nqn, 0, 0xFFFF)

    def open_queue(self):
        if self.is_nvme:
            queue = NvmeQueue(self.port, self.subsystem_nqn, len(self.queues), self.queues[0].controller_id)
        else:
            queue = NbdQueue(self.socket_path, self.volume_name)
        self.queues.append(queue)
        return queue

    def detach(self):
        """Returns False: the exit of serve is not documented as a confirmed detach."""
        for queue in self.queues:
            queue.connection.close()
        self.process.terminate()
        self.process.wait()
        self.directory.cleanup()
        return False


def attach_volume(interface, volume_name, node_name, mode):
    if interface == "library":
        return LibraryAttachment(volume_name, node_name, mode)
    return ServedAttachment(interface, volume_name, node_name, mode)


def fence_node(record, volume_name, node_name):
    """Runs `twinblock volume fence`, and records the fence if the command reports success."""
    start = time.time()
    command = [TWINBLOCK, "volume", "fence", volume_name, "--node", node_name]
    is_fenced = subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0
    if is_fenced:
        record.append_event("fence", start, volume=volume_name, node=node_name)
    return is_fenced

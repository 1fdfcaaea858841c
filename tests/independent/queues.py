"""NBD and NVMe/TCP initiators. Each IO method blocks and returns (status, data). Threads share a queue."""

import contextlib
import itertools
import socket
import struct
import threading
from queue import Empty, SimpleQueue

SECTOR_SIZE = 512
HOST_NQN = "nqn.2027-01.test:independent"
REPLY_TIMEOUT_SECONDS = 90


class Queue:
    """A connection with many requests in flight. A thread passes each message to its request's inbox."""

    sector_size = SECTOR_SIZE
    reuses_request_ids = False  # A reused id tells the server that the earlier reply has arrived.

    def __init__(self, connection):
        self.connection, self.send_lock = connection, threading.Lock()
        self.request_ids, self.inboxes, self.error = itertools.count(1), {}, None
        self.is_abandoned = False  # If set, requests are sent, and fail without waiting for a reply.

    def receive_bytes(self, size):
        data = b""
        while len(data) < size:
            if not (chunk := self.connection.recv(size - len(data))):
                raise ConnectionError(f"end of stream after {len(data)} of {size} bytes")
            data += chunk
        return data

    def send_bytes(self, data):
        with self.send_lock:
            self.connection.sendall(data)

    def start_receiver(self):
        self.connection.settimeout(None)
        threading.Thread(target=self.run_receiver, daemon=True).start()

    def run_receiver(self):
        try:
            while True:
                request_id, message = self.receive_message()
                self.inboxes[request_id].put(message)
        except Exception as error:  # Raised again by every request.
            self.error = error
            for inbox in list(self.inboxes.values()):
                inbox.put(None)

    @contextlib.contextmanager
    def open_request(self):
        """Yields an id that no request in flight has."""
        inbox, request_id = SimpleQueue(), None
        candidate_ids = itertools.count(1) if self.reuses_request_ids else self.request_ids
        while self.inboxes.get(request_id) is not inbox:
            self.inboxes.setdefault(request_id := next(candidate_ids) % 0xFFFF, inbox)
        if self.error:
            raise self.error
        yield request_id
        del self.inboxes[request_id]

    def wait_for_message(self, request_id):
        if self.is_abandoned:
            raise ConnectionAbortedError(f"request {request_id} was abandoned")
        try:
            message = self.inboxes[request_id].get(timeout=REPLY_TIMEOUT_SECONDS)
        except Empty:
            raise TimeoutError(f"no reply to request {request_id} in {REPLY_TIMEOUT_SECONDS} s") from None
        if message is None:
            raise self.error
        return message

    def close(self):
        with contextlib.suppress(OSError):
            self.connection.shutdown(socket.SHUT_RDWR)


class NbdQueue(Queue):
    def __init__(self, socket_path, volume_name):
        super().__init__(socket.socket(socket.AF_UNIX))
        self.connection.settimeout(REPLY_TIMEOUT_SECONDS)
        self.connection.connect(socket_path)
        assert self.receive_bytes(18)[:16] == b"NBDMAGICIHAVEOPT"
        name = volume_name.encode()
        # FIXED_NEWSTYLE | NO_ZEROES, then NBD_OPT_EXPORT_NAME.
        self.send_bytes(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(name)) + name)
        self.receive_bytes(10)
        self.discard_commands = itertools.cycle([4, 6])  # NBD_CMD_TRIM and NBD_CMD_WRITE_ZEROES
        self.start_receiver()

    def receive_message(self):
        magic, error, request_id, read_size = struct.unpack(">IIII", self.receive_bytes(16))
        assert magic == 0x67446698, f"reply magic {magic:#x}"
        return request_id, (f"error {error}", b"") if error else ("ok", self.receive_bytes(read_size))

    def execute_command(self, command, offset, size, data=b""):
        with self.open_request() as request_id:
            cookie = (request_id, size if command == 0 else 0)
            self.send_bytes(struct.pack(">IHHIIQI", 0x25609513, 0, command, *cookie, offset, size) + data)
            return self.wait_for_message(request_id)

    def read(self, offset, size):
        return self.execute_command(0, offset, size)

    def write(self, offset, data):
        return self.execute_command(1, offset, len(data), data)

    def discard(self, offset, size):
        return self.execute_command(next(self.discard_commands), offset, size)


class NvmeQueue(Queue):
    """One NVMe/TCP queue without digests."""

    MAX_CAPSULE_DATA_SIZE = 8192

    def __init__(self, port, subsystem_nqn, queue_id, controller_id, host_id=b"\1"):
        super().__init__(socket.create_connection(("127.0.0.1", port), REPLY_TIMEOUT_SECONDS))
        self.connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.port, self.subsystem_nqn, self.host_id = port, subsystem_nqn, host_id
        self.send_bytes(struct.pack("<BBBBI120x", 0, 0, 128, 0, 128))
        (self.max_pdu_data_size,) = struct.unpack_from("<I", self.receive_bytes(128), 12)
        self.discard_opcodes = itertools.cycle([8, 9])  # Write Zeroes and Dataset Management
        self.start_receiver()
        names = (subsystem_nqn.encode(), HOST_NQN.encode())
        data = struct.pack("<16sH238x256s256s256x", host_id, controller_id, *names)
        status, _ = self.execute_command(0x7F, (queue_id << 16, 31, 0), data)  # Connect
        self.controller_id = self.last_result & 0xFFFF
        if status == "ok" and queue_id == 0:  # Property Set: CC.EN
            status, _ = self.execute_command(0x7F, (0, 0x14, 0x460001), namespace_id=0)
        if status != "ok":
            self.close()
            raise ConnectionError(f"connecting queue {queue_id}: {status}")

    def connect_io_queue(self, queue_id=1, port=None, queue_type=None):
        """Returns a queue of this admin queue's controller, with the sector size of its namespace."""
        status, namespace = self.execute_command(6, (0, 0, 0), read_size=4096)  # Identify Namespace
        if status != "ok":
            raise ConnectionError(f"identifying the namespace: {status}")
        arguments = (port or self.port, self.subsystem_nqn, queue_id, self.controller_id, self.host_id)
        queue = (queue_type or NvmeQueue)(*arguments)
        queue.sector_size = 1 << namespace[130]  # LBADS of format 0
        return queue

    def receive_message(self):
        header = self.receive_bytes(8)
        pdu = header + self.receive_bytes(struct.unpack("<4xI", header)[0] - 8)
        assert pdu[0] in (5, 7, 9), f"unexpected PDU type {pdu[0]}"
        return struct.unpack_from("<H", pdu, 20 if pdu[0] == 5 else 8)[0], pdu

    def encode_command(self, command_id, opcode, dwords, data=b"", read_size=0, fuse=0, namespace_id=1):
        capsule_data = data if len(data) <= self.MAX_CAPSULE_DATA_SIZE else b""
        header = struct.pack("<BBBBI", 4, 0, 72, 72 if capsule_data else 0, 72 + len(capsule_data))
        command = struct.pack("<BBHI16x", opcode, 0x40 | fuse, command_id, namespace_id)
        descriptor = struct.pack("<QI3xB", 0, len(data) or read_size, 0x01 if capsule_data else 0x5A)
        return header + command + descriptor + struct.pack("<3I12x", *dwords) + capsule_data

    def send_requested_data(self, ready_to_transfer_pdu, data):
        command_id, transfer_tag, first, size = struct.unpack_from("<HHII", ready_to_transfer_pdu, 8)
        for offset in range(first, first + size, self.max_pdu_data_size):
            chunk = data[offset : min(offset + self.max_pdu_data_size, first + size)]
            flags = 4 if offset + len(chunk) == first + size else 0
            fields = (6, flags, 24, 24, 24 + len(chunk), command_id, transfer_tag, offset, len(chunk))
            self.send_bytes(struct.pack("<BBBBIHHII4x", *fields) + chunk)

    def wait_for_completion(self, command_id, write_data=b""):
        read_data = b""
        while (pdu := self.wait_for_message(command_id))[0] != 5:
            if pdu[0] == 9:
                self.send_requested_data(pdu, write_data)
                continue
            read_data += pdu[pdu[3] :]
            if pdu[1] & 8:
                return "ok", read_data
        self.last_result, status = struct.unpack_from("<Q6xH", pdu, 8)
        status = status >> 1 & 0x7FF
        return {0: "ok", 0x285: "miscompare"}.get(status, f"error {status:#x}"), read_data

    def execute_command(self, opcode, dwords, data=b"", **options):
        with self.open_request() as command_id:
            self.send_bytes(self.encode_command(command_id, opcode, dwords, data, **options))
            return self.wait_for_completion(command_id, data)

    def encode_range(self, offset, size):
        assert (offset | size) % self.sector_size == 0, f"{offset=} or {size=} is not a multiple of a sector"
        return offset // self.sector_size, 0, size // self.sector_size - 1

    def read(self, offset, size):
        return self.execute_command(2, self.encode_range(offset, size), read_size=size)

    def write(self, offset, data):
        return self.execute_command(1, self.encode_range(offset, len(data)), data)

    def discard(self, offset, size):
        if next(self.discard_opcodes) == 8:
            return self.execute_command(8, self.encode_range(offset, size))
        first_sector, _, last_index = self.encode_range(offset, size)
        data = struct.pack("<IIQ", 0, last_index + 1, first_sector)
        return self.execute_command(9, (0, 4, 0), data)

    def compare_and_write(self, offset, expected, data):
        dwords = self.encode_range(offset, len(data))
        with self.open_request() as compare_id, self.open_request() as write_id:
            compare_command = self.encode_command(compare_id, 5, dwords, expected, fuse=1)
            self.send_bytes(compare_command + self.encode_command(write_id, 1, dwords, data, fuse=2))
            statuses = {self.wait_for_completion(command_id)[0] for command_id in (compare_id, write_id)}
        return "miscompare" if "miscompare" in statuses else min(statuses), b""

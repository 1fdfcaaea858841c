"""An NBD client that leaves it to the test when replies are read, and how the connection ends."""

import itertools
import socket
import struct

from harness.machine import wait_until

READ, WRITE, DISCONNECT, FLUSH, TRIM, WRITE_ZEROES = 0, 1, 2, 3, 4, 6
BLOCK_SIZE = 4096
MIB = 1 << 20
TIMEOUT_SECONDS = 60
OLD_BLOCK, NEW_BLOCK = b"o" * BLOCK_SIZE, b"n" * BLOCK_SIZE


class PipelinedNbdClient:
    def __init__(self, socket_path, export_name="volume", reuses_cookie=False, connect=socket.socket.connect):
        self.cookies = itertools.repeat(1) if reuses_cookie else itertools.count(1)
        self.socket = socket.socket(socket.AF_UNIX)
        self.socket.settimeout(TIMEOUT_SECONDS)
        connect(self.socket, str(socket_path))
        assert self.receive_bytes(18).startswith(b"NBDMAGIC")
        # FIXED_NEWSTYLE | NO_ZEROES, then NBD_OPT_EXPORT_NAME.
        self.socket.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(export_name)) + export_name.encode())
        (self.size_bytes,) = struct.unpack(">Q2x", self.receive_bytes(10))

    def receive_bytes(self, size_bytes):
        data = bytearray()
        while len(data) < size_bytes:
            chunk = self.socket.recv(min(size_bytes - len(data), MIB))
            assert chunk, f"end of stream after {len(data)} of {size_bytes} bytes"
            data += chunk
        return bytes(data)

    def encode_header(self, command, offset_bytes, size_bytes, flags=0):
        """The second half of the cookie is the size of the reply's data."""
        cookie = next(self.cookies), size_bytes if command == READ else 0
        return struct.pack(">IHHIIQI", 0x25609513, flags, command, *cookie, offset_bytes, size_bytes)

    def send_request(self, command, offset_bytes=0, size_bytes=0, data=b"", flags=0):
        self.socket.sendall(self.encode_header(command, offset_bytes, size_bytes, flags) + data)

    def send_equal_reads(self, read_count):
        """They arrive together, so the daemon has all of them before its first reply."""
        self.socket.sendall(b"".join(self.encode_header(READ, 0, BLOCK_SIZE) for _ in range(read_count)))

    def send_write(self, data, offset_bytes=0):
        self.send_request(WRITE, offset_bytes, len(data), data)

    def wait_for_unread_replies(self, reply_count=1):
        size_bytes = 16 * reply_count
        wait_until(lambda: len(self.socket.recv(size_bytes, socket.MSG_PEEK)) == size_bytes, "the replies")

    def receive_reply(self):
        """Returns the error number and the data."""
        error_number, size_bytes = struct.unpack(">4xI4xI", self.receive_bytes(16))
        return error_number, self.receive_bytes(0 if error_number else size_bytes)

    def execute_request(self, *arguments, **options):
        """Returns the error number."""
        self.send_request(*arguments, **options)
        return self.receive_reply()[0]

    def write_bytes(self, data, offset_bytes=0):
        return self.execute_request(WRITE, offset_bytes, len(data), data)

    def read_bytes(self, size_bytes=BLOCK_SIZE, offset_bytes=0):
        self.send_request(READ, offset_bytes, size_bytes)
        error_number, data = self.receive_reply()
        assert error_number == 0
        return data

    def close(self):
        """Ends the connection without NBD_CMD_DISC."""
        self.socket.close()


def abandon_write(socket_path, data, offset_bytes=0):
    """Completes a write, and closes its connection with the reply unread."""
    client = PipelinedNbdClient(socket_path)
    client.send_write(data, offset_bytes)
    client.wait_for_unread_replies()
    client.close()

"""The discovery and health logs, as a host reads them."""

import socket
import struct

from frontend_support import HOST_NQN

DISCOVERY_NQN = "nqn.2014-08.org.nvmexpress.discovery"

LOG_BYTES = 2048
PDU_CONNECT, PDU_COMMAND, PDU_RESPONSE, PDU_DATA = 0, 4, 5, 7
SGL_IN_CAPSULE, SGL_TRANSPORT = 0x01, 0x5A


def read_log_page(address, subsystem_nqn, page):
    with socket.create_connection(address, 30) as connection, connection.makefile("rb") as reader:

        def exchange_pdus(pdu_type, header, data=b""):
            header_bytes = 8 + len(header)
            prefix = struct.pack(
                "<BxBBI", pdu_type, header_bytes, header_bytes if data else 0, header_bytes + len(data)
            )
            connection.sendall(prefix + header + data)
            reply_type, data_offset, size_bytes = struct.unpack("<BxxBI", reader.read(8))
            body = reader.read(size_bytes - 8)
            assert reply_type != PDU_RESPONSE or body[14:] == bytes(2), body.hex()
            return body[data_offset - 8 :] if reply_type == PDU_DATA else None

        def run_command(opcode, fabrics_type, dwords, data=b"", reply_bytes=0):
            sgl = struct.pack(
                "<QI3xB", 0, len(data) or reply_bytes, SGL_IN_CAPSULE if data else SGL_TRANSPORT
            )
            command = (
                struct.pack("<BBxxI16x", opcode, 0x40, fabrics_type) + sgl + struct.pack("<3I12x", *dwords)
            )
            return exchange_pdus(PDU_COMMAND, command, data)

        exchange_pdus(PDU_CONNECT, bytes(120))
        fields = [b"h" * 16 + b"\xff\xff", subsystem_nqn.encode(), HOST_NQN.encode(), b""]
        run_command(0x7F, 1, (0, 31, 0), b"".join(field.ljust(256, b"\0") for field in fields))  # Connect
        run_command(0x7F, 0, (0, 0x14, 0x460001))  # Property Set, to enable the controller
        return run_command(0x02, 0, (page | (LOG_BYTES // 4 - 1) << 16, 0, 0), reply_bytes=LOG_BYTES)


def test_wildcard_listener_advertises_the_dialed_address_and_a_plausible_temperature(cluster):
    # The wildcard covers only the loopback device of the test's network namespace.
    cluster.create_volume("data")
    cluster.serve("data", nvme_host_nqn=HOST_NQN, nvme_tcp="0.0.0.0:4420", reference_clock="none")
    address = ("127.0.0.9", 4420)
    entry = read_log_page(address, DISCOVERY_NQN, 0x70)[1024:]
    assert (entry[512:768].rstrip(b" \0"), entry[32:64].rstrip(b" \0")) == (b"127.0.0.9", b"4420")
    health_log = read_log_page(address, entry[256:512].rstrip(b"\0").decode(), 0x02)
    assert 273 < struct.unpack_from("<H", health_log, 1)[0] < 323

"""A write that reaches only one of two mirrors."""

import nbd

from drive_support import find_log_header
from frontend_support import connect_nbd
from harness.machine import wait_until
from recovery_support import BLOCK_SIZE, make_block

NODE_HOST = "127.5.0.1"


def write_to_one_mirror(cluster, receiver_id, other_id, block, before_write=lambda: None):
    """Writes the first block of the volume "data". Returns the node, whose write is pending."""
    server = cluster.serve("data", source_host=NODE_HOST)
    handle = connect_nbd(server.get_uri())
    handle.pwrite(make_block("token", 1), BLOCK_SIZE)
    before_write()
    cluster.network.cut([NODE_HOST, cluster.get_host(receiver_id)], [cluster.get_host(other_id)])
    handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0)
    wait_until(lambda: find_log_header(cluster.get_drive_path(receiver_id), block), "the write")
    return server

"""The size that an NBD connection gets after a resize."""

from pipelined_nbd_support import MIB, PipelinedNbdClient


def test_next_connection_has_the_new_size(cluster):
    server = cluster.serve(cluster.create_volume("volume", "1M"))
    for size_bytes in range(2 * MIB, 22 * MIB, MIB):
        cluster.run("volume", "resize", "volume", size=size_bytes)
        assert PipelinedNbdClient(server.socket_path).size_bytes == size_bytes

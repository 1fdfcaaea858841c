"""Whole-block writes replace the blocks that a damaged map page has lost."""

from maintenance_support import wait_for_problem
from map_damage_support import LAST_BLOCK, damage_map_page, find_damage, start_with_stored_maps
from pipelined_nbd_support import BLOCK_SIZE, NEW_BLOCK, TRIM, PipelinedNbdClient


def test_overlapping_writes_of_an_earlier_attachment_replace_lost_blocks(start_cluster):
    cluster, target_ids = start_with_stored_maps(start_cluster, targets=2)
    server = cluster.serve("data")
    client = PipelinedNbdClient(server.socket_path, "data")
    assert client.write_bytes(NEW_BLOCK, LAST_BLOCK * BLOCK_SIZE) == 0
    for target_id in target_ids:
        damage_map_page(cluster, target_id, 0)
    find_damage(cluster)
    wait_for_problem(cluster, cause="lost_blocks")
    cluster.wait_until_healthy()
    server.pause()
    client.send_request(TRIM, 0, 2 * BLOCK_SIZE)
    client.send_write(NEW_BLOCK)
    server.resume()
    assert [client.receive_reply()[0] for _ in range(2)] == [0, 0]
    assert client.read_bytes(offset_bytes=BLOCK_SIZE) == bytes(BLOCK_SIZE)

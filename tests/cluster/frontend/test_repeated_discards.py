"""How often one unconfirmed discard fails the later ones that equal it (rule F5)."""

import errno
import time

from harness.known_issue import expect_defect, known_issue
from pipelined_nbd_support import BLOCK_SIZE, NEW_BLOCK, TRIM, PipelinedNbdClient

WINDOW_REQUEST_COUNT, WINDOW_SECONDS = 512, 5


def overwrite_and_discard(client):
    assert client.write_bytes(NEW_BLOCK) == 0
    return client.execute_request(TRIM, 0, BLOCK_SIZE)


@known_issue("except for Linux and QEMU, an unconfirmed write fails its repeats until its client exits")
def test_unconfirmed_discard_fails_no_second_repeat_after_the_resend_window(cluster):
    server = cluster.serve(cluster.create_volume("volume"))
    client = PipelinedNbdClient(server.socket_path)
    client.send_request(TRIM, 0, BLOCK_SIZE)
    client.wait_for_unread_replies()
    client.close()
    client = PipelinedNbdClient(server.socket_path)
    assert client.read_bytes() == bytes(BLOCK_SIZE)
    assert overwrite_and_discard(client) == errno.EIO
    for _ in range(WINDOW_REQUEST_COUNT + 32):
        client.read_bytes()
        time.sleep(WINDOW_SECONDS / WINDOW_REQUEST_COUNT)
    error_number = overwrite_and_discard(client)
    assert error_number in (0, errno.EIO)
    with expect_defect():
        assert error_number == 0

"""A resend to a shared export whose other attachment had ended before the original (rule F5)."""

import errno

import pytest

from frontend_support import Daemon
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from pipelined_nbd_support import MIB, NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient

STALE_STATE = known_issue(
    "a shared export that has not learned of a detach counts that attachment as a reader"
)
NODE_HOST = "127.5.0.1"


def wait_for_volume_state(cluster, daemon, size_bytes):
    """The state that has the new size also has every earlier change."""
    cluster.run("volume", "resize", "volume", size=size_bytes)
    wait_until(lambda: PipelinedNbdClient(daemon.socket_path).size_bytes == size_bytes, "the new size")


@pytest.mark.parametrize("is_notice_late", [False, pytest.param(True, marks=STALE_STATE)])
def test_resend_of_an_unread_write_succeeds(cluster, is_notice_late):
    peer = cluster.serve(cluster.create_volume("volume"), node="peer", mode="shared")
    daemon = Daemon(cluster, source_host=NODE_HOST)
    daemon.attach("volume", mode="shared")
    if is_notice_late:
        cluster.network.cut([NODE_HOST], [cluster.get_host("manager-1")])
    assert peer.terminate() == 0
    if not is_notice_late:
        wait_for_volume_state(cluster, daemon, 512 * MIB)
    client = PipelinedNbdClient(daemon.socket_path)
    for reply_count, data in enumerate((OLD_BLOCK, NEW_BLOCK), 1):
        client.send_write(data)
        client.wait_for_unread_replies(reply_count)
    cluster.network.heal()
    wait_for_volume_state(cluster, daemon, 768 * MIB)
    client.close()
    error_number = PipelinedNbdClient(daemon.socket_path).write_bytes(OLD_BLOCK)
    assert error_number in (0, errno.EIO)
    with expect_defect():
        assert error_number == 0

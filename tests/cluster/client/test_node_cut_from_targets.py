"""A node that reaches the manager but no target misses the merges of its group."""

from drive_support import read_block
from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from maintenance_support import start_with_one_group
from metadata_support import kill_simultaneously
from recovery_support import make_block

NODE_HOST = "127.5.0.1"
# A group record lists the sources of its last 16 merges.
RESTART_COUNT = 20


@known_issue("a group retains older merge sources only for nodes that the manager does not hear")
def test_attachment_reads_after_many_missed_restarts_of_both_mirrors(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster, targets=2)
    server = cluster.serve("data", source_host=NODE_HOST)
    handle = connect_nbd(server.get_uri())
    handle.pwrite(make_block("new", 0), 0)
    cluster.network.cut([NODE_HOST], list(map(cluster.get_host, target_ids)))
    for _ in range(RESTART_COUNT):
        kill_simultaneously(cluster, *target_ids)
        cluster.start()
        cluster.wait_until_healthy()
    cluster.network.heal()
    cluster.verify_volume("data")
    content = read_block(handle, 0)
    assert content in (None, make_block("new", 0))
    if content is None:
        wait_until(lambda: "may have gone backwards" in server.stderr_path.read_text(), "the refusal's cause")
    with expect_defect():
        assert content is not None

"""The library while the manager is unavailable."""

from harness.machine import wait_until
from library_support import EXCLUSIVE

STRIPE_UNIT_BYTES = 128 << 10
BLOCK = b"x" * 4096


def test_unavailable_group_delays_no_io_of_other_groups(start_cluster, open_node):
    cluster = start_cluster(targets=4)
    cluster.create_volume("data")
    volume = open_node("a").attach_volume("data", mode=EXCLUSIVE, attach_timeout_ms=4000)
    members = [
        {replica["target"] for replica in group["replicas"]}
        for group in cluster.show_volume("data")["groups"]
    ]
    dead_target = min(members[0])
    healthy_index = next(index for index, targets in enumerate(members) if dead_target not in targets)
    cluster.kill("manager-1")
    cluster.kill(dead_target)

    # An unaligned write has several chunks.
    stalled = [
        volume.submit_write(BLOCK, index * len(members) * STRIPE_UNIT_BYTES + 512) for index in range(32)
    ]
    for _ in range(100):
        assert volume.write_data(BLOCK, healthy_index * STRIPE_UNIT_BYTES + 512) == "OK"
    assert all(statuses.empty() for statuses in stalled)
    cluster.start()


def test_failed_attach_leaves_no_attachment_after_its_node_is_closed(cluster, open_node):
    for name in ("data", "other"):
        cluster.create_volume(name, "1M")
    node = open_node("a")
    assert node.attach_volume("other").call_function("detach") == "OK"
    cluster.pause("manager-1")
    assert node.try_attach("data", mode=EXCLUSIVE, attach_timeout_ms=1000)[0] == "TIMEOUT"
    assert node.close() == "TIMEOUT"
    cluster.resume("manager-1")
    wait_until(lambda: cluster.show_volume("data")["attachments"] == [], "the end of the attachment")

"""What real target processes answer to a client that bypasses the client library."""

import json

import pytest

from frontend_support import connect_nbd
from harness.cluster import format_flags
from harness.machine import BINARY_DIRECTORY


def send_request(cluster, volume_name, **options):
    """Returns the reply of each replica of the volume's first block."""
    command = [BINARY_DIRECTORY / "raw_protocol_tool", volume_name, *format_flags(options)]
    process = cluster.spawn("raw", command)
    assert process.wait() == 0, process.stderr_path.read_text()
    replies = json.loads(process.stdout_path.read_text())
    assert len(replies) == 2
    return replies


def get_code(cluster, volume_name, **options):
    (code,) = {reply["code"] for reply in send_request(cluster, volume_name, **options)}
    return code


def attach_node(cluster, volume_name, node, **options):
    """Returns the server, and the options with which the raw client uses its attachment."""
    server = cluster.serve(volume_name, node=node, **options)
    attachments = cluster.show_volume(volume_name)["attachments"]
    (attachment_id,) = [entry["attachment_id"] for entry in attachments if entry["node"] == node]
    return server, {"node": node, "attachment_id": attachment_id}


def read_first_block(cluster, volume_name):
    (data,) = {reply["data"] for reply in send_request(cluster, volume_name, opcode="read")}
    return data


@pytest.mark.sanitizer
def test_targets_reject_old_epoch_and_fenced_attachment(cluster):
    volume_name = cluster.create_volume("volume")
    server, holder = attach_node(cluster, volume_name, "node-1")
    connect_nbd(server.get_uri()).pwrite(b"A" * 4096, 0)
    cluster.kill(cluster.get_replica_targets(volume_name)[0])
    cluster.wait_until_healthy()

    epoch = cluster.show_volume(volume_name)["groups"][0]["epoch"]
    for reply in send_request(cluster, volume_name, epoch_offset=-1, **holder):
        assert reply == {"code": "stale epoch", "epoch": epoch}
    assert get_code(cluster, volume_name, epoch_offset=1, **holder) == "not ready"
    assert read_first_block(cluster, volume_name) == "A" * 4096

    cluster.run("volume", "fence", volume_name, node="node-1")
    for opcode in ("write", "repair-write", "read"):
        assert get_code(cluster, volume_name, opcode=opcode, **holder) == "fenced"
    assert read_first_block(cluster, volume_name) == "A" * 4096

    # The same request succeeds with a current epoch and attachment.
    _, holder = attach_node(cluster, volume_name, "node-1")
    assert get_code(cluster, volume_name, **holder) == "ok"
    assert read_first_block(cluster, volume_name) == "R" * 4096


@pytest.mark.sanitizer
def test_targets_refuse_unauthorized_and_malformed_requests(cluster):
    volume_name, other_volume_name = cluster.create_volume("volume"), cluster.create_volume("other")
    _, holder = attach_node(cluster, volume_name, "writer")
    _, reader = attach_node(cluster, volume_name, "reader", mode="read-only")
    _, other_holder = attach_node(cluster, other_volume_name, "other")

    for opcode in ("write", "repair-write", "read"):
        for sender in ({**holder, "node": "other"}, other_holder, {"node": "writer"}):
            assert get_code(cluster, volume_name, opcode=opcode, **sender) == "permission denied"
    for opcode in ("write", "repair-write"):
        assert get_code(cluster, volume_name, opcode=opcode) == "permission denied"
        assert get_code(cluster, volume_name, opcode=opcode, **reader) == "read-only"
    assert get_code(cluster, volume_name, first_block=500_000, **holder) == "out of range"
    for reply in send_request(cluster, volume_name, wrong_checksum=True, **holder):
        assert "checksum mismatch" in reply["data"]
    assert read_first_block(cluster, volume_name) == ""

"""The audit entries of what nodes do to volumes."""

import os

from frontend_support import connect_nbd
from operations_support import wait_for_audit_entry


def test_first_attach_and_preemption_name_their_nodes(cluster):
    cluster.create_volume("data", size="4M")
    cluster.serve("data", node="node-1")
    arguments = wait_for_audit_entry(cluster, command="attach_volume", principal="client:node-1")["arguments"]
    assert (arguments["name"], arguments["node_name"], arguments["mode"]) == ("data", "node-1", "exclusive")
    assert arguments["preempted_node_names"] == []
    cluster.serve("data", node="node-2", preempt=True)
    arguments = wait_for_audit_entry(cluster, command="attach_volume", principal="client:node-2")["arguments"]
    assert (arguments["preempted_node_names"], arguments["preempted_node_count"]) == (["node-1"], 1)


def test_blocked_audit_log_delays_no_attach_and_no_failover(start_cluster):
    cluster = start_cluster(targets=3)
    cluster.create_volume("data", size="4M")
    audit_path = cluster.directory / "manager-1/audit.log"
    audit_path.unlink()
    os.mkfifo(audit_path)
    cluster.serve("data", node="node-1")
    client = connect_nbd(cluster.serve("data", node="node-2", preempt=True).get_uri())
    cluster.kill("target-1")
    content = os.urandom(4 << 20)
    client.pwrite(content, 0)
    assert client.pread(len(content), 0) == content
    assert '"principal":"client:node-1"' in audit_path.read_text()

"""The time and memory that one peer's requests can take from a server are bounded."""

import socket
import struct
import tomllib

import pytest

from harness.machine import IS_SANITIZED, get_memory_mib
from operations_support import ApiClient, create_tls_context, issue_credential, wait_for_audit_entry
from pipelined_nbd_support import MIB

# The limit of 512 MiB, and room for the growth of the buffers.
MAX_PARTIAL_REQUEST_MIB = 900


def test_api_authorizes_before_parsing_and_limits_the_nesting(cluster):
    body = '{"labels":' + "[" * 100_000 + "1," * 20_000 + "1" + "]" * 100_000 + "}"
    revoked_path = issue_credential(cluster, "administrator", "retired")
    cluster.run("credential", "revoke", "administrator:retired", yes=True)
    for client in [
        ApiClient(cluster, revoked_path),
        ApiClient(cluster, issue_credential(cluster, "client", "node-1")),
        ApiClient(cluster, token=cluster.run("credential", "token").stdout.strip()),
    ]:
        assert client.send_request("POST", "/v1/volumes", "{malformed")[0] == 403
        assert client.send_request("POST", "/v1/volumes", body)[0] == 403
    wait_for_audit_entry(cluster, principal="administrator:retired", command="create_volume")

    administrator = ApiClient(cluster, cluster.directory / "administrator.pem")
    for nested_body in (body, "{'name': '\"', " + body[1:]):
        status_code, reply = administrator.send_request("POST", "/v1/volumes", nested_body)
        assert status_code == 400 and "nested" in reply["message"]
    volume = {"name": "data", "size_bytes": MIB, "labels": ['text="' + "[" * 100]}
    assert administrator.send_request("POST", "/v1/volumes", volume)[0] == 200


@pytest.mark.skipif(IS_SANITIZED, reason="a sanitizer keeps freed memory")
def test_partial_control_messages_hold_bounded_memory(cluster, exit_stack):
    context = create_tls_context(cluster, issue_credential(cluster, "client", "node-1"))
    host, port = tomllib.loads((cluster.directory / "client.toml").read_text())["managers"][0].split(":")
    initial_mib = get_memory_mib(cluster.get_pid("manager-1"))
    for _ in range(40):
        connection = exit_stack.enter_context(context.wrap_socket(socket.create_connection((host, port), 60)))
        connection.sendall(b"E")  # Selects the encrypted mode.
        assert connection.recv(1) == b"E"
        connection.sendall(struct.pack("<I", 32 * MIB) + bytes(30 * MIB))
    assert get_memory_mib(cluster.get_pid("manager-1"), "VmHWM") - initial_mib < MAX_PARTIAL_REQUEST_MIB
    cluster.create_volume("data")

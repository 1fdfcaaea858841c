"""A refusal fails only its own request, names its cause, and reaches the audit log."""

import contextlib
import re
import socket
import ssl
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from frontend_support import Daemon
from harness.machine import TWINBLOCK, wait_until
from harness.releases import PREVIOUS_TWINBLOCK, needs_previous_release
from hidden_pause_support import STALE_FILE_REMOVAL
from operations_support import (
    ApiClient,
    assert_refused,
    create_tls_context,
    get_manager,
    issue_credential,
    wait_for_audit_entry,
    write_client_config,
)
from upgrade_support import restart_processes


def issue_expired_credential(cluster):
    cluster.run("credential", "issue", "viewer", "guest", lifetime=1, output_directory=cluster.work_directory)
    time.sleep(2)
    return cluster.work_directory / "guest.pem"


def read_audit_log(cluster):
    """Entries are written in order, so the result has those of all earlier requests."""
    cluster.create_volume("audit-marker", "1M")
    wait_for_audit_entry(cluster, command="create_volume")
    return (cluster.directory / "manager-1" / "audit.log").read_text()


def test_refused_attach_of_a_reader_fails_no_other_attach(cluster):
    config_path = write_client_config(cluster, issue_credential(cluster, "reader", "node-1"))
    daemon = Daemon(cluster, extra_arguments=["--cluster", config_path])
    daemon.attach(cluster.create_volume("first", "4M"), mode="read-only")
    for name in ("refused", "allowed"):
        cluster.create_volume(name, "4M")
    with ThreadPoolExecutor() as pool:
        # The manager finds both requests in its socket, the refused one first.
        cluster.pause("manager-1")
        refused = pool.submit(daemon.run, "attach", "refused", preempt=True, check=False)
        time.sleep(0.5)
        allowed = pool.submit(daemon.attach, "allowed", mode="read-only")
        time.sleep(0.5)
        cluster.resume("manager-1")
    assert_refused(refused.result(), "may not attach in another mode")
    allowed.result()
    entry = wait_for_audit_entry(cluster, command="preempt_volume", result="permission denied")
    assert entry["arguments"]["name"] == "refused"


def test_expired_certificate_with_a_wrong_signature_fails_the_handshake(cluster):
    path = issue_expired_credential(cluster)
    pem = re.search(
        r"-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----\n", path.read_text(), re.DOTALL
    )[0]
    certificate = bytearray(ssl.PEM_cert_to_DER_cert(pem))
    certificate[-1] ^= 1
    path.write_text(path.read_text().replace(pem, ssl.DER_cert_to_PEM_cert(certificate)))
    api = ApiClient(cluster, path)
    with pytest.raises(OSError):
        api.send_request("GET", "/v1/status")
    assert "viewer:guest" not in read_audit_log(cluster)


def test_expired_certificate_is_refused_and_audited(cluster):
    status_code, reply = ApiClient(cluster, issue_expired_credential(cluster)).send_request(
        "GET", "/v1/status"
    )
    assert (status_code, reply["message"]) == (401, "credential viewer:guest has expired")
    wait_for_audit_entry(cluster, principal="viewer:guest", message=reply["message"])


def test_token_of_an_expired_credential_is_refused_and_audited(cluster):
    def create_token():
        name = f"guest-{next(cluster.name_counter)}"
        cluster.run(
            "credential", "issue", "viewer", name, lifetime=3, output_directory=cluster.work_directory
        )
        config_path = write_client_config(cluster, cluster.work_directory / f"{name}.pem")
        return cluster.run("credential", "token", cluster=config_path, check=False).stdout.strip()

    # On a loaded machine, a credential can expire before it has signed.
    api = ApiClient(cluster, token=wait_until(create_token, "a token"))
    wait_until(lambda: api.send_request("GET", "/v1/status")[0] == 401, "the expiry", interval_seconds=0.2)
    message = api.send_request("GET", "/v1/status")[1]["message"]
    assert re.fullmatch(r"credential viewer:guest-\d+ has expired", message)
    wait_for_audit_entry(cluster, principal=message.split()[1], message=message)


def test_api_accepts_a_credential_from_a_workstation_whose_clock_is_ahead(cluster):
    command = [TWINBLOCK, "credential", "issue", "viewer", "guest", "--cluster", cluster.directory]
    subprocess.run(
        [*STALE_FILE_REMOVAL, "faketime", "-f", "+3d", *command], cwd=cluster.work_directory, check=True
    )
    path = cluster.work_directory / "guest.pem"
    token = cluster.run("credential", "token", cluster=write_client_config(cluster, path)).stdout.strip()
    assert ApiClient(cluster, token=token).send_request("GET", "/v1/status")[0] == 200
    assert ApiClient(cluster, path).send_request("GET", "/v1/status")[0] == 200


def test_control_port_audits_an_expired_certificate(cluster):
    context = create_tls_context(cluster, issue_expired_credential(cluster))
    host, port = get_manager(cluster)["address"].split(":")
    with context.wrap_socket(socket.create_connection((host, int(port)), timeout=60)) as connection:
        with contextlib.suppress(ConnectionError, ssl.SSLError):
            connection.sendall(b"E")
            assert connection.recv(1) == b""
    assert "has expired" in wait_for_audit_entry(cluster, principal="viewer:guest")["message"]


@needs_previous_release
def test_api_answers_409_to_a_request_that_needs_the_upgrade(stopped_cluster):
    cluster = stopped_cluster
    cluster.binary_path = PREVIOUS_TWINBLOCK
    cluster.start(targets=2, drive_size="128M")
    cluster.create_volume("data", "4M")
    restart_processes(cluster, TWINBLOCK, "manager-1")
    cluster.wait_until_healthy()
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    status_code, reply = api.send_request("POST", "/v1/volumes/data/rename", {"new_name": "orders"})
    assert (status_code, reply["error"]) == (409, "unsupported version")

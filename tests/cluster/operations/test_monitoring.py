"""Metrics, alert rules and the HTTP API."""

import re
import ssl

import jsonschema
import pytest
import yaml

from frontend_support import connect_nbd
from harness.machine import REPOSITORY_DIRECTORY
from operations_support import (
    ApiClient,
    get_manager,
    issue_credential,
    scrape_metrics,
    wait_for_audit_entry,
    write_client_config,
)

NODE_METRICS_ADDRESS = "127.0.0.1:7403"


def sum_samples(metrics, name):
    return sum(sample.value for sample in metrics[name])


@pytest.mark.sanitizer
def test_every_process_exports_the_metrics_that_the_rules_and_the_manual_name(start_cluster):
    cluster = start_cluster(targets=2, drives=2, shards=2)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data"), metrics=NODE_METRICS_ADDRESS).get_uri())
    for index in range(100):
        handle.pwrite(b"x" * 4096, index << 17)

    node = scrape_metrics(NODE_METRICS_ADDRESS)
    manager = scrape_metrics(get_manager(cluster)["metrics_address"])
    target = scrape_metrics(cluster.get_target_status("target-1")["metrics_address"])
    assert sum_samples(node, "twinblock_client_io_latency_seconds_count") == 100
    assert sum_samples(target, "twinblock_store_written_bytes_total") == 100 * 4096
    assert sum_samples(target, "twinblock_target_request_duration_seconds_count") >= 100
    assert sum_samples(manager, "twinblock_cluster_attachments") == 1
    assert all(
        sum_samples(metrics, "process_resident_memory_bytes") > 0 for metrics in (node, manager, target)
    )

    rules = yaml.safe_load((REPOSITORY_DIRECTORY / "packaging/examples/alerts.yml").read_text())["groups"][0][
        "rules"
    ]
    text = (
        " ".join(rule["expr"] for rule in rules)
        + (REPOSITORY_DIRECTORY / "docs/operations/monitoring.md").read_text()
    )
    exported_names = {name.removesuffix("_bucket") for name in [*node, *manager, *target]}
    assert {
        name.removesuffix("_bucket") for name in re.findall(r"twinblock_\w+", text)
    } - exported_names == set()


@pytest.mark.sanitizer
def test_every_operation_matches_the_openapi_document(cluster):
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    _, document = ApiClient(cluster).send_request("GET", "/openapi.json")
    untested_operations = {
        (method, path) for path, methods in document["paths"].items() for method in methods
    }

    def validate_body(body, description):
        jsonschema.validate(body, {**description["content"]["application/json"]["schema"], **document})

    def call_operation(method, path, name="", body=None, expected_status=200):
        operation = document["paths"][path][method]
        untested_operations.discard((method, path))
        if body is not None:
            validate_body(body, operation["requestBody"])
        status, reply = api.send_request(method.upper(), path.format(name=name), body)
        assert status == expected_status, reply
        validate_body(reply, operation["responses"]["200" if status == 200 else "default"])
        return reply

    call_operation("post", "/v1/volumes", body={"name": "data", "size_bytes": 1 << 26})
    call_operation("post", "/v1/volumes", body={"name": "data", "size_bytes": 1 << 26}, expected_status=409)
    call_operation("post", "/v1/volumes", body={"name": "huge", "size_bytes": 1 << 42}, expected_status=507)
    changes = {"size_bytes": 1 << 27, "iops_limit": 5000, "allowed_nodes": {"node_names": ["node-1"]}}
    call_operation("patch", "/v1/volumes/{name}", "data", changes)
    for element in (None, []):
        changes = {"allowed_nodes": {"node_names": [element]}}
        assert api.send_request("PATCH", "/v1/volumes/data", changes)[0] == 400
    cluster.serve("data", node="node-1")
    volume = call_operation("get", "/v1/volumes/{name}", "data")
    assert volume == cluster.show_volume("data") and (volume["size_bytes"], volume["iops_limit"]) == (
        1 << 27,
        5000,
    )
    assert call_operation("get", "/v1/nodes") == cluster.run_json("node", "list")
    assert call_operation("get", "/v1/top") == cluster.run_json("top", once=True)
    assert call_operation("get", "/v1/slow-requests").keys() == {"slow_requests"}
    assert call_operation("get", "/v1/volumes") == cluster.run_json("volume", "list")
    call_operation("post", "/v1/volumes/{name}/salvage", "data", {})
    call_operation("delete", "/v1/volumes/{name}", "data", expected_status=409)
    call_operation("post", "/v1/volumes/{name}/fence", "data", {"node_name": "node-1"})
    call_operation("post", "/v1/nodes/{name}/fence", "node-1", {})

    assert len(call_operation("post", "/v1/targets/{name}/test", "target-1", {})["target_checks"]) == 3
    for action, expected_states in [
        ("prepare-stop", ["stopping"]),
        ("resume", ["up"]),
        ("drain", ["draining", "drained"]),
    ]:
        call_operation("post", "/v1/targets/{name}/" + action, "target-1", {})
        assert call_operation("get", "/v1/status")["targets"][0]["state"] in expected_states
    call_operation("post", "/v1/targets/{name}/remove", "target-2", {}, expected_status=409)
    call_operation("post", "/v1/targets/{name}/erase", "target-2", {}, expected_status=409)
    call_operation("post", "/v1/record-erasure", body={"target_name": "target-2", "path": "/dev/old"})
    call_operation("get", "/v1/rebalance-plan")
    call_operation("post", "/v1/rebalance", body={})
    call_operation("post", "/v1/cancel-rebalance", body={})
    assert call_operation("get", "/v1/credential-use") == {}
    assert call_operation("post", "/v1/check-drive-content") == {}
    call_operation("post", "/v1/revocations", body={"certificate_serial": 2**62 + 1})
    call_operation("post", "/v1/delete-unknown-volumes", body={"volume_ids": [1]}, expected_status=404)
    call_operation("post", "/v1/recover-metadata", body={})
    call_operation("post", "/v1/volumes/{name}/rename", "data", {"new_name": "renamed"})
    call_operation("post", "/v1/volumes/{name}/delete-and-retain", "renamed", {"retention_seconds": 3600})
    call_operation("post", "/v1/volumes/{name}/undelete", "renamed", {"new_name": "data"})
    call_operation("post", "/v1/volumes/{name}/purge", "renamed", {}, expected_status=404)
    call_operation("delete", "/v1/volumes/{name}", "data")
    call_operation("get", "/v1/volumes/{name}", "data", expected_status=404)
    call_operation("post", "/v1/delete-diverged-replicas")
    call_operation("post", "/v1/bootstrap", expected_status=409)
    call_operation("post", "/v1/confirm-metadata", body={})
    call_operation("post", "/v1/confirm-drives", body={"accept_torn_blocks": True})
    call_operation("post", "/v1/stop", body={})
    assert untested_operations == set()
    assert wait_for_audit_entry(cluster, command="revoke_credential")["arguments"] == {
        "certificate_serial": 2**62 + 1
    }


def test_api_refuses_bad_requests(cluster):
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    for body in [
        "{",
        "[]",
        "[" * 50000,
        '{"name": "x", "size": 4096}',
        '{"name": "x", "size_bytes": -1}',
        b'{"name": "\xff"}',
        {"name": "<b>", "size_bytes": 4096},
    ]:
        assert api.send_request("POST", "/v1/volumes", body)[0] == 400, body
    assert api.send_request("GET", "/v1/volumes/%2e%2e")[0] == 400
    assert api.send_request("PUT", "/v1/volumes")[0] == 404
    api.headers["Content-Type"] = "text/plain"
    assert api.send_request("POST", "/v1/volumes", {"name": "x", "size_bytes": 4096})[0] == 400
    assert api.send_request("GET", "/v1/volumes") == (200, {"volumes": []})


def test_api_refuses_malformed_and_oversized_requests_in_json(cluster):
    for content_length, expected_status in [("1000000", 413), ("many", 400)]:
        api = ApiClient(cluster, cluster.directory / "administrator.pem")
        api.headers["Content-Length"] = content_length
        status, body = api.send_request("POST", "/v1/volumes")
        assert status == expected_status
        assert body.keys() == {"error", "message"}


def test_api_requires_an_administrator_and_a_token_only_reads(cluster):
    assert ApiClient(cluster).send_request("GET", "/v1/status")[0] == 401
    assert ApiClient(cluster, token="guess").send_request("GET", "/v1/status")[0] == 401
    assert (
        ApiClient(cluster, issue_credential(cluster, "client", "node")).send_request("GET", "/v1/status")[0]
        == 403
    )
    other_directory = cluster.work_directory / "other"
    cluster.run("cluster", "init", other_directory, managers="127.0.0.1:1")
    with pytest.raises((ssl.SSLError, ConnectionError)):
        ApiClient(cluster, other_directory / "administrator.pem").send_request("GET", "/v1/status")

    credential_path = issue_credential(cluster, "administrator", "operator")
    token = cluster.run_json("credential", "token", cluster=write_client_config(cluster, credential_path))[
        "token"
    ]
    reader = ApiClient(cluster, token=token)
    assert reader.send_request("GET", "/v1/status")[0] == 200
    assert reader.send_request("POST", "/v1/rebalance", {})[0] == 403
    wait_for_audit_entry(cluster, principal="administrator:operator", command="rebalance")
    cluster.run("credential", "revoke", "administrator:operator")
    assert reader.send_request("GET", "/v1/status")[0] == 403
    assert ApiClient(cluster, credential_path).send_request("GET", "/v1/status")[0] == 403


def test_standby_says_that_it_does_not_lead(start_cluster):
    cluster = start_cluster(managers=3, targets=2)
    standby = ApiClient(cluster, cluster.directory / "administrator.pem", is_leader=False)
    assert standby.send_request("GET", "/v1/status")[0] == 503
    assert standby.send_request("GET", "/leader") == (503, {"leader": False})
    assert ApiClient(cluster).send_request("GET", "/leader") == (200, {"leader": True})
    assert (
        sum_samples(
            scrape_metrics(get_manager(cluster, False)["metrics_address"]), "twinblock_manager_leader"
        )
        == 0
    )

"""Commands whose reply is lost, and attach requests that outlive their timeout."""

import ctypes

import pytest

from harness.machine import TWINBLOCK, wait_until
from operations_support import ApiClient, assert_refused
from recovery_support import erase_metadata, lose_and_recover_metadata


def list_volume_names(cluster):
    return [volume["name"] for volume in cluster.run_json("volume", "list")["volumes"]]


def list_holders(cluster):
    return [attachment["node"] for attachment in cluster.show_volume("data")["attachments"]]


def test_http_commands_act_once_across_a_failover_and_a_reused_name(start_cluster):
    cluster = start_cluster(managers=3, targets=5)
    cluster.kill("target-5")
    wait_until(lambda: cluster.get_target_status("target-5")["state"] == "down", "the loss of target-5")
    cluster.serve(cluster.create_volume("data"), node="node-1")
    commands = [
        ("POST", "/v1/volumes", {"name": "temporary", "size_bytes": 4096}),
        ("PATCH", "/v1/volumes/data", {"iops_limit": 100, "size_bytes": 1 << 29}),
        ("POST", "/v1/volumes/data/salvage", {}),
        ("POST", "/v1/volumes/data/fence", {"node_name": "node-1"}),
        ("DELETE", "/v1/volumes/data", {"volume_id": cluster.show_volume("data")["volume_id"]}),
        ("POST", "/v1/targets/target-1/prepare-stop", {}),
        ("POST", "/v1/targets/target-1/drain", {}),
        ("POST", "/v1/targets/target-2/resume", {}),
        ("POST", "/v1/targets/target-5/remove", {}),
        ("POST", "/v1/rebalance", {}),
        ("POST", "/v1/revocations", {"certificate_serial": 12345}),
        ("POST", "/v1/delete-unknown-volumes", {"volume_ids": [cluster.show_volume("data")["volume_id"]]}),
        ("POST", "/v1/confirm-drives", {}),
        ("POST", "/v1/confirm-metadata", {}),
        ("POST", "/v1/stop", {}),
    ]

    sequence = cluster.get_status()["command_sequence"]

    def send_commands():
        api = ApiClient(cluster, cluster.directory / "administrator.pem")
        api.headers["Command-Sequence"] = sequence
        replies = []
        for index, command in enumerate(commands):
            api.headers["Idempotency-Key"] = f"key-{index}"
            status_code, body = api.send_request(*command)
            assert status_code == 200, (command, body)
            replies.append((body.get("volume_id"), body.get("message")))
            assert "other arguments" in api.send_request("PATCH", "/v1/volumes/other", {})[1]["message"]
        return replies

    first_replies = send_commands()
    cluster.kill(*cluster.list_process_ids("target")[:4])
    cluster.start()
    cluster.run("target", "drain", "target-2")
    cluster.run("volume", "delete", "temporary")
    cluster.run("target", "resume", "target-1")
    cluster.serve(cluster.create_volume("data", "1M"), node="node-1")
    cluster.kill(cluster.get_leader())
    assert send_commands() == first_replies
    volume = cluster.show_volume("data")
    assert (volume["size_bytes"], volume["iops_limit"]) == (1 << 20, 0)
    assert list_volume_names(cluster) == ["data"] and list_holders(cluster) == ["node-1"]
    assert [target["state"] for target in cluster.get_status()["targets"]] == ["up", "drained", *["up"] * 3]


def test_delayed_http_commands_do_not_apply_to_a_later_outage(cluster):
    cluster.create_volume("data")
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    for header, expected_code in [
        ("0x1", 400),
        (api.send_request("GET", "/v1/status")[1]["target_set_id"], 200),
    ]:
        api.headers["Target-Set-Id"] = header
        assert api.send_request("POST", "/v1/confirm-drives", {})[0] == expected_code
    cluster.pause("target-1")
    wait_until(lambda: cluster.get_target_status("target-1")["state"] == "down", "the loss of target-1")
    for path in ["confirm-drives", "confirm-metadata", "recover-metadata", "stop", "volumes/data/salvage"]:
        status_code, body = api.send_request("POST", f"/v1/{path}", {})
        assert status_code == 409 and "has started or stopped" in body["message"], path


def test_http_recovery_acts_once(cluster):
    cluster.create_volume("data")
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    api.headers["Idempotency-Key"] = "recovery"
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    wait_until(lambda: api.send_request("POST", "/v1/recover-metadata", {})[0] == 200, "the recovery")
    cluster.kill("manager-1")
    cluster.start()
    assert "has already" in api.send_request("POST", "/v1/recover-metadata", {})[1]["message"]


def test_http_deletion_with_a_volume_id_keeps_a_later_volume(cluster):
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    body = {"volume_id": cluster.show_volume(cluster.create_volume("data"))["volume_id"]}
    assert api.send_request("DELETE", "/v1/volumes/data", body)[0] == 200
    cluster.create_volume("data")
    assert api.send_request("DELETE", "/v1/volumes/data", body)[0] == 404
    assert list_volume_names(cluster) == ["data"]


def test_http_deletion_retried_across_a_metadata_recovery_keeps_a_later_volume(start_cluster):
    cluster = start_cluster(targets=2)
    for name in ("data", "unkeyed", "interactive"):
        cluster.create_volume(name, "1M")
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    api.headers["Idempotency-Key"] = "deletion"
    arguments = {"volume_id": cluster.show_volume("data")["volume_id"]}
    assert api.send_request("DELETE", "/v1/volumes/data", arguments)[0] == 200
    volume_id = cluster.show_volume(cluster.create_volume("data", "1M"))["volume_id"]
    lose_and_recover_metadata(cluster)

    for _ in range(2):
        status_code, body = api.send_request("DELETE", "/v1/volumes/data", arguments)
        assert "data" in list_volume_names(cluster)
        assert status_code == 504 and "may have taken effect" in body["message"]
        cluster.kill("manager-1")
        cluster.start()
        cluster.wait_until_healthy()

    api.headers["Idempotency-Key"] = "second deletion"
    assert api.send_request("DELETE", "/v1/volumes/data", {"volume_id": volume_id})[0] == 200
    del api.headers["Idempotency-Key"]
    assert api.send_request("DELETE", "/v1/volumes/unkeyed")[0] == 200
    cluster.run("volume", "delete", "interactive")
    assert list_volume_names(cluster) == []


def test_http_update_retried_across_a_metadata_recovery_keeps_a_later_setting(start_cluster):
    cluster = start_cluster(targets=2)
    cluster.create_volume("data", "1M")
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    api.headers["Idempotency-Key"] = "update"
    api.headers["Command-Sequence"] = cluster.get_status()["command_sequence"]
    assert api.send_request("PATCH", "/v1/volumes/data", {"iops_limit": 100})[0] == 200
    cluster.run("volume", "update", "data", iops_limit=200)
    lose_and_recover_metadata(cluster)
    assert cluster.show_volume("data")["iops_limit"] == 200
    api.send_request("PATCH", "/v1/volumes/data", {"iops_limit": 100})
    iops_limit = cluster.show_volume("data")["iops_limit"]
    assert iops_limit == 200


def test_keyed_http_request_that_can_revert_a_change_requires_the_command_sequence(start_cluster):
    cluster = start_cluster(targets=2)
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    volume_id = cluster.show_volume(cluster.create_volume("data", "1M"))["volume_id"]
    api.headers["Idempotency-Key"] = "key"
    for request in [
        ("POST", "/v1/volumes/data/delete-and-retain", {"volume_id": volume_id, "retention_seconds": 9}),
        ("POST", "/v1/volumes/data/undelete", {}),
        ("POST", "/v1/volumes/data/rename", {"new_name": "other"}),
        ("PATCH", "/v1/volumes/data", {"is_protected": False}),
        ("PATCH", "/v1/volumes/data", {"size_bytes": 2 << 20, "allowed_nodes": {}}),
        ("POST", "/v1/volumes/data/fence", {"node_name": "node-1"}),
        ("POST", "/v1/volumes/data/salvage", {}),
        ("POST", "/v1/targets/target-1/drain", {}),
        ("POST", "/v1/delete-diverged-replicas", {}),
        ("POST", "/v1/confirm-drives", {}),
        ("POST", "/v1/stop", {}),
    ]:
        status_code, body = api.send_request(*request)
        assert status_code == 400 and "requires the header Command-Sequence" in body["message"], request
    assert api.send_request("GET", "/v1/volumes")[0] == 200
    assert api.send_request("PATCH", "/v1/volumes/data", {"size_bytes": 2 << 20})[0] == 200
    for header in ("-1", "1x", str(1 << 64)):
        api.headers["Command-Sequence"] = header
        assert "Command-Sequence must be" in api.send_request("POST", "/v1/stop", {})[1]["message"]


def test_http_retention_whose_key_is_unknown_after_a_recovery_is_not_executed(start_cluster):
    cluster = start_cluster(targets=2)
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    body = {"volume_id": cluster.show_volume(cluster.create_volume("data", "1M"))["volume_id"]}
    request = ("POST", "/v1/volumes/data/delete-and-retain", {**body, "retention_seconds": 1000})
    sequence = api.send_request("GET", "/v1/status")[1]["command_sequence"]
    assert api.send_request(*request)[0] == 200
    cluster.run("volume", "undelete", "data")
    lose_and_recover_metadata(cluster)

    api.headers.update({"Idempotency-Key": "a key that no drive has", "Command-Sequence": sequence})
    assert api.send_request(*request)[0] == 504
    assert list_volume_names(cluster) == ["data"]
    api.headers["Command-Sequence"] = api.send_request("GET", "/v1/status")[1]["command_sequence"]
    assert api.send_request(*request)[0] == 200


def test_command_line_resend_after_a_failover_keeps_a_later_volume(start_cluster):
    cluster = start_cluster(targets=2)
    cluster.create_volume("data")
    # The update waits for the targets, so its process can be paused before the reply.
    cluster.pause("target-1", "target-2")
    command = cluster.spawn("update", [TWINBLOCK, "volume", "update", "data", "--iops-limit", "100"])
    wait_until(lambda: cluster.show_volume("data")["iops_limit"] == 100, "the first execution")
    command.pause()
    cluster.kill("manager-1")
    cluster.resume("target-1", "target-2")
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("volume", "delete", "data")
    cluster.create_volume("data")
    command.resume()
    assert command.wait() == 1 and "may have taken effect" in command.stderr_path.read_text()
    assert cluster.show_volume("data")["iops_limit"] == 0


def test_fence_of_a_mistyped_node_fails_and_a_repeated_fence_succeeds(cluster):
    cluster.serve(cluster.create_volume("data"), node="node-1")
    assert_refused(cluster.run("volume", "fence", "data", node="node1", check=False), "attached by node-1")
    for _ in range(2):
        cluster.run("volume", "fence", "data", node="node-1")


@pytest.mark.parametrize("preempts", [False, True])
def test_attach_that_timed_out_has_no_later_effect(cluster, preempts):
    for name in ("data", "before", "after"):
        cluster.create_volume(name, "1M")
    if preempts:
        cluster.serve("data", node="holder")
    library = ctypes.CDLL(str(TWINBLOCK.parent.parent / "lib/libtwinblock.so"))
    node = ctypes.c_void_p()
    node_options = (ctypes.c_char_p * 3)(bytes(cluster.directory), b"contender", None)
    assert library.twinblock_open_node(node_options, ctypes.byref(node)) == 0

    def attach_volume(name, timeout_ms=0):
        options = (ctypes.c_uint32 * 4)(0, preempts, 0, timeout_ms)
        return library.twinblock_attach(node, name, options, ctypes.byref(ctypes.c_void_p())) == 0

    try:
        assert attach_volume(b"before")
        cluster.pause("manager-1")
        assert not attach_volume(b"data", timeout_ms=200)
        cluster.resume("manager-1")
        # The manager executes the requests of a node in order.
        assert attach_volume(b"after")
        assert list_holders(cluster) == (["holder"] if preempts else [])
    finally:
        library.twinblock_close_node(node)

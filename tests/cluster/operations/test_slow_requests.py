"""`slow-requests` names the target, the drive and the stage that delayed a request."""

import nbd

from frontend_support import connect_nbd
from harness.machine import wait_until
from operations_support import ApiClient, assert_refused

STAGES = ["throttle_us", "network_us", "queue_us", "store_us", "other_us"]


def wait_for_slow_request(cluster, offset_bytes):
    def list_matches():
        requests = cluster.run_json("slow-requests", volume="data")["slow_requests"]
        return [request for request in requests if request["offset_bytes"] == offset_bytes]

    wait_until(list_matches, "the report of the request")
    (request,) = list_matches()
    assert sum(request[stage] for stage in STAGES) == request["latency_us"]
    return request


def test_write_names_the_paused_target_and_its_drive(start_cluster):
    cluster = start_cluster(targets=3, groups_per_volume=1)
    cluster.create_volume("idle")
    handle = connect_nbd(cluster.serve(cluster.create_volume("data"), node="writer").get_uri())
    handle.pwrite(b"a" * 4096, 0)
    target_id = cluster.get_replica_targets("data")[1]
    (target,) = [target for target in cluster.get_status()["targets"] if target["id"] == target_id]
    cluster.pause(target_id)
    handle.pwrite(b"b" * 4096, 4096)  # It completes after the failover.
    request = wait_for_slow_request(cluster, 4096)
    assert (request["node"], request["operation"], request["size_bytes"]) == ("writer", "write", 4096)
    assert (request["target"], request["drive_path"]) == (target_id, target["drives"][0]["path"])
    assert request["message"] == "no reply" and request["network_us"] > 100_000
    assert target_id in cluster.run("slow-requests").stdout
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    assert api.send_request("GET", "/v1/slow-requests?volume=idle")[:2] == (200, {"slow_requests": []})
    assert_refused(cluster.run("slow-requests", volume="absent", check=False), "does not exist")


def test_limit_of_a_volume_counts_as_throttle(cluster):
    cluster.run("volume", "update", cluster.create_volume("data"), iops_limit=2)
    handle = connect_nbd(cluster.serve("data").get_uri())
    for index in range(5):
        handle.aio_pread(nbd.Buffer(4096), index * 4096)
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    request = wait_for_slow_request(cluster, 4 * 4096)
    assert request["operation"] == "read" and request["throttle_us"] > 500_000

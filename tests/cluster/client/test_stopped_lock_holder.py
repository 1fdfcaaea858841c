"""A node that stops while it holds a block lock (L9), and the fence timeout of a volume (F2)."""

import os
import time
import tomllib

import pytest

from harness.machine import get_stall_limit_seconds, wait_until
from operations_support import ApiClient, scrape_metrics
from pipelined_nbd_support import PipelinedNbdClient

HOLDER_HOST = "127.4.0.1"
MANAGER_SUBNET, TARGET_SUBNET = "127.1.0.0/16", "127.3.0.0/16"
HOLDER_SECTOR, WAITER_SECTOR = b"h" * 512, b"w" * 512
OUTAGE_SECONDS = int(os.environ.get("TWINBLOCK_TEST_CUT_SECONDS", 12))


def count_block_locks(addresses):
    return sum(
        sample.value
        for address in addresses
        for sample in scrape_metrics(address)["twinblock_target_block_locks"]
    )


def start_lock_holder(cluster):
    """Returns the daemon of the holder, its client, and a client of another node. A cut holds the grants."""
    cluster.create_volume("volume", sector_size=512)
    cluster.run("volume", "update", "volume", fence_timeout="5m")
    daemon = cluster.serve(
        "volume", node="holder", mode="shared", io_timeout="never", source_host=HOLDER_HOST
    )
    holder = PipelinedNbdClient(daemon.socket_path)
    waiter = PipelinedNbdClient(cluster.serve("volume", node="waiter", mode="shared").socket_path)
    assert holder.read_bytes() == bytes(4096)
    addresses = [
        tomllib.loads((cluster.directory / name / "config.toml").read_text())["metrics_listen"]
        for name in cluster.get_replica_targets("volume")
    ]
    cluster.network.cut([TARGET_SUBNET], [HOLDER_HOST], one_way=True)
    holder.send_write(HOLDER_SECTOR)
    wait_until(
        lambda: count_block_locks(addresses) == 2, "both replicas grant the lock", interval_seconds=0.001
    )
    return daemon, holder, waiter


# tests/unit/client/lock_revocation_test.cpp has the exact limits, in virtual time.
@pytest.mark.parametrize("fault, goal_seconds", [("kill", 0.9), ("pause", 3)])
def test_other_writers_continue_without_a_fence(cluster, fault, goal_seconds):
    daemon, _holder, waiter = start_lock_holder(cluster)
    start_time = time.monotonic()
    getattr(daemon, fault)()
    assert waiter.write_bytes(WAITER_SECTOR, 512) == 0
    stall_seconds = time.monotonic() - start_time
    print(f"stall after a {fault}: {stall_seconds:.3f} s")
    assert stall_seconds < get_stall_limit_seconds(goal_seconds)
    assert len(cluster.show_volume("volume")["attachments"]) == 2
    assert waiter.read_bytes(1024) == bytes(512) + WAITER_SECTOR


@pytest.mark.parametrize("is_paused", [False, True], ids=["cut", "pause"])
def test_shared_export_outlasts_an_outage_below_the_fence_timeout(cluster, is_paused):
    daemon, holder, waiter = start_lock_holder(cluster)
    if is_paused:
        daemon.pause()
        cluster.network.heal()
    else:
        cluster.network.cut([HOLDER_HOST], [MANAGER_SUBNET, TARGET_SUBNET])
    assert waiter.write_bytes(WAITER_SECTOR, 512) == 0
    time.sleep(OUTAGE_SECONDS)
    daemon.resume() if is_paused else cluster.network.heal()
    start_time = time.monotonic()
    assert holder.receive_reply()[0] == 0
    print(f"IO continues after {time.monotonic() - start_time:.3f} s")
    assert holder.read_bytes(1024) == waiter.read_bytes(1024) == HOLDER_SECTOR + WAITER_SECTOR
    cluster.verify_volume("volume")


def test_write_that_its_client_gave_up_during_a_long_pause_replaces_no_later_write(cluster):
    daemon, holder, waiter = start_lock_holder(cluster)
    daemon.pause()
    cluster.network.heal()
    holder.send_write(8 * HOLDER_SECTOR, 4096)
    holder.close()
    assert waiter.write_bytes(16 * WAITER_SECTOR) == 0
    time.sleep(OUTAGE_SECONDS)
    daemon.resume()
    assert PipelinedNbdClient(daemon.socket_path).read_bytes(8192) == 16 * WAITER_SECTOR
    assert daemon.terminate() == 0
    assert waiter.read_bytes(8192) == 16 * WAITER_SECTOR


def test_fence_timeout_is_validated_and_stored(cluster):
    assert cluster.show_volume(cluster.create_volume("volume"))["fence_timeout_seconds"] == 8
    for text in ("0", "7s", "61m", "-1", "never", "", "4294967304s"):
        result = cluster.run("volume", "update", "volume", "--fence-timeout", text, check=False)
        assert result.returncode == 2 and "--fence-timeout" in result.stderr
    client = ApiClient(cluster, cluster.directory / "administrator.pem")
    for seconds in (0, 7, 3601):
        body = {"fence_timeout_seconds": seconds}
        assert client.send_request("PATCH", "/v1/volumes/volume", body)[0] == 400
    cluster.run("volume", "update", "volume", fence_timeout="1h")
    cluster.kill("manager-1")
    cluster.start()
    assert cluster.show_volume("volume")["fence_timeout_seconds"] == 3600

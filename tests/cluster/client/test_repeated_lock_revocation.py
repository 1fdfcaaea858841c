"""A lock holder that is paused twice while it reaches all targets, but no manager."""

import time
import tomllib

from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until
from operations_support import scrape_metrics
from pipelined_nbd_support import PipelinedNbdClient

HOLDER_HOST = "127.4.0.1"
MANAGER_SUBNET, TARGET_SUBNET = "127.1.0.0/16", "127.3.0.0/16"
SECTOR = b"s" * 512


@known_issue("the manager revokes the locks of a holder only once between two contacts")
def test_second_pause_below_the_fence_timeout_fences_no_holder(cluster):
    cluster.create_volume("volume", sector_size=512, fence_timeout="5m")
    daemon = cluster.serve(
        "volume", node="holder", mode="shared", io_timeout="never", source_host=HOLDER_HOST
    )
    holder = PipelinedNbdClient(daemon.socket_path)
    waiter_daemon = cluster.serve("volume", node="waiter", mode="shared", io_timeout="never")
    waiter = PipelinedNbdClient(waiter_daemon.socket_path)
    addresses = [
        tomllib.loads((cluster.directory / name / "config.toml").read_text())["metrics_listen"]
        for name in cluster.get_replica_targets("volume")
    ]

    def count_block_locks():
        return sum(
            sample.value
            for address in addresses
            for sample in scrape_metrics(address)["twinblock_target_block_locks"]
        )

    def pause_holder_until_waiter_has_written():
        wait_until(lambda: count_block_locks() == 0, "the release of all locks")
        cluster.network.cut([TARGET_SUBNET], [HOLDER_HOST], one_way=True)  # It holds the grants.
        holder.send_write(SECTOR)
        wait_until(lambda: count_block_locks() == 2, "both replicas grant the lock", interval_seconds=0.001)
        daemon.pause()
        cluster.network.heal()
        cluster.network.cut([HOLDER_HOST], [MANAGER_SUBNET])
        assert waiter.write_bytes(SECTOR, 512) == 0
        daemon.resume()

    assert holder.read_bytes() == bytes(4096)
    cluster.network.cut([HOLDER_HOST], [MANAGER_SUBNET])
    time.sleep(2)
    pause_holder_until_waiter_has_written()
    assert holder.receive_reply()[0] == 0
    pause_holder_until_waiter_has_written()
    with expect_defect():
        assert len(cluster.show_volume("volume")["attachments"]) == 2

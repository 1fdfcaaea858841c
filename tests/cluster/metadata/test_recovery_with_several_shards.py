"""Only one shard votes for its target, but a recovery trusts the running replicas of all."""

from maintenance_support import VOLUME_BYTES
from metadata_support import wait_for_running_targets
from recovery_support import erase_metadata


def test_running_mirrors_serve_after_a_recovery_that_follows_a_vote(start_cluster):
    cluster = start_cluster(targets=4, drives=2, shards=2, groups_per_volume=32, drive_size="256M")
    cluster.create_volume("data", 8 * VOLUME_BYTES)
    cluster.create_volume("other", 4096)  # Its vote concerns only one group.
    cluster.kill("manager-1", "target-1")
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    wait_for_running_targets(cluster, 3)
    cluster.run("cluster", "recover-metadata", allow_missing_targets=True)
    cluster.wait_until_healthy(timeout_seconds=60)

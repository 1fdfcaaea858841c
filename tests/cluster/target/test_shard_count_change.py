"""A target that starts with fewer shards serves its drives on other ports."""


def test_power_loss_after_drive_removals_needs_no_confirmation(start_cluster):
    cluster = start_cluster(targets=3, drives=2, shards=2, drive_size="256M")
    for target_id in cluster.list_process_ids("target"):
        for command in ["drain", "remove"]:
            cluster.run("drive", command, target_id, cluster.get_drive_path(target_id))
    cluster.create_volume("data", "8M")
    process_ids = cluster.list_process_ids()
    cluster.pause(*process_ids)
    cluster.kill(*process_ids)
    cluster.erase_commit_counters()
    cluster.start()
    cluster.wait_until_healthy(timeout_seconds=30)

"""The volume states of one shard may exceed the size limit of a control message."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from operations_support import ApiClient
from recovery_support import erase_metadata, recover_with_all_targets

VOLUME_COUNT = 1020  # With 66 KiB each, they exceed 64 MiB.


@pytest.mark.slow
@pytest.mark.xdist_group("cpu_bound")
def test_restarted_targets_report_and_receive_over_64_mib_of_volume_states(start_cluster):
    cluster = start_cluster(targets=2, drive_size="1G")
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    settings = {"size_bytes": 4096, "allowed_nodes": [f"node-{index:059}" for index in range(1024)]}

    def create_volume(index):
        return api.send_request("POST", "/v1/volumes", {"name": f"data-{index}", **settings})[0]

    with ThreadPoolExecutor(4) as pool:
        assert set(pool.map(create_volume, range(VOLUME_COUNT))) == {200}
    cluster.kill(*cluster.list_process_ids())
    erase_metadata(cluster)
    cluster.start()
    recover_with_all_targets(cluster)
    cluster.wait_until_healthy(timeout_seconds=60)
    cluster.run("volume", "update", f"data-{VOLUME_COUNT - 1}", iops_limit=100)

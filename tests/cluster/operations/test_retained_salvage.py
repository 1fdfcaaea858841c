"""The salvage that a problem advises also works for a deleted volume that is retained."""

from maintenance_support import VOLUME_BYTES, start_targets, start_with_one_group, wait_for_problem
from metadata_support import kill_simultaneously
from operations_support import ApiClient, assert_refused
from recovery_support import check_volume


def test_retained_volume_is_salvaged_by_its_listed_name(start_cluster):
    cluster, (former_id, _) = start_with_one_group(start_cluster, targets=6)
    cluster.kill(former_id)
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    member_ids = cluster.get_replica_targets("data")
    cluster.run("volume", "delete", "data", retain="1h")
    kill_simultaneously(cluster, *member_ids)
    start_targets(cluster, former_id)
    [name] = wait_for_problem(cluster, wait_cause="no_current_copy")["volumes"]

    assert_refused(cluster.run("volume", "salvage", f"{name}0", check=False), "no deleted volume")
    cluster.run("volume", "salvage", name, assume_lost=",".join(member_ids))
    cluster.wait_until_healthy()
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    assert api.send_request("POST", f"/v1/volumes/{name}/salvage", {"accept_unproven_blocks": True})[0] == 200
    cluster.run("volume", "undelete", "data")
    check_volume(cluster, "data", VOLUME_BYTES)

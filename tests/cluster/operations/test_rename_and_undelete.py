"""`volume rename`, and deletions with --retain."""

from harness.machine import wait_until
from library_support import LibraryNode
from operations_support import ApiClient, assert_refused
from recovery_support import erase_metadata, recover_with_all_targets


def create_filled_volume(cluster, name, value):
    cluster.create_volume(name)
    with LibraryNode(cluster, "writer") as node:
        assert node.attach_volume(name).write_data(value * 4096) == "OK"
    return cluster.show_volume(name)["volume_id"]


def read_value(cluster, name):
    """Returns the first byte, or the status of a failed attach."""
    with LibraryNode(cluster, "reader") as node:
        status, volume = node.try_attach(name)
        return volume.read_block()[:1] if status == "OK" else status


def list_names(cluster, **options):
    return [volume["name"] for volume in cluster.run_json("volume", "list", **options)["volumes"]]


def assert_command_refused(cluster, command, expected_text, exit_status=1):
    assert_refused(cluster.run("volume", *command.split(), check=False), expected_text, exit_status)


def test_rename_keeps_the_data_and_frees_the_name(cluster):
    create_filled_volume(cluster, "old", b"a")
    cluster.run("volume", "rename", "old", "new")
    assert (read_value(cluster, "old"), read_value(cluster, "new")) == ("NOT_FOUND", b"a")
    cluster.create_volume("old")
    assert read_value(cluster, "old") == b"\0"
    assert_command_refused(cluster, "rename new old", "already exists")
    assert_command_refused(cluster, "rename missing other", "does not exist")


def test_attached_or_protected_volume_and_bad_arguments_are_refused(cluster):
    cluster.create_volume("data")
    with LibraryNode(cluster, "holder") as node:
        node.attach_volume("data")
        assert_command_refused(cluster, "rename data new", "attached by node holder")
        assert_command_refused(cluster, "delete data --retain 1h", "attached by node holder")
    for duration in ("0", "366d", "never", "4294967297s"):
        assert_command_refused(cluster, f"delete data --retain {duration}", "--retain", 2)
    assert cluster.run("volume", "delete", "data", "--retain", "", check=False).returncode == 2
    assert_command_refused(cluster, "rename data a~deleted-1", "NEW_NAME", 2)
    assert_command_refused(cluster, "purge data --id 0", "--id", 2)
    assert_command_refused(cluster, "purge data", "no deleted volume")
    cluster.run("volume", "update", "data", protect=True)
    assert_command_refused(cluster, "delete data --retain 1h", "protected")
    assert list_names(cluster) == ["data"]


def test_undelete_and_purge_select_among_volumes_of_one_name(cluster):
    ids = []
    for value in (b"a", b"b", b"c"):
        ids.append(create_filled_volume(cluster, "data", value))
        cluster.run("volume", "delete", "data", retain="1h")
    assert list_names(cluster) == [] and read_value(cluster, "data") == "NOT_FOUND"
    assert list_names(cluster, deleted=True) == 3 * ["data"]
    assert "0h59m" in cluster.run("volume", "list", deleted=True).stdout
    for command in ("undelete", "purge"):
        assert_command_refused(cluster, f"{command} data", "3 deleted volumes")
    cluster.run("volume", "undelete", "data", id=ids[1])
    assert_command_refused(cluster, f"purge data --id {ids[1]}", "no deleted volume")
    cluster.run("volume", "purge", "data", id=ids[0])
    assert_command_refused(cluster, "undelete data", "already exists")
    cluster.run("volume", "undelete", "data", "--as", "other")
    assert (read_value(cluster, "data"), read_value(cluster, "other")) == (b"b", b"c")
    assert list_names(cluster, deleted=True) == []


def test_retention_ends_only_for_the_expired_volume(cluster):
    for name, retention in (("kept", "1h"), ("expired", "2s")):
        create_filled_volume(cluster, name, b"a")
        cluster.run("volume", "delete", name, retain=retention)
    cluster.kill("manager-1")
    cluster.start()
    cluster.wait_until_healthy()
    wait_until(lambda: list_names(cluster, deleted=True) == ["kept"], "the retention ends")
    assert_command_refused(cluster, "undelete expired", "no deleted volume")
    cluster.run("volume", "undelete", "kept")
    assert read_value(cluster, "kept") == b"a"


def test_retained_volume_is_rebuilt_and_survives_the_loss_of_the_metadata(cluster):
    create_filled_volume(cluster, "data", b"a")
    replica_targets = cluster.get_replica_targets("data")
    cluster.run("volume", "delete", "data", retain="1h")
    create_filled_volume(cluster, "staging", b"b")
    cluster.run("volume", "rename", "staging", "data")
    cluster.kill(replica_targets[0])
    wait_until(lambda: cluster.get_target_status(replica_targets[0])["state"] == "down", "the target is down")
    cluster.wait_until_healthy()
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.start()
    recover_with_all_targets(cluster)
    cluster.wait_until_healthy()
    assert list_names(cluster) == list_names(cluster, deleted=True) == ["data"]
    cluster.run("volume", "undelete", "data", "--as", "restored")
    cluster.kill(replica_targets[1])
    assert (read_value(cluster, "restored"), read_value(cluster, "data")) == (b"a", b"b")


def test_http_api_lists_and_restores_a_deleted_volume(cluster):
    client = ApiClient(cluster, cluster.directory / "administrator.pem")
    cluster.create_volume("data")
    path = "/v1/volumes/data/delete-and-retain"
    assert client.send_request("POST", path, {"retention_seconds": 0})[0] == 400
    assert client.send_request("POST", path, {"retention_seconds": 3600})[0] == 200
    [volume] = client.send_request("GET", "/v1/volumes?deleted=true")[1]["volumes"]
    assert volume["name"] == "data" and 3000 < volume["remaining_retention_seconds"] <= 3600
    assert client.send_request("POST", "/v1/volumes/data/undelete", {"new_name": "new"})[1]["name"] == "new"

"""Commands leave usable files, and their errors name the remedy."""

import os

from maintenance_support import get_config_path
from operations_support import ApiClient, assert_refused

TARGET_USER_ID = 65534


def test_drive_file_that_root_creates_belongs_to_the_target_user(start_cluster):
    cluster = start_cluster()
    config_path = get_config_path(cluster, "target-1")
    for credential_path in config_path.parent.glob("*.pem"):
        os.chown(credential_path, TARGET_USER_ID, TARGET_USER_ID)
    path = config_path.with_name("added.img")
    cluster.run("drive", "add", "target-1", path, size="64M")
    assert (path.stat().st_uid, path.stat().st_mode & 0o777) == (TARGET_USER_ID, 0o600)


def test_labels_as_an_object_are_refused_with_the_expected_form(start_cluster):
    cluster = start_cluster()
    client = ApiClient(cluster, cluster.directory / "administrator.pem")
    status, body = client.send_request("POST", "/v1/volumes", {"name": "a", "labels": {"a": "b"}})
    assert status == 400 and "labels is an object" in str(body) and "KEY=VALUE" in str(body)


def test_conflict_with_the_same_node_says_so(start_cluster):
    cluster = start_cluster()
    cluster.serve(cluster.create_volume("data"), node="a")
    options = {"nbd": cluster.work_directory / "second.socket", "check": False}
    assert_refused(
        cluster.run("serve", "data", node="a", **options), "another process or thread of this node"
    )
    assert_refused(cluster.run("serve", "data", node="b", **options), "use --preempt")

"""Commands that cannot complete say so, and can be repeated."""

import tomllib

from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK, wait_until
from maintenance_support import block_copies, get_config_path, pause_until_down, start_with_one_group
from operations_support import ApiClient, assert_refused, edit_config, issue_credential


def test_revocation_names_the_target_that_lacks_it(cluster):
    issue_credential(cluster, "client", "retired")
    with pause_until_down(cluster, "target-1"):
        assert "stays valid on target-1" in cluster.run("credential", "revoke", "client:retired").stdout


def test_revocation_fails_while_all_replicas_of_a_group_lack_it(start_cluster):
    cluster, (first_id, second_id) = start_with_one_group(start_cluster)
    issue_credential(cluster, "client", "retired")
    cluster.pause(first_id, second_id)
    assert_refused(cluster.run("credential", "revoke", "client:retired", check=False), "stays valid on")


def test_api_revocation_fails_until_a_replica_of_each_group_has_it(start_cluster):
    cluster, mirror_ids = start_with_one_group(start_cluster, targets=5)
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    request = ("POST", "/v1/revocations", {"certificate_serial": 12345})
    cluster.pause(*mirror_ids)
    status_code, body = api.send_request(*request)
    assert status_code == 503 and "stays valid on" in str(body)
    cluster.resume(*mirror_ids)
    cluster.wait_until_healthy()
    assert api.send_request(*request)[0] == 200


def test_stop_fails_if_its_command_leaves_the_target_running(cluster):
    assert_refused(cluster.run("target", "stop", "target-1", exec="true", check=False), "still runs")


def restart_with_relative_paths(cluster, target_id):
    cluster.kill(target_id)
    run_command = [cluster.binary_path, "target", "run", "--config", "config.toml"]
    process = cluster.spawn(target_id, ["env", "--chdir", cluster.directory / target_id, *run_command])
    wait_until(
        lambda: "drive-1.img" in [drive["path"] for drive in cluster.get_target_status(target_id)["drives"]],
        "the target",
    )
    return process


def test_removal_keeps_a_drive_whose_path_ends_with_the_relative_path(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    config_path = get_config_path(cluster, "target-1")
    other_path = config_path.parent / "other/drive-1.img"
    other_path.parent.mkdir()
    cluster.run("drive", "format", other_path, config=config_path, size="256M")
    edit_config(config_path, drives=["other/drive-1.img", "drive-1.img"])
    process = restart_with_relative_paths(cluster, "target-1")
    cluster.run("drive", "drain", "target-1", "drive-1.img")
    cluster.run("drive", "remove", "target-1", "drive-1.img", reload_exec=f"kill -HUP {process.pid}")
    assert tomllib.loads(config_path.read_text())["drives"] == [str(other_path)]


def test_replacement_can_be_repeated_after_a_failed_reload_of_a_target_with_relative_paths(start_cluster):
    cluster, (target_id, _) = start_with_one_group(start_cluster, targets=3)
    drive_uuid = cluster.get_target_status(target_id)["drives"][0]["uuid"]
    process = restart_with_relative_paths(cluster, target_id)
    command = [
        "drive",
        "replace",
        target_id,
        drive_uuid,
        cluster.get_drive_path(target_id, 2),
        "--size",
        "256M",
    ]
    assert_refused(cluster.run(*command, reload_exec="false", check=False), "command failed")
    cluster.run(*command, reload_exec=f"kill -HUP {process.pid}")
    paths = [drive["path"] for drive in cluster.get_target_status(target_id)["drives"] if drive.get("uuid")]
    assert paths == ["drive-2.img"]


def test_interrupted_replacement_can_be_repeated(start_cluster):
    cluster, target_ids = start_with_one_group(start_cluster)  # The blocked copy can evict a target.
    old_path, new_path = (cluster.get_drive_path(target_ids[0], number) for number in (1, 2))
    command = ["drive", "replace", target_ids[0], old_path, new_path]
    for target_id in target_ids:
        block_copies(cluster, target_id)
    assert cluster.run(*command, size="256M", timeout=3, check=False).returncode == 1
    cluster.network.heal()
    cluster.run(*command, size="256M")
    assert [drive["path"] for drive in cluster.get_target_status(target_ids[0])["drives"]] == [str(new_path)]


@known_issue("the repetition refuses the file that the interrupted command has created")
def test_replacement_can_be_repeated_after_a_kill_during_the_creation_of_its_file(start_cluster):
    cluster = start_cluster(targets=2, drive_size="256M")
    old_path, new_path = (cluster.get_drive_path("target-1", number) for number in (1, 2))
    command = ["drive", "replace", "target-1", old_path, new_path, "--size", "256M"]
    tracer = "strace -f -e trace=ftruncate -e inject=ftruncate:signal=KILL".split()
    assert cluster.spawn("replacement", [*tracer, TWINBLOCK, *command]).wait() != 0
    assert new_path.exists()

    result = cluster.run(*command, check=False)
    if result.returncode != 0:
        assert_refused(result, "already exists")
        new_path.unlink()
        cluster.run(*command)
    with expect_defect():
        assert result.returncode == 0, result.stderr

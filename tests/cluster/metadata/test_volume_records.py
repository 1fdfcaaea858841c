"""The drives' records of a volume, from which a metadata recovery restores its name and settings."""

import shutil

from harness.machine import TWINBLOCK, wait_until
from harness.releases import parametrize_releases
from metadata_support import (
    connect_all_targets,
    erase_target_counters,
    force_recovery_without,
    kill_simultaneously,
    read_block,
    start_processes,
    wait_for_running_targets,
    wait_for_status_text,
    write_block,
)
from operations_support import ApiClient, assert_refused, issue_credential, write_client_config
from recovery_support import erase_metadata, lose_and_recover_metadata, make_block


def list_used_drive_uuids(cluster):
    targets = cluster.get_status()["targets"]
    return {drive["uuid"] for target in targets for drive in target["drives"] if drive["provisioned_bytes"]}


def start_until_protected(cluster, *arguments):
    """Starts a command that protects `data`, and returns its process once the manager has the change."""
    process = cluster.spawn("protect", [cluster.binary_path, *arguments])
    wait_until(lambda: cluster.show_volume("data")["is_protected"], "the protection")
    return process


def test_recovery_keeps_a_setting_that_equals_an_earlier_value(start_cluster):
    cluster = start_cluster(targets=5, shards=1)
    cluster.create_volume("data", "4M", stripe_width=2, protect=True)
    first_ids, second_ids = (cluster.get_replica_targets("data", index) for index in range(2))
    assert not set(first_ids) & set(second_ids)
    kill_simultaneously(cluster, *first_ids)
    cluster.run("volume", "update", "data", no_protect=True)
    kill_simultaneously(cluster, *second_ids)
    wait_for_running_targets(cluster, 1)
    update = start_until_protected(cluster, "volume", "update", "data", "--protect")
    start_processes(cluster, *first_ids)
    assert update.wait() == 0
    kill_simultaneously(cluster, "manager-1", *set(cluster.list_process_ids("target")) - set(second_ids))
    erase_metadata(cluster)
    start_processes(cluster, "manager-1", *cluster.list_process_ids("target"))
    wait_for_running_targets(cluster, 5)
    cluster.run("cluster", "recover-metadata")
    assert cluster.show_volume("data")["is_protected"]


def test_chosen_history_keeps_its_record_on_a_target_with_both_histories(start_cluster):
    options = {"shards": 1, "drives": 2, "drive_size": "256M"}
    cluster = start_cluster(targets=2, **options)
    cluster.create_volume("data", "4M", stripe_width=1)
    write_block(cluster, "outdated")
    cluster.start(targets=4, **options)
    wait_for_running_targets(cluster, 4)
    cluster.run("target", "drain", "target-4")
    cluster.run("volume", "delete", "data", retain="1h")
    cluster.kill("target-1")
    cluster.run("volume", "undelete", "data")
    cluster.wait_until_removed("target-1", "data")
    cluster.wait_until_healthy()
    cluster.run("volume", "update", "data", protect=True)
    write_block(cluster, "current")
    current_uuids = list_used_drive_uuids(cluster)
    force_recovery_without(cluster, "target-1", ["target-2", "target-3"])
    connect_all_targets(cluster)
    wait_for_status_text(cluster, "recover-metadata")

    def set_aside(entries):
        cluster.run("cluster", "recover-metadata", set_aside=",".join(entries))
        cluster.wait_until_healthy()
        wait_for_running_targets(cluster, 4)

    set_aside(["target-2", "target-3"])
    assert cluster.run_json("volume", "list")["volumes"] == []
    cluster.run("target", "drain", "target-1", "target-4")
    cluster.wait_until_healthy()
    outdated_uuids = list_used_drive_uuids(cluster)
    assert len(outdated_uuids) == 2 and not outdated_uuids & current_uuids
    set_aside(outdated_uuids)
    assert cluster.show_volume("data")["is_protected"]
    assert read_block(cluster) == make_block("current", 0)


def test_repeated_apply_waits_until_the_drives_have_the_change(start_cluster):
    cluster = start_cluster(targets=5, shards=1)
    target_ids = cluster.get_replica_targets(cluster.create_volume("data", "4M", stripe_width=1))
    path = cluster.work_directory / "volumes.toml"
    path.write_text('[[volume]]\nname = "data"\nsize = "4M"\nprotect = true\n')
    kill_simultaneously(cluster, *target_ids)
    start_until_protected(cluster, "volume", "apply", "-f", path).kill()
    cluster.kill("manager-1")
    start_processes(cluster, "manager-1")
    wait_for_running_targets(cluster, 3)
    assert "not confirmed" in cluster.run("volume", "apply", "-f", path, dry_run=True).stdout
    start_processes(cluster, *target_ids)
    cluster.run("volume", "apply", "-f", path)
    assert cluster.run_json("volume", "apply", "-f", path) == {"changes": [], "unchanged_count": 1}


def test_http_deletion_with_a_key_requires_a_volume_id(cluster):
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    volume_id = cluster.show_volume(cluster.create_volume("data", "1M"))["volume_id"]
    for method, path, body in [
        ("DELETE", "/v1/volumes/data", {}),
        ("POST", "/v1/volumes/data/delete-and-retain", {"retention_seconds": 1000}),
        ("POST", "/v1/volumes/data/purge", {}),
    ]:
        api.headers["Idempotency-Key"] = path
        api.headers["Command-Sequence"] = cluster.get_status()["command_sequence"]
        status_code, reply = api.send_request(method, path, body)
        assert status_code == 400 and "requires volume_id" in reply["message"]
        if method == "POST":
            assert api.send_request(method, path, {**body, "volume_id": volume_id})[0] == 200


def test_forced_recovery_after_a_reboot_keeps_the_recorded_revocations(start_cluster):
    cluster = start_cluster(targets=4, shards=1)
    cluster.create_volume("data", "8M")
    config_path = write_client_config(cluster, issue_credential(cluster, "administrator", "former"))
    kill_simultaneously(cluster, "manager-1", *cluster.list_process_ids("target"))
    erase_metadata(cluster)
    for target_id in ("target-3", "target-4"):
        erase_target_counters(cluster, target_id)
    # Only this directory has the revocation.
    directory = cluster.work_directory / "workstation"
    directory.mkdir()
    for name in ("client.toml", "administrator.pem"):
        shutil.copy(cluster.directory / name, directory)
    credentials = cluster.run_json("credential", "list")["credentials"]
    (serial,) = [entry["serial"] for entry in credentials if "administrator:former" in entry.values()]
    (directory / "revoked-serials.txt").write_text(f"{serial}\n")
    start_processes(cluster, "manager-1", "target-3", "target-4")
    wait_for_running_targets(cluster, 2)
    result = cluster.run("cluster", "recover-metadata", allow_missing_targets=True, cluster=directory)
    assert "may be outdated: data" in result.stdout
    assert_refused(cluster.run("volume", "list", cluster=config_path, check=False), "has been revoked")


@parametrize_releases(["1.2.0"])
def test_earlier_leader_does_not_purge_a_recovered_deletion(stopped_cluster, release_directory):
    cluster = stopped_cluster
    cluster.binary_path = release_directory / "twinblock"
    cluster.start(targets=2, drive_size="64M")
    cluster.run("volume", "delete", cluster.create_volume("data", "1M"), retain=1000)
    cluster.binary_path = TWINBLOCK
    lose_and_recover_metadata(cluster)
    cluster.kill("manager-1")
    cluster.binary_path = release_directory / "twinblock"
    cluster.start(only="manager-1")
    cluster.wait_until_healthy()

    [volume] = cluster.run_json("volume", "list", deleted=True)["volumes"]
    assert volume["remaining_retention_seconds"] > 100 * 365 * 24 * 3600
    cluster.run("volume", "undelete", "data")

"""The erasure of removed drives by their target, and `drive erase`."""

import json
import os
import signal

import pytest

from harness.machine import TWINBLOCK, wait_until
from harness.media import attach_loop_device, create_sparse_file
from harness.releases import parametrize_releases
from maintenance_support import get_config_path, start_with_one_group, wait_for_target_state
from metadata_support import force_recovery_with_unknown_volume
from operations_support import (
    ApiClient,
    assert_refused,
    edit_config,
    issue_credential,
    wait_for_audit_entry,
    write_client_config,
)
from recovery_support import MIB, check_volume, fill_volume
from upgrade_support import restart_processes

VOLUME_BYTES = 16 * MIB
HEADER_BYTES = 24 << 10
TARGET = "target-1"
REMARK = "the data remains until `twinblock drive erase`"


def read_content(path):
    with open(path, "rb") as drive:
        return drive.read()


def is_erased(path):
    content = read_content(path)
    return content.startswith(b"twinblock erase") and not content[HEADER_BYTES:].strip(b"\0")


def has_volume_data(path):
    return b"data:" in read_content(path)


def start_filled_cluster(cluster, **options):
    """The drive files are preallocated, so a drain frees none of their blocks."""
    for path in cluster.directory.glob("target-*/drive-*.img"):
        if path.is_file():
            with open(path, "r+b") as drive:
                os.posix_fallocate(drive.fileno(), 0, path.stat().st_size)
    target_ids = cluster.list_process_ids("target")
    edit_config(get_config_path(cluster, TARGET), **options)
    cluster.kill(*target_ids)
    cluster.start()
    cluster.wait_until_healthy()
    cluster.create_volume("data", VOLUME_BYTES)
    fill_volume(cluster, "data", VOLUME_BYTES)
    cluster.wait_until_healthy()
    return cluster


@pytest.fixture
def filled_cluster(start_cluster):
    return start_filled_cluster(start_cluster(targets=3, drives=2, drive_size="64M"))


@pytest.fixture
def throttled_cluster(start_cluster):
    """An erasure of a drive of TARGET takes several seconds."""
    cluster = start_cluster(targets=3, drives=2, drive_size="64M", shards=1)
    start_filled_cluster(cluster, max_recovery_mib_per_second=16)
    # Data in every block, because an erasure skips the unwritten extents of a file.
    cluster.kill(TARGET)
    path = cluster.get_drive_path(TARGET)
    with open(path, "r+b") as drive:
        drive.write(read_content(path))
    cluster.start(only=TARGET)
    cluster.wait_until_healthy()
    return cluster


def drain_drive(cluster):
    path = cluster.get_drive_path(TARGET)
    cluster.run("drive", "drain", TARGET, path)
    return path


def find_erasure(cluster):
    drives = cluster.get_target_status(TARGET)["drives"]
    return next((drive["erasure"] for drive in drives if "erasure" in drive), None)


def erase_locally(cluster, path, target_id=TARGET, **options):
    return cluster.run(
        "drive", "erase", path, config=get_config_path(cluster, target_id), check=False, **options
    )


@pytest.mark.all_media
def test_drive_removal_erases_the_drive(filled_cluster):
    cluster = filled_cluster
    assert has_volume_data(cluster.get_drive_path(TARGET))
    path = drain_drive(cluster)
    result = cluster.run_json("drive", "remove", TARGET, path)
    assert [(drive["path"], drive["is_erased"]) for drive in result["drives"]] == [(str(path), True)]
    assert is_erased(path)
    entries = map(json.loads, (cluster.directory / "manager-1/audit.log").read_text().splitlines())
    actions = [entry["arguments"]["action"] for entry in entries if entry["command"] == "change_target"]
    assert actions == ["drain", "erase", "remove"]
    check_volume(cluster, "data", VOLUME_BYTES)
    cluster.run("drive", "add", TARGET, path)


def test_target_removal_erases_all_drives(filled_cluster):
    cluster, paths = filled_cluster, [filled_cluster.get_drive_path(TARGET, number) for number in (1, 2)]
    assert_refused(cluster.run("target", "remove", TARGET, check=False), "drain it first")
    cluster.run("target", "drain", TARGET)
    assert all(map(has_volume_data, paths))
    assert REMARK not in cluster.run("target", "remove", TARGET).stdout
    assert all(map(is_erased, paths))
    check_volume(cluster, "data", VOLUME_BYTES)


def test_replacement_erases_the_old_drive(filled_cluster):
    path = filled_cluster.get_drive_path(TARGET)
    filled_cluster.run("drive", "replace", TARGET, path, path.with_name("new.img"), size="64M")
    assert is_erased(path)


@pytest.mark.parametrize("option", ["--keep-data", "--assume-lost"])
def test_removal_keeps_the_data_on_request(filled_cluster, option):
    cluster, path = filled_cluster, drain_drive(filled_cluster)
    result = cluster.run_json("drive", "remove", TARGET, path, option)
    assert REMARK in result["message"] and not result["drives"][0]["is_erased"]
    assert has_volume_data(path)
    assert erase_locally(cluster, path).returncode == 0
    assert is_erased(path)
    entry = wait_for_audit_entry(cluster, command="record_erasure", result="ok")
    assert entry["arguments"]["path"] == str(path)


def test_removal_of_a_stopped_target_says_that_the_data_remains(filled_cluster):
    cluster, path = filled_cluster, filled_cluster.get_drive_path(TARGET)
    cluster.run("target", "drain", TARGET)
    cluster.kill(TARGET)
    wait_for_target_state(cluster, TARGET, "down")
    assert cluster.run("target", "remove", TARGET).stdout.count(REMARK) == 2
    assert has_volume_data(path)
    cluster.run("drive", "erase", path)
    assert is_erased(path)


def test_removal_after_a_stop_by_the_operator_knows_of_the_erasure(filled_cluster):
    cluster, config_path = filled_cluster, filled_cluster.directory / "client.toml"
    cluster.run("target", "drain", TARGET)
    assert_refused(cluster.run("target", "remove", TARGET, cluster=config_path, check=False), "stop it first")
    cluster.kill(TARGET, "manager-1")
    cluster.start(only="manager-1")
    cluster.wait_until_healthy()
    result = cluster.run_json("target", "remove", TARGET, cluster=config_path)
    assert [drive["is_erased"] for drive in result["drives"]] == [True, True]


@parametrize_releases(["1.3.0"])
@pytest.mark.parametrize("old_process_ids", [[TARGET], [TARGET, "manager-1"]])
def test_removal_under_an_earlier_release_says_that_the_data_remains(
    stopped_cluster, release_directory, old_process_ids
):
    cluster = stopped_cluster
    cluster.binary_path = release_directory / "twinblock"
    cluster.start(targets=3, drives=2, drive_size="64M")
    start_filled_cluster(cluster)
    restart_processes(cluster, TWINBLOCK, *sorted(set(cluster.list_process_ids()) - set(old_process_ids)))
    cluster.wait_until_healthy()
    path = drain_drive(cluster)
    output = cluster.run("drive", "remove", TARGET, path).stdout
    assert REMARK in output and "a release before 1.4.0" in output
    assert erase_locally(cluster, path).returncode == 0
    assert is_erased(path)


@pytest.mark.parametrize("victim", ["command", TARGET, "manager-1"])
def test_interrupted_erasure_is_completed(throttled_cluster, victim):
    cluster, path = throttled_cluster, drain_drive(throttled_cluster)
    removal = cluster.spawn("remove", [TWINBLOCK, "drive", "remove", TARGET, path])
    assert not wait_until(lambda: find_erasure(cluster), "the start of the erasure")["is_complete"]
    if victim == "command":
        removal.kill()
        assert_refused(
            cluster.run("drive", "remove", TARGET, path, timeout=0, check=False), "erasure continues"
        )
        cluster.run("drive", "remove", TARGET, path)
    else:
        cluster.kill(victim)
        cluster.start(only=victim)
        assert removal.wait() == 0
    assert is_erased(path)
    assert len(cluster.get_target_status(TARGET)["drives"]) == 1


def test_other_drive_of_the_shard_serves_during_an_erasure(throttled_cluster):
    cluster, path = throttled_cluster, drain_drive(throttled_cluster)
    epochs = [group["epoch"] for group in cluster.show_volume("data")["groups"]]
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    assert api.send_request("POST", f"/v1/targets/{TARGET}/erase", {"drive": str(path)})[0] == 200
    fill_volume(cluster, "data", VOLUME_BYTES)
    assert [group["epoch"] for group in cluster.show_volume("data")["groups"]] == epochs
    assert sorted(drive["state"] for drive in cluster.get_target_status(TARGET)["drives"]) == ["failed", "up"]
    wait_until(lambda: find_erasure(cluster)["is_complete"], "the end of the erasure")
    assert is_erased(path)


def test_erasure_follows_the_open_drive_and_not_its_path(filled_cluster):
    cluster, path = filled_cluster, drain_drive(filled_cluster)
    moved_path = path.rename(path.with_name("moved.img"))
    path.write_bytes(b"other" * MIB)
    cluster.run("drive", "remove", TARGET, path)
    assert is_erased(moved_path) and path.read_bytes() == b"other" * MIB


def test_api_erases_only_a_drained_drive_for_an_administrator(filled_cluster):
    cluster, path = filled_cluster, filled_cluster.get_drive_path(TARGET)
    route, body = f"/v1/targets/{TARGET}/erase", {"drive": str(path)}
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    assert "it is not drained" in json.dumps(api.send_request("POST", route, body))
    cluster.run("target", "drain", TARGET)
    assert "not in a planned stop" in json.dumps(api.send_request("POST", route, {}))
    assert "assumed lost" in json.dumps(api.send_request("POST", route, {**body, "is_assumed_lost": True}))
    provisioner = ApiClient(cluster, issue_credential(cluster, "provisioner", "automation"))
    assert provisioner.send_request("POST", route, body)[0] == 403
    assert has_volume_data(path)


def test_drive_is_not_erased_while_the_cluster_is_unavailable(start_cluster):
    cluster, mirror_ids = start_with_one_group(start_cluster, drives=2)
    target_id = next(name for name in cluster.list_process_ids("target") if name not in mirror_ids)
    path = cluster.get_drive_path(target_id)
    cluster.run("drive", "drain", target_id, path)
    cluster.send_signal(signal.SIGKILL, mirror_ids)
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the outage")
    output = cluster.run("drive", "remove", target_id, path).stdout
    assert REMARK in output and "the cluster is unavailable" in output
    assert read_content(path).startswith(b"twinblock store")


def test_drive_is_not_erased_while_the_metadata_may_lack_volumes(start_cluster):
    cluster, mirror_ids = start_with_one_group(start_cluster, drives=2)
    target_id = force_recovery_with_unknown_volume(cluster, mirror_ids)[0]
    path = cluster.get_drive_path(target_id)
    cluster.run("drive", "drain", target_id, path)
    output = cluster.run("drive", "remove", target_id, path).stdout
    assert REMARK in output and "the metadata may lack volumes" in output
    assert read_content(path).startswith(b"twinblock store")


def test_erase_command_has_the_guards_of_a_forced_format(start_cluster):
    cluster, mirror_ids = start_with_one_group(start_cluster)
    target_id, path = mirror_ids[0], cluster.get_drive_path(mirror_ids[0])
    assert_refused(erase_locally(cluster, path, target_id), "in use")
    with attach_loop_device(path) as second_path:
        assert_refused(
            erase_locally(cluster, second_path, target_id, skip_last_copy_check=True), "second path"
        )
        assert_refused(cluster.run("drive", "erase", second_path, check=False), "has the lease of")
    cluster.send_signal(signal.SIGKILL, mirror_ids)
    cluster.wait_for_exit(mirror_ids)
    wait_until(lambda: cluster.get_status()["health"] == "unavailable", "the outage")
    assert_refused(erase_locally(cluster, path, target_id), "may hold the last in_sync copy")
    with open(path, "r+b") as drive:
        drive.write(bytes(MIB))
    assert_refused(cluster.run("drive", "erase", path, check=False), "may hold the last in_sync copy")
    assert has_volume_data(path)
    assert erase_locally(cluster, path, target_id, skip_last_copy_check=True).returncode == 0
    assert is_erased(path)


def test_repeated_erase_command_clears_data_beside_the_lease(filled_cluster):
    cluster, path = filled_cluster, drain_drive(filled_cluster)
    cluster.run("drive", "remove", TARGET, path)
    with open(path, "r+b") as drive:
        for offset_bytes in range(8192 + 1024, HEADER_BYTES, 4096):
            os.pwrite(drive.fileno(), b"secret", offset_bytes)
    cluster.run("drive", "erase", path)
    assert b"secret" not in read_content(path) and b"(released)" in read_content(path)


def test_erase_command_needs_an_administrator(filled_cluster):
    cluster, path = filled_cluster, drain_drive(filled_cluster)
    cluster.run("drive", "remove", TARGET, path, keep_data=True)
    config_path = write_client_config(cluster, issue_credential(cluster, "viewer", "guest"))
    result = cluster.run("drive", "erase", path, cluster=config_path, check=False)
    assert_refused(result, "permission denied")
    assert has_volume_data(path)


@pytest.mark.parametrize("size_bytes", [40 * MIB + 512, 40 * MIB + 100, 4 * 10**12])
def test_erase_command_clears_foreign_data_at_any_offset(filled_cluster, size_bytes):
    offsets = [8192, HEADER_BYTES, 33 * MIB - 3, size_bytes - 6]
    with create_sparse_file(filled_cluster.work_directory, size_bytes) as path, open(path, "r+b") as file:
        for offset_bytes in offsets:
            os.pwrite(file.fileno(), b"secret", offset_bytes)
        for _ in range(2):
            assert filled_cluster.run_json("drive", "erase", path) == {"message": f"erased {path}"}
        assert [os.pread(file.fileno(), 6, offset_bytes) for offset_bytes in offsets] == [bytes(6)] * 4

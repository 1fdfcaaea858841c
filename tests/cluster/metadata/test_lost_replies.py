"""The command line resends a command to a new leader after a lost reply, when its object has changed."""

import contextlib
import json
import select
import socket
import sqlite3
import tomllib

import pytest

from harness.machine import TWINBLOCK, wait_until
from operations_support import assert_refused, get_manager, issue_credential, write_client_config
from recovery_support import MIB, check_volume, erase_metadata, fill_volume


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(managers=3, targets=5, drive_size="64M")
    cluster.create_volume("data", "128K")
    return cluster


@pytest.fixture
def sqlite_cluster(start_cluster):
    """For tests that edit the metadata. They restart the only manager in place of a failover."""
    cluster = start_cluster(targets=5, drive_size="64M")
    cluster.create_volume("data", "128K")
    return cluster


@contextlib.contextmanager
def open_metadata(cluster):
    with contextlib.closing(
        sqlite3.connect(cluster.directory / "manager-1/metadata.db")
    ) as database, database:
        yield database


def count_replies(cluster, manager_id, command_name):
    """The audit log is written asynchronously, so the entry of a refused command serves as a barrier."""
    barrier_name = f"barrier-{next(cluster.name_counter)}-end"
    cluster.run("volume", "update", barrier_name, iops_limit=1, check=False)
    path = cluster.directory / manager_id / "audit.log"
    wait_until(lambda: barrier_name in path.read_text(), "the audit entry", interval_seconds=0.005)
    lines = [line for line in path.read_text().split("\n")[:-1] if "barrier-" not in line]
    return sum(json.loads(line).get("command") == command_name for line in lines)


def forward_until_reply(client, server, has_replied):
    """Returns False if the connection closes first."""
    while True:
        readable_sockets = select.select([client, server], [], [], 60)[0]
        assert readable_sockets, "the connection is idle"
        for source in readable_sockets:
            data = source.recv(1 << 16)
            if not data or (source is server and has_replied()):
                return bool(data)
            (client if source is server else server).sendall(data)


@contextlib.contextmanager
def lose_reply(cluster, command_name, *arguments, reply_index=0, expected_error=""):
    """Drops the reply to `twinblock ARGUMENTS` and kills the leader. The resend follows the with block."""
    managers = cluster.get_status()["managers"]
    leader = get_manager(cluster) if len(managers) > 1 else managers[0]
    host, port = leader["address"].split(":")
    reply_count = count_replies(cluster, leader["id"], command_name) + reply_index
    with socket.create_server((host, 0)) as listener:
        listener.settimeout(60)
        config_path = write_client_config(cluster, cluster.directory / "administrator.pem")
        proxy_address = f"{host}:{listener.getsockname()[1]}"
        config_path.write_text(config_path.read_text().replace(leader["address"], proxy_address))
        command = cluster.spawn("command", [TWINBLOCK, "--cluster", config_path, *arguments])
        with listener.accept()[0] as client, socket.create_connection((host, int(port))) as server:
            assert forward_until_reply(
                client, server, lambda: count_replies(cluster, leader["id"], command_name) > reply_count
            ), command.stderr_path.read_text()
            command.pause()
        cluster.kill(leader["id"])
        yield
        successor_id = cluster.get_leader() if len(managers) > 1 else leader["id"]
        reply_count = count_replies(cluster, successor_id, command_name)
        command.resume()
        if successor_id == leader["id"]:
            with listener.accept()[0] as client, socket.create_connection((host, int(port))) as server:
                with contextlib.suppress(ConnectionError):
                    forward_until_reply(client, server, lambda: False)
    assert command.wait() == (1 if expected_error else 0), command.stderr_path.read_text()
    assert expected_error in command.stderr_path.read_text()
    assert count_replies(cluster, successor_id, command_name) > reply_count


def wait_for_state(cluster, target_id, state):
    def has_state():
        return (target_id, state) in [
            (entry["id"], entry["state"]) for entry in cluster.get_status()["targets"]
        ]

    wait_until(has_state, f"state {state} of {target_id}")


def wait_for_problem(cluster, text):
    wait_until(lambda: text in str(cluster.get_status()["problems"]), text)


def find_empty_target(cluster):
    return max(set(cluster.list_process_ids("target")) - set(cluster.get_replica_targets("data")))


def test_deletion_keeps_a_later_volume(cluster):
    with lose_reply(cluster, "delete_volume", "volume", "delete", "data"):
        cluster.create_volume("data", "1M")
    assert cluster.show_volume("data")["size_bytes"] == 1 << 20


def test_creation_does_not_undo_a_deletion(cluster):
    with lose_reply(cluster, "create_volume", "volume", "create", "new", "--size", "1M"):
        cluster.run("volume", "delete", "new")
    assert cluster.get_status()["volume_count"] == 1


@pytest.mark.parametrize("arguments", ["resize data --size 2M", "update data --iops-limit 100"])
def test_change_does_not_apply_to_a_later_volume(cluster, arguments):
    with lose_reply(cluster, "update_volume", "volume", *arguments.split()):
        cluster.run("volume", "delete", "data")
        cluster.create_volume("data", "1M")
    volume = cluster.show_volume("data")
    assert (volume["size_bytes"], volume["iops_limit"]) == (MIB, 0)


def test_fence_keeps_an_attachment_of_a_later_volume(cluster):
    cluster.serve("data", node="node-1")
    with lose_reply(cluster, "fence_node", "volume", "fence", "data", "--node", "node-1"):
        cluster.run("volume", "delete", "data")
        cluster.serve(cluster.create_volume("data", "1M"), node="node-1")
    assert len(cluster.show_volume("data")["attachments"]) == 1


def test_salvage_does_not_apply_to_a_later_volume(cluster):
    with lose_reply(cluster, "salvage_volume", "volume", "salvage", "data"):
        cluster.run("volume", "delete", "data")
        cluster.kill(*cluster.get_replica_targets(cluster.create_volume("data", "128K")))
        wait_for_problem(cluster, "no reachable in_sync copy")
    assert cluster.get_status()["health"] == "unavailable"
    assert "salvaging" not in cluster.read_log(cluster.get_leader())


@pytest.mark.parametrize("subject", ["target", "drive"])
@pytest.mark.parametrize("is_drain_resent", [False, True])
def test_drain_and_resume_do_not_undo_each_other(cluster, subject, is_drain_resent):
    names = ["target-1"] + ([cluster.get_drive_path("target-1")] if subject == "drive" else [])
    drain, resume = [subject, "drain", *names, "--no-wait"], [subject, "resume", *names]
    with lose_reply(cluster, "change_target", *(drain if is_drain_resent else resume)):
        cluster.run(*(resume if is_drain_resent else drain))
    assert (cluster.get_target_status("target-1")["drives"][0]["state"] == "up") == is_drain_resent


def test_removal_keeps_a_later_target_of_that_name(cluster):
    target_id = find_empty_target(cluster)
    cluster.kill(target_id)
    wait_for_state(cluster, target_id, "down")
    with lose_reply(cluster, "change_target", "target", "remove", target_id):
        cluster.start(only=target_id)
        wait_for_state(cluster, target_id, "up")
        cluster.kill(target_id)
        wait_for_state(cluster, target_id, "down")
    assert cluster.get_target_status(target_id)["state"] == "down"


def restart_targets(cluster, target_ids):
    cluster.kill(*target_ids)
    for target_id in target_ids:
        cluster.start(only=target_id)
    for target_id in target_ids:
        wait_for_state(cluster, target_id, "up")


def test_drive_removal_keeps_a_drive_that_has_registered_again(cluster):
    target_id = find_empty_target(cluster)
    drive_uuid = cluster.get_target_status(target_id)["drives"][0]["uuid"]
    drive_path = cluster.get_drive_path(target_id)

    def restart_without_drive():
        drive_path.rename(drive_path.with_suffix(".absent"))
        cluster.run("drive", "format", drive_path, size="64M", config=drive_path.with_name("config.toml"))
        restart_targets(cluster, [target_id])

    restart_without_drive()
    config_path = drive_path.with_name("config.toml")
    with lose_reply(
        cluster, "change_target", "drive", "remove", target_id, drive_uuid, "--config", config_path
    ):
        drive_path.with_suffix(".absent").rename(drive_path)
        restart_targets(cluster, [target_id])
        restart_without_drive()
    assert drive_uuid in [drive["uuid"] for drive in cluster.get_target_status(target_id)["drives"]]

    # The path belongs to the successor, also while the target is down.
    cluster.run("drive", "add", target_id, drive_path.with_name("second.img"), size="64M")
    cluster.kill(target_id)
    wait_for_state(cluster, target_id, "down")
    cluster.run("drive", "remove", target_id, drive_uuid)
    assert drive_path.name in tomllib.loads(config_path.read_text())["drives"]


def test_target_stop_does_not_move_io_off_the_next_incarnation(cluster):
    with lose_reply(cluster, "change_target", "target", "stop", "target-1", "--exec", "true"):
        restart_targets(cluster, ["target-1"])
    assert cluster.get_target_status("target-1")["state"] == "up"


def test_cluster_stop_does_not_seal_the_restarted_targets(cluster):
    with lose_reply(cluster, "stop_cluster", "cluster", "stop"):
        restart_targets(cluster, cluster.list_process_ids("target"))
    assert {target["state"] for target in cluster.get_status()["targets"]} == {"up"}


def reboot_one_mirror_and_lose_the_other(cluster, replica_target_ids):
    # Neither mirror outlives the other.
    cluster.pause(*replica_target_ids)
    cluster.kill(*replica_target_ids)
    cluster.erase_commit_counters()
    cluster.start(only=replica_target_ids[0])
    wait_for_problem(cluster, "without a proof")


def test_drive_confirmation_does_not_cover_a_later_reboot(cluster):
    with lose_reply(cluster, "confirm_drives", "cluster", "confirm-drives"):
        cluster.wait_until_healthy()
        reboot_one_mirror_and_lose_the_other(cluster, cluster.get_replica_targets("data"))
    assert "without a proof" in str(cluster.get_status()["problems"])


def test_metadata_confirmation_does_not_cover_a_later_outage(cluster):
    with lose_reply(cluster, "confirm_metadata", "cluster", "confirm-metadata"):
        cluster.wait_until_healthy()
        target_ids = cluster.list_process_ids("target")[1:]
        cluster.pause(*target_ids)
        cluster.kill(*target_ids)
        wait_for_problem(cluster, "majority of the targets")
    assert "majority of the targets" in str(cluster.get_status()["problems"])


@pytest.mark.parametrize(
    "command_name, arguments",
    [
        ("confirm_drives", "cluster confirm-drives"),
        ("confirm_metadata", "cluster confirm-metadata"),
        ("salvage_volume", "volume salvage data"),
    ],
)
def test_unlogged_command_does_not_cover_a_later_reboot(sqlite_cluster, command_name, arguments):
    cluster = sqlite_cluster
    with lose_reply(cluster, command_name, *arguments.split(), expected_error="has started or stopped"):
        # As if the manager had crashed before it committed the command.
        with open_metadata(cluster) as database:
            rows = database.execute("SELECT key, value FROM entries").fetchall()
            log = [(int(key.split(b"/")[1]), key, value) for key, value in rows if key.startswith(b"command")]
            command_sequence = max(sequence for sequence, _, value in log if b"barrier-" not in value)
            erased_keys = [(key,) for sequence, key, _ in log if sequence >= command_sequence]
            database.executemany("DELETE FROM entries WHERE key = ?", erased_keys)
        cluster.start()
        cluster.wait_until_healthy()
        reboot_one_mirror_and_lose_the_other(cluster, cluster.get_replica_targets("data"))
    assert "without a proof" in str(cluster.get_status()["problems"])


def test_forced_recovery_does_not_omit_a_target_that_has_stopped_since(sqlite_cluster):
    def start_without_metadata():
        erase_metadata(cluster)
        cluster.start(only="manager-1")
        for target_id in filter(cluster.is_running, cluster.list_process_ids("target")):
            wait_for_state(cluster, target_id, "up")
        wait_for_problem(cluster, "refuses to lead")

    cluster = sqlite_cluster
    cluster.kill("manager-1")
    start_without_metadata()
    arguments = ["cluster", "recover-metadata", "--allow-missing-targets"]
    with lose_reply(cluster, "recover_metadata", *arguments, expected_error="has started or stopped"):
        cluster.kill("target-1")
        start_without_metadata()
    assert "refuses to lead" in str(cluster.get_status()["problems"])


def test_deletion_of_an_unknown_volume_keeps_a_later_one_of_that_name(sqlite_cluster):
    def create_volume():
        fill_volume(cluster, cluster.create_volume("unknown", "1M"), MIB)
        return str(cluster.show_volume("unknown")["volume_id"])

    def start_without_volume(volume_id):
        with open_metadata(cluster) as database:
            database.execute("DELETE FROM entries WHERE key = ?", (f"volume/{volume_id}".encode(),))
        cluster.start()
        wait_for_problem(cluster, "unknown to the metadata")

    cluster = sqlite_cluster
    first_id = create_volume()
    cluster.kill("manager-1")
    start_without_volume(first_id)
    with lose_reply(cluster, "delete_unknown_volumes", "cluster", "delete-unknown-volumes", first_id):
        cluster.start()
        second_id = create_volume()
        cluster.kill("manager-1")
        start_without_volume(second_id)
    cluster.run("cluster", "recover-metadata")
    check_volume(cluster, "unknown", MIB)


def test_revocation_keeps_a_later_credential_of_that_name(cluster):
    def issue_config():
        return write_client_config(cluster, issue_credential(cluster, "administrator", "operator"))

    first_config_path = issue_config()
    serial = str(cluster.run_json("credential", "list")["credentials"][-1]["serial"])
    with lose_reply(cluster, "revoke_credential", "credential", "revoke", serial):
        second_config_path = issue_config()
    assert_refused(cluster.run("volume", "list", cluster=first_config_path, check=False), "revoked")
    cluster.run("volume", "list", cluster=second_config_path)


def test_rebalance_does_not_fill_a_target_that_was_drained_since(cluster):
    cluster.create_volume("large", "32M")
    with lose_reply(cluster, "rebalance", "cluster", "rebalance"):
        cluster.run("target", "drain", "target-1")
        cluster.run("cluster", "rebalance")
        cluster.run("target", "resume", "target-1")
    assert cluster.get_target_status("target-1")["drives"][0]["replica_count"] == 0
    cluster.run("cluster", "rebalance")
    assert cluster.get_target_status("target-1")["drives"][0]["replica_count"] > 0


def get_restart_options(cluster):
    """Restarts target-1 with `--exec`, and appends a line to restarts.txt."""
    script = (
        f"{TWINBLOCK} target restart target-1 --no-wait && echo >> {cluster.work_directory / 'restarts.txt'}"
    )
    return ["--exec", script]


def test_target_restart_happens_once(cluster):
    with lose_reply(cluster, "change_target", "target", "restart", "target-1", *get_restart_options(cluster)):
        restart_targets(cluster, ["target-1"])
    assert (cluster.work_directory / "restarts.txt").read_text() == "\n"
    assert cluster.get_target_status("target-1")["state"] == "up"


# Reply 1 is that of the drain, reply 2 that of the erasure, and reply 4 that of the removal.
@pytest.mark.parametrize("reply_index, later_name", [(1, "later.img"), (2, "later.img"), (4, "drive-1.img")])
def test_drive_replacement_keeps_a_drive_that_was_added_since(cluster, reply_index, later_name):
    old_path = cluster.get_drive_path("target-1")
    config_path = old_path.with_name("config.toml")
    arguments = ["drive", "replace", "target-1", old_path, old_path.with_name("new.img"), "--size", "64M"]
    options = ["--config", config_path, *get_restart_options(cluster)]
    with lose_reply(cluster, "change_target", *arguments, *options, reply_index=reply_index):
        old_path.with_name(later_name).unlink(missing_ok=True)
        cluster.run("drive", "add", "target-1", old_path.with_name(later_name), size="64M")
        restart_targets(cluster, ["target-1"])
    assert tomllib.loads(config_path.read_text())["drives"] == ["new.img", later_name]
    assert [drive["state"] for drive in cluster.get_target_status("target-1")["drives"]] == ["up", "up"]


def test_repeated_drive_addition_formats_once(sqlite_cluster):
    """It sends no request, so only the operator can repeat it."""
    path = sqlite_cluster.get_drive_path("target-1", 2)
    sqlite_cluster.kill("manager-1")
    sqlite_cluster.run("drive", "add", "target-1", path, size="64M")
    content = path.read_bytes()
    assert_refused(
        sqlite_cluster.run("drive", "add", "target-1", path, force=True, check=False), "already lists"
    )
    assert path.read_bytes() == content

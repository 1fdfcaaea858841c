"""The command line resends a command to a new leader after a lost reply, when its object has changed."""

import contextlib
import json
import select
import socket

import pytest

from harness.machine import TWINBLOCK, wait_until
from operations_support import get_manager, write_client_config


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(managers=3, targets=5, drive_size="64M")
    cluster.create_volume("data", "128K")
    return cluster


def count_replies(cluster, manager_id, command_name):
    """The audit log is written asynchronously, so the entry of a refused command serves as a barrier."""
    barrier_name = f"barrier-{next(cluster.name_counter)}-end"
    cluster.run("volume", "update", barrier_name, iops_limit=1, check=False)
    path = cluster.directory / manager_id / "audit.log"
    wait_until(lambda: barrier_name in path.read_text(), "the audit entry", interval_seconds=0.005)
    return sum(json.loads(line).get("command") == command_name for line in path.read_text().split("\n")[:-1])


def forward_until_reply(client, server, has_replied):
    while True:
        readable_sockets = select.select([client, server], [], [], 60)[0]
        assert readable_sockets, "the connection is idle"
        for source in readable_sockets:
            data = source.recv(1 << 16)
            assert data, "the connection closed before the command was executed"
            if source is server and has_replied():
                return
            (client if source is server else server).sendall(data)


@contextlib.contextmanager
def lose_reply(cluster, command_name, *arguments):
    """Drops the reply to `twinblock ARGUMENTS` and kills the leader. The resend follows the with block."""
    leader = get_manager(cluster)
    host, port = leader["address"].split(":")
    reply_count = count_replies(cluster, leader["id"], command_name)
    with socket.create_server((host, 0)) as listener:
        listener.settimeout(60)
        config_path = write_client_config(cluster, cluster.directory / "administrator.pem")
        proxy_address = f"{host}:{listener.getsockname()[1]}"
        config_path.write_text(config_path.read_text().replace(leader["address"], proxy_address))
        command = cluster.spawn("command", [TWINBLOCK, "--cluster", config_path, *arguments])
        with listener.accept()[0] as client, socket.create_connection((host, int(port))) as server:
            forward_until_reply(
                client, server, lambda: count_replies(cluster, leader["id"], command_name) > reply_count
            )
            command.pause()
    cluster.kill(leader["id"])
    yield
    successor_id = cluster.get_leader()
    reply_count = count_replies(cluster, successor_id, command_name)
    command.resume()
    assert command.wait() == 0, command.stderr_path.read_text()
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


def test_target_stop_does_not_move_io_off_the_next_incarnation(cluster):
    with lose_reply(cluster, "change_target", "target", "stop", "target-1", "--exec", "true"):
        restart_targets(cluster, ["target-1"])
    assert cluster.get_target_status("target-1")["state"] == "up"


def test_cluster_stop_does_not_seal_the_restarted_targets(cluster):
    with lose_reply(cluster, "stop_cluster", "cluster", "stop"):
        restart_targets(cluster, cluster.list_process_ids("target"))
    assert {target["state"] for target in cluster.get_status()["targets"]} == {"up"}


def test_drive_confirmation_does_not_cover_a_later_reboot(cluster):
    first_id, second_id = cluster.get_replica_targets("data")
    with lose_reply(cluster, "confirm_drives", "cluster", "confirm-drives"):
        cluster.wait_until_healthy()
        # Neither mirror outlives the other.
        cluster.pause(first_id, second_id)
        cluster.kill(first_id, second_id)
        cluster.erase_commit_counters()
        cluster.start(only=first_id)
        wait_for_problem(cluster, "without a proof")
    assert "without a proof" in str(cluster.get_status()["problems"])


def test_metadata_confirmation_does_not_cover_a_later_outage(cluster):
    with lose_reply(cluster, "confirm_metadata", "cluster", "confirm-metadata"):
        cluster.wait_until_healthy()
        target_ids = cluster.list_process_ids("target")[1:]
        cluster.pause(*target_ids)
        cluster.kill(*target_ids)
        wait_for_problem(cluster, "majority of the targets")
    assert "majority of the targets" in str(cluster.get_status()["problems"])

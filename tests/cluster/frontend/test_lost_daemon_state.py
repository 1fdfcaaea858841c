"""The manager keeps the restrictions of NBD export names for a daemon that loses all its files (rule F3)."""

import select
import subprocess

import nbd
import pytest

from frontend_support import Daemon, connect_nbd
from harness.machine import TWINBLOCK, wait_until
from pipelined_nbd_support import OLD_BLOCK, PipelinedNbdClient
from recovery_support import lose_and_recover_metadata


def start_daemon(cluster, peer_policy="direct"):
    # A file in its place makes the persistent directory unusable, also for root.
    (cluster.work_directory / "persistent").touch()
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", peer_policy])
    daemon.attach(cluster.create_volume("volume"))
    return daemon


def crash_with_client(daemon, export_name="volume"):
    client = PipelinedNbdClient(daemon.socket_path, export_name)
    assert client.write_bytes(OLD_BLOCK) == 0
    daemon.process.kill()


def has_own_name(daemon):
    return daemon.attach("volume", preempt=True)["nbd_export"] == "volume"


def test_restriction_outlasts_two_losses_and_the_leader_until_the_clients_are_forgotten(cluster):
    daemon = start_daemon(cluster)
    crash_with_client(daemon)
    cluster.kill(cluster.get_leader())
    cluster.start()
    for _ in range(2):
        daemon.start_without_state()
        assert not has_own_name(daemon)
        assert daemon.process.terminate() == 0
    for arguments in (["--forget-nbd-clients"], []):
        daemon.extra_arguments = arguments
        daemon.start_without_state()
        assert has_own_name(daemon)
        assert daemon.process.terminate() == 0


def test_running_daemon_restores_its_record_after_a_metadata_recovery(cluster):
    daemon = start_daemon(cluster)
    lose_and_recover_metadata(cluster)

    def has_record():
        paths = cluster.directory.glob("manager-1/metadata.db*")
        return any(b"node-records/" in path.read_bytes() for path in paths)

    wait_until(has_record, "the daemon's record")
    crash_with_client(daemon)
    daemon.start_without_state()
    assert not has_own_name(daemon)


@pytest.mark.parametrize("peer_policy", ["direct", "relay"])
def test_only_a_relay_restricts_a_name_through_a_reboot_without_a_disk(cluster, peer_policy):
    daemon = start_daemon(cluster, peer_policy)
    crash_with_client(daemon)
    daemon.reboot_without_state()
    assert has_own_name(daemon) == (peer_policy == "direct")


def test_first_relayed_write_without_a_disk_waits_for_a_manager(cluster):
    daemon = start_daemon(cluster, "relay")
    manager_ids = cluster.list_process_ids("manager")
    cluster.pause(*manager_ids)
    client = PipelinedNbdClient(daemon.socket_path)
    client.send_write(OLD_BLOCK)
    is_answered = bool(select.select([client.socket], [], [], 0.3)[0])
    cluster.resume(*manager_ids)
    assert not is_answered
    assert client.receive_reply()[0] == 0


@pytest.mark.parametrize("export_name", ["volume", ""])
def test_client_reaches_no_other_volume_after_the_loss_of_the_state(cluster, export_name):
    daemon = start_daemon(cluster)
    crash_with_client(daemon, export_name)
    cluster.run("volume", "fence", "volume", node=daemon.node)
    cluster.run("volume", "rename", "volume", "old")
    daemon.start_without_state()
    daemon.attach(cluster.create_volume("volume"))
    with pytest.raises(nbd.Error):
        connect_nbd(daemon.get_uri(export_name))


def serve_in_container(cluster, volume_name, *arguments):
    """Each call has the same node name and socket path, and no files. Returns the process and its URI."""
    directory = cluster.work_directory / "private"
    directory.mkdir(exist_ok=True)
    script = 'mount -t tmpfs tmpfs "$0" && TWINBLOCK_PERSISTENT_DIRECTORY="$0" exec "$@"'
    command = [TWINBLOCK, "serve", volume_name, *arguments, "--node", "node", "--nbd", directory / "nbd"]
    server = cluster.spawn("serve", ["unshare", "--mount", "sh", "-c", script, directory, *command])
    return server, wait_until(server.stdout_path.read_text, "the endpoints")


def test_running_daemon_with_the_same_node_name_and_socket_path_restricts_no_name(cluster):
    cluster.create_volume("volume")
    outputs = [serve_in_container(cluster, "volume", "--mode", "shared")[1] for _ in range(2)]
    assert outputs[0] == outputs[1]


@pytest.mark.parametrize("neighbor_start", ["before", "after"])
def test_restriction_outlasts_the_state_beside_a_daemon_with_the_same_name_and_path(cluster, neighbor_start):
    for name in ("volume", "other"):
        cluster.create_volume(name)
    if neighbor_start == "before":
        serve_in_container(cluster, "other")
    server, endpoints = serve_in_container(cluster, "volume")
    assert "///volume?" in endpoints
    server.kill()
    if neighbor_start == "after":
        serve_in_container(cluster, "other")
    assert "///volume~" in serve_in_container(cluster, "volume", "--preempt")[1]


def start_after_loss_of_state_and_metadata(cluster, peer_policy="direct"):
    """Returns the daemon and the printed name of its new export."""
    daemon = start_daemon(cluster, peer_policy)
    crash_with_client(daemon)
    lose_and_recover_metadata(cluster)
    daemon.start_without_state()
    return daemon, daemon.attach("volume", preempt=True)["nbd_export"]


def assert_refused_names(daemon):
    for export_name in ("volume", ""):
        with pytest.raises(nbd.Error):
            connect_nbd(daemon.get_uri(export_name))


def run_new_client(daemon, export_name="volume"):
    command = ["qemu-io", "--format", "raw", "--cmd", "write 0 4k", daemon.get_uri(export_name)]
    return subprocess.run(command, capture_output=True, check=False).returncode


def test_restriction_outlasts_the_state_and_the_metadata(cluster):
    daemon, export_name = start_after_loss_of_state_and_metadata(cluster)
    assert export_name != "volume"
    for restart_kind in ("planned", "crash"):
        assert_refused_names(daemon)
        daemon.restart(restart_kind)
    assert_refused_names(daemon)
    assert PipelinedNbdClient(daemon.socket_path, export_name).write_bytes(OLD_BLOCK) == 0
    assert run_new_client(daemon) == run_new_client(daemon, "") == 0


def test_unknown_clients_outlast_another_loss_of_the_state_until_they_are_forgotten(cluster):
    daemon, _ = start_after_loss_of_state_and_metadata(cluster)
    assert daemon.process.terminate() == 0
    daemon.start_without_state()
    assert not has_own_name(daemon)
    assert_refused_names(daemon)
    for arguments in (["--nbd-peers", "direct", "--forget-nbd-clients"], ["--nbd-peers", "direct"]):
        assert daemon.process.terminate() == 0
        daemon.extra_arguments = arguments
        daemon.start_without_state()
        assert has_own_name(daemon)
        connect_nbd(daemon.get_uri("volume")).shutdown()


@pytest.mark.parametrize("peer_policy", ["direct", "relay"])
def test_only_a_relay_may_have_unknown_clients_after_a_reboot(cluster, peer_policy):
    daemon, _ = start_after_loss_of_state_and_metadata(cluster, peer_policy)
    assert daemon.process.terminate() == 0
    daemon.reboot_without_state()
    assert run_new_client(daemon, daemon.attach("volume")["nbd_export"]) == 0
    if peer_policy == "direct":
        connect_nbd(daemon.get_uri("volume"))
    else:
        assert run_new_client(daemon) != 0


def test_daemon_that_keeps_its_state_through_a_recovery_has_no_unknown_clients(cluster):
    daemon = start_daemon(cluster)
    assert daemon.process.terminate() == 0
    lose_and_recover_metadata(cluster)
    for start in (daemon.start, daemon.start_without_state):
        start()
        assert has_own_name(daemon)
        assert daemon.process.terminate() == 0


def test_daemons_with_the_same_name_and_path_keep_the_empty_name_through_a_common_outage(cluster):
    private_directory = cluster.work_directory / "private"
    private_directory.mkdir()

    def start_container(name):
        directory = cluster.work_directory / name
        directory.mkdir(exist_ok=True)
        script = f'mount --bind {directory} "$0" && TWINBLOCK_PERSISTENT_DIRECTORY="$0" exec "$@"'
        command = [TWINBLOCK, "serve", name, "--node", "node", "--nbd", private_directory / "nbd"]
        server = cluster.spawn(name, ["unshare", "--mount", "sh", "-c", script, private_directory, *command])
        wait_until(server.stdout_path.read_text, "the endpoints")
        return server

    names = [cluster.create_volume(name) for name in ("first", "second")]
    servers = [start_container(name) for name in names]
    # A limit that a start adopts applies to the empty name from the next start on.
    for _ in range(2):
        for server in servers:
            server.kill()
        servers = [start_container(name) for name in names]
    for name in names:
        connect_nbd(f"nbd+unix:///?socket={cluster.work_directory / name / 'nbd'}").pwrite(OLD_BLOCK, 0)

"""`twinblock serve VOLUME --nbd SOCKET`, started again on the same socket as a supervisor would."""

import os
import shutil
import signal

import nbd
import pytest

from frontend_support import connect_nbd
from harness.machine import TWINBLOCK, wait_until

BLOCK = b"x" * 4096


@pytest.fixture
def socket_path(work_directory):
    (work_directory / "sockets").mkdir()
    return work_directory / "sockets" / "nbd.sock"


def start_server(cluster, socket_path, *arguments, volume_name="volume"):
    """Returns the process and the endpoints that it printed."""
    server = cluster.spawn("serve", [TWINBLOCK, "serve", volume_name, "--nbd", socket_path, *arguments])
    output = wait_until(lambda: server.assert_running() or server.stdout_path.read_text(), "the endpoints")
    return server, output.splitlines()


def test_exclusive_volume_resumes_after_a_crash(cluster, socket_path):
    cluster.create_volume("volume")
    server, endpoints = start_server(cluster, socket_path, "--nvme-tcp", "0")
    uri, nvme_command = endpoints
    assert "--nqn nqn.2027-01.io.twinblock:volume:" in nvme_command
    connect_nbd(uri).pwrite(BLOCK, 0)
    assert "another daemon" in cluster.run("serve", "volume", nbd=socket_path, check=False).stderr
    server.kill()

    server, resumed_endpoints = start_server(cluster, socket_path, "--nvme-tcp", "0")
    assert resumed_endpoints == endpoints
    handle = connect_nbd(uri)
    os.kill(server.pid, signal.SIGUSR1)
    wait_until(lambda: server.stdout_path.read_text().splitlines() == 2 * endpoints, "the planned restart")
    assert handle.pread(len(BLOCK), 0) == BLOCK
    handle.shutdown()
    assert server.terminate() == 0
    server, (uri,) = start_server(cluster, socket_path, "--forget-nbd-clients")  # Those of the crash.
    connect_nbd(uri).shutdown()
    assert server.terminate() == 0
    assert list(socket_path.parent.iterdir()) == []


def test_empty_name_selects_no_other_volume_after_a_crash_and_a_stop(cluster, socket_path):
    for name in ("volume", "other"):
        cluster.create_volume(name)
    default_uri = f"nbd+unix:///?socket={socket_path}"
    server, _ = start_server(cluster, socket_path)
    handle = connect_nbd(default_uri)
    server.kill()
    del handle
    assert start_server(cluster, socket_path)[0].terminate() == 0
    server, _ = start_server(cluster, socket_path, volume_name="other")
    with pytest.raises(nbd.Error):
        connect_nbd(default_uri)
    assert server.terminate() == 0
    start_server(cluster, socket_path, "--mode", "read-only")
    connect_nbd(default_uri).pread(len(BLOCK), 0)


@pytest.mark.parametrize("sends_disconnect", [False, True])
def test_empty_name_stays_with_its_volume_after_a_lost_connection(cluster, socket_path, sends_disconnect):
    for name in ("volume", "other"):
        cluster.create_volume(name)
    default_uri = f"nbd+unix:///?socket={socket_path}"
    server, endpoints = start_server(cluster, socket_path)
    handle = connect_nbd(default_uri)
    if sends_disconnect:
        handle.shutdown()
    del handle
    os.kill(server.pid, signal.SIGUSR1)
    wait_until(lambda: server.stdout_path.read_text().splitlines() == 2 * endpoints, "the planned restart")
    assert server.terminate() == 0
    start_server(cluster, socket_path, volume_name="other")
    if sends_disconnect:
        connect_nbd(default_uri).pwrite(BLOCK, 0)
    else:
        with pytest.raises(nbd.Error):
            connect_nbd(default_uri)


def test_empty_name_is_refused_until_its_selection_is_saved(cluster, socket_path):
    cluster.create_volume("volume")
    default_uri = f"nbd+unix:///?socket={socket_path}"
    _, (uri,) = start_server(cluster, socket_path)
    state_directory = socket_path.with_name("nbd.sock.state")
    renamed_directory = state_directory.rename(socket_path.with_name("renamed"))
    for _ in range(2):
        with pytest.raises(nbd.Error):
            connect_nbd(default_uri)
    connect_nbd(uri).shutdown()
    renamed_directory.rename(state_directory)
    connect_nbd(default_uri).pwrite(BLOCK, 0)


@pytest.mark.parametrize("last_mode", ["read-only", "exclusive"])
def test_client_that_outlives_a_stop_does_not_reach_a_new_volume_of_the_same_name(
    cluster, socket_path, last_mode
):
    cluster.create_volume("volume")
    for mode in ("read-only", last_mode):
        server, (uri,) = start_server(cluster, socket_path, "--mode", mode)
        assert uri.startswith("nbd+unix:///volume?")
        handle = connect_nbd(uri)
        assert server.terminate() == 0 and socket_path.exists() == (mode == "exclusive")
        del handle
    cluster.run("volume", "delete", "volume")
    cluster.create_volume("volume")
    server, (new_uri,) = start_server(cluster, socket_path)
    with pytest.raises(nbd.Error):
        connect_nbd(uri)
    assert connect_nbd(new_uri).pread(len(BLOCK), 0) == bytes(len(BLOCK))
    assert server.terminate() == 0
    assert start_server(cluster, socket_path, "--forget-nbd-clients")[1] == [uri]


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_restart_is_refused_if_a_client_could_replay_old_writes(cluster, socket_path, mode):
    cluster.create_volume("volume")
    server, (uri,) = start_server(cluster, socket_path, "--mode", mode)
    server.kill()
    other = cluster.serve("volume", node="other", mode=mode, preempt=True)
    connect_nbd(other.get_uri()).pwrite(BLOCK, 0)
    assert other.terminate() == 0

    for removes_socket in (False, False, True, False):
        if removes_socket:
            socket_path.unlink()
        options = {"mode": mode, "preempt": True, "check": False, "timeout_seconds": 30}
        result = cluster.run("serve", "volume", nbd=socket_path, **options)
        assert result.returncode == 1 and "--forget-nbd-clients" in result.stderr
    start_server(cluster, socket_path, "--mode", mode, "--forget-nbd-clients")
    assert connect_nbd(uri).pread(len(BLOCK), 0) == BLOCK


def test_state_directory_of_another_user_is_refused(cluster, socket_path):
    state_directory = socket_path.with_name("nbd.sock.state")
    state_directory.mkdir()
    os.chown(state_directory, 65534, 65534)
    result = cluster.run("serve", cluster.create_volume("volume"), nbd=socket_path, check=False)
    assert result.returncode == 1 and "is not a directory of user id" in result.stderr


def test_socket_of_a_crashed_process_is_refused_to_others(cluster, socket_path):
    cluster.create_volume("volume")
    cluster.create_volume("other")
    start_server(cluster, socket_path)[0].kill()
    for arguments in (
        ["other"],
        ["volume", "--node", "other-node"],
        ["other", "--state-directory", cluster.work_directory / "state"],
    ):
        result = cluster.run("serve", *arguments, nbd=socket_path, check=False, timeout_seconds=30)
        assert result.returncode == 1 and f"remove {socket_path}" in result.stderr
    start_server(cluster, socket_path)
    connect_nbd(f"nbd+unix:///?socket={socket_path}").pwrite(BLOCK, 0)


def test_socket_that_another_process_has_replaced_is_refused(cluster, socket_path):
    cluster.create_volume("volume")
    state_arguments = ["--state-directory", cluster.work_directory / "state"]
    start_server(cluster, socket_path, *state_arguments)[0].kill()
    socket_path.unlink()
    start_server(cluster, socket_path, "--mode", "read-only")[0].kill()
    result = cluster.run(
        "serve", "volume", *state_arguments, nbd=socket_path, check=False, timeout_seconds=30
    )
    assert result.returncode == 1 and f"remove {socket_path}" in result.stderr


def test_name_of_a_failed_export_stays_unused_until_its_clients_are_forgotten(cluster, socket_path):
    cluster.create_volume("volume")
    server, (uri,) = start_server(cluster, socket_path, "--node", "fenced")
    handle = connect_nbd(uri)
    cluster.run("volume", "fence", "volume", node="fenced")
    with pytest.raises(nbd.Error):
        handle.pwrite(BLOCK, 0)
    del handle  # A client between two reconnects has no connection either.
    for removes_socket in (False, False, True):
        assert server.terminate() == 0
        if removes_socket:
            socket_path.unlink()
        server, (new_uri,) = start_server(cluster, socket_path)
        connect_nbd(new_uri).pwrite(BLOCK, 0)
        with pytest.raises(nbd.Error):
            connect_nbd(uri)
    assert server.terminate() == 0
    assert start_server(cluster, socket_path, "--forget-nbd-clients")[1] == [uri]


def test_export_resumes_under_its_name_after_a_supervisor_has_removed_the_socket(cluster, socket_path):
    cluster.create_volume("volume")
    server, endpoints = start_server(cluster, socket_path, "--nvme-tcp", "0")
    server.kill()
    socket_path.unlink()
    # The subsystem's name shows that it is the same export.
    assert start_server(cluster, socket_path, "--nvme-tcp", "0")[1] == endpoints


def test_name_of_a_fenced_export_stays_unused_after_the_removal_of_the_state(cluster, socket_path):
    cluster.create_volume("volume")
    server, (uri,) = start_server(cluster, socket_path, "--node", "fenced")
    handle = connect_nbd(uri)
    server.kill()
    del handle
    cluster.run("volume", "fence", "volume", node="fenced")
    socket_path.unlink()
    shutil.rmtree(socket_path.with_name("nbd.sock.state"))
    _, (new_uri,) = start_server(cluster, socket_path, "--node", "fenced")
    assert new_uri != uri


@pytest.mark.parametrize("has_state_directory", [True, False])
def test_saved_state_does_not_widen_the_command(cluster, socket_path, has_state_directory):
    cluster.create_volume("volume")
    arguments = ["--state-directory", cluster.work_directory / "state"] * has_state_directory
    server, (uri, _) = start_server(cluster, socket_path, "--nvme-tcp", "0", *arguments)
    connect_nbd(uri).pwrite(BLOCK, 0)
    for mode in ("exclusive", "read-only"):
        server.kill()
        server, endpoints = start_server(cluster, socket_path, "--mode", mode, *arguments)
        assert endpoints == [uri]
    handle = connect_nbd(uri)
    with pytest.raises(nbd.Error):
        handle.pwrite(bytes(len(BLOCK)), 0)
    assert handle.is_read_only() and handle.pread(len(BLOCK), 0) == BLOCK
    cluster.serve("volume", node="writer")

"""Direct libnbd clients that send no NBD_CMD_DISC fail no later write of a shared export (rule F5)."""

import errno
import os
import signal
import socket
import subprocess
import sys

import pytest

from frontend_support import run_program
from harness.known_issue import expect_defect, known_issue
from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK
from resend_support import read_and_overwrite

NO_OUTPUT = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


@pytest.fixture
def server(cluster):
    server = cluster.serve(cluster.create_volume("volume"), mode="shared")
    server.volume_uri = f"nbd+unix:///volume?socket={server.socket_path}"
    return server


def test_successive_jobs_of_one_fio_process_can_restore_earlier_data(server):
    command = ["fio", "--thread", "--ioengine=nbd", f"--uri={server.volume_uri}", "--size=64k", "--stonewall"]
    for index, (operation, pattern) in enumerate([("write", 1), ("read", 1), ("write", 2), ("write", 1)]):
        command += [f"--name=job-{index}", f"--rw={operation}", f"--buffer_pattern={pattern}"]
    run_program(*command)


@pytest.mark.parametrize("command", ["nbdsh", "python3 -m nbd"])
def test_write_of_an_exited_nbdsh_with_piped_commands_can_be_repeated(server, command):
    result = subprocess.run(
        [*command.split(), "--uri", server.volume_uri, "--command", "-"],
        input=f"h.pwrite({OLD_BLOCK!r}, 0)",
        env={"PATH": "/usr/bin"},
        capture_output=True,
        text=True,
    )
    assert result.returncode == 0, result.stderr
    assert read_and_overwrite(server).write_bytes(OLD_BLOCK) == 0


def repeat_write_of_exited_program(server, statement="pass", launcher=(), **streams):
    """Returns the error number of the repeat. `statement` runs between the connect and the write."""
    program = (
        "import nbd, socket, sys; h = nbd.NBD(); h.connect_uri(sys.argv[1]); "
        f"{statement}; h.pwrite(sys.argv[2].encode(), 0)"
    )
    command = [*launcher, sys.executable, "-c", program, server.volume_uri, OLD_BLOCK]
    subprocess.run(command, check=True, **streams)
    return read_and_overwrite(server).write_bytes(OLD_BLOCK)


def test_write_of_an_exited_program_that_logs_to_a_socket_can_be_repeated(server):
    """systemd gives each service such an output."""
    output, journal = socket.socketpair()
    with output, journal:
        error_number = repeat_write_of_exited_program(server, stdin=subprocess.DEVNULL, stdout=output)
    assert error_number == 0


def test_write_of_an_exited_program_with_a_socket_as_input_may_be_resent(server):
    """It may be a relay that inetd or socat has started."""
    channel, peer = socket.socketpair()
    with channel, peer:
        assert repeat_write_of_exited_program(server, stdin=channel, stdout=channel) == errno.EIO


def test_write_of_an_exited_program_with_piped_input_can_be_repeated(server):
    error_number = repeat_write_of_exited_program(server, input=b"", **NO_OUTPUT)
    assert error_number == 0


def test_write_of_an_exited_program_with_piped_output_can_be_repeated(server):
    assert repeat_write_of_exited_program(server, stdin=subprocess.DEVNULL, capture_output=True) == 0


def test_write_of_a_program_that_listens_after_its_connect_may_be_resent(server):
    statement = "h.pwrite(bytes(512), 8192); listener = socket.create_server(('127.0.0.1', 0))"
    assert repeat_write_of_exited_program(server, statement, stdin=subprocess.DEVNULL) == errno.EIO


def test_write_of_a_program_with_a_listener_of_another_network_namespace_may_be_resent(server):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        options = {"stdin": subprocess.DEVNULL, "pass_fds": [listener.fileno()]}
        assert repeat_write_of_exited_program(server, launcher=["unshare", "--net"], **options) == errno.EIO


def test_write_of_an_exited_program_with_datagram_sockets_can_be_repeated(server):
    statement = (
        "udp = socket.socket(type=socket.SOCK_DGRAM); udp.bind(('127.0.0.1', 0)); "
        "netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW); netlink.bind((0, 0))"
    )
    assert repeat_write_of_exited_program(server, statement, stdin=subprocess.DEVNULL) == 0


def test_write_that_a_program_has_received_through_a_pipe_may_be_resent(server):
    statement = "sys.argv[2] = sys.stdin.read()"
    error_number = repeat_write_of_exited_program(server, statement, input=OLD_BLOCK, capture_output=True)
    assert error_number == errno.EIO


def test_write_of_a_program_with_inherited_pipes_may_be_resent(server):
    (request_reader, request_writer), (reply_reader, reply_writer) = os.pipe(), os.pipe()
    try:
        options = {"stdin": subprocess.DEVNULL, "pass_fds": [request_reader, reply_writer]}
        assert repeat_write_of_exited_program(server, **options) == errno.EIO
    finally:
        for descriptor in (request_reader, request_writer, reply_reader, reply_writer):
            os.close(descriptor)


def test_write_of_a_program_that_opens_a_fifo_after_its_connect_may_be_resent(server, work_directory):
    path = str(work_directory / "requests")
    os.mkfifo(path)
    statement = f"h.pwrite(bytes(512), 8192); requests = open({path!r}, 'r+b', 0)"
    assert repeat_write_of_exited_program(server, statement, stdin=subprocess.DEVNULL) == errno.EIO


@pytest.mark.parametrize("launcher", [[sys.executable, "-c"], [sys.executable, "-m", "nbd", "-c"]])
def test_write_of_a_program_that_is_killed_before_it_reads_the_reply_may_be_resent(server, launcher):
    """It may be a proxy whose requests arrive in files or shared memory."""
    program = (
        f"import nbd, os, select; h = nbd.NBD(); h.connect_uri({server.volume_uri!r}); "
        f"h.aio_pwrite({OLD_BLOCK!r}, 0); select.select([h.aio_get_fd()], [], []); os.kill(os.getpid(), 9)"
    )
    result = subprocess.run([*launcher, program], stdin=subprocess.DEVNULL, **NO_OUTPUT)
    assert result.returncode == -signal.SIGKILL
    client = read_and_overwrite(server)
    assert (client.write_bytes(OLD_BLOCK), client.read_bytes()) == (errno.EIO, NEW_BLOCK)


@known_issue("pipes that a libnbd program has created itself do not make it a possible relay")
def test_write_that_a_program_has_received_from_its_child_may_be_resent(server):
    statement = (
        "import subprocess; child = subprocess.Popen('cat', stdin=-1, stdout=-1, text=True); "
        "child.stdin.write(sys.argv[2]); child.stdin.flush(); sys.argv[2] = child.stdout.read(4096)"
    )
    error_number = repeat_write_of_exited_program(server, statement, stdin=subprocess.DEVNULL)
    with expect_defect():
        assert error_number == errno.EIO

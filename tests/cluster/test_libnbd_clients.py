"""Direct libnbd clients that send no NBD_CMD_DISC fail no later write of a shared export (rule F5)."""

import subprocess

import pytest

from frontend_support import run_program
from pipelined_nbd_support import OLD_BLOCK
from resend_support import read_and_overwrite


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

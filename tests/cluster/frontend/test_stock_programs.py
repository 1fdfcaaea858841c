"""Plain use, and replies that a relay loses, with unmodified programs (rule F5)."""

import re
import subprocess
from pathlib import Path

import nbd
import pytest

from frontend_support import Daemon, run_program
from harness.machine import wait_until

PORT = 10809
OLD_PATTERN, NEW_PATTERN = 1, 2
all_modes = pytest.mark.parametrize("mode", ["exclusive", "shared"])


def attach_volume(cluster, mode):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"), mode=mode)
    if mode == "shared":
        cluster.serve("volume", node="other", mode=mode)
    return daemon, daemon.get_uri("volume")


def make_fio_job(uri, pattern, *options):
    options = ["--rw=write", "--size=256k", "--iodepth=16", f"--buffer_pattern={pattern}", *options]
    return ["fio", "--thread", "--name=job", "--ioengine=nbd", f"--uri={uri}", *options]


def has_pattern(uri, pattern):
    command = ["qemu-io", "-r", "-f", "raw", "-c", f"read -P {pattern} 0 4k", uri]
    return subprocess.run(command, capture_output=True).returncode == 0


def write_pattern(cluster, program, uri, pattern):
    image_path = cluster.work_directory / "image"
    image_path.write_bytes(bytes([pattern]) * 65536)
    commands = {
        "fio": make_fio_job(uri, pattern),
        "qemu-img": ["qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", image_path, uri],
        "nbdcopy": ["nbdcopy", image_path, uri],
        "nbdsh": ["/usr/bin/python3", "-m", "nbd", "-u", uri, "-c", f"h.pwrite(b'\\{pattern}' * 4096, 0)"],
    }
    run_program(*commands[program])
    assert has_pattern(uri, pattern)


@all_modes
@pytest.mark.parametrize("program", ["fio", "qemu-img", "nbdcopy", "nbdsh"])
def test_program_can_restore_an_earlier_pattern(cluster, mode, program):
    _, uri = attach_volume(cluster, mode)
    for pattern in (OLD_PATTERN, NEW_PATTERN, OLD_PATTERN):
        write_pattern(cluster, program, uri, pattern)


@pytest.mark.parametrize("kills_daemon", [False, True])
def test_fio_can_restore_the_pattern_of_a_killed_run(cluster, kills_daemon):
    daemon, uri = attach_volume(cluster, "exclusive")
    fio = cluster.spawn("fio", make_fio_job(uri, OLD_PATTERN, "--time_based", "--runtime=600"))
    wait_until(lambda: has_pattern(uri, OLD_PATTERN), "the first write")
    fio.pause()
    assert has_pattern(uri, OLD_PATTERN)  # The last replies arrive meanwhile, and stay unread.
    if kills_daemon:
        daemon.process.kill()
    fio.kill()
    if kills_daemon:
        daemon.start()
    run_program("qemu-io", "-f", "raw", "-c", "read 0 256k", uri)
    for pattern in (NEW_PATTERN, OLD_PATTERN):
        write_pattern(cluster, "fio", uri, pattern)


def read_tcp_table():
    return Path("/proc/thread-self/net/tcp").read_text()


def start_relay(cluster, daemon, program):
    arguments = {
        "socat": [f"TCP-LISTEN:{PORT},bind=127.0.0.1,fork", f"UNIX-CONNECT:{daemon.socket_path}"],
        "nbdkit": ["-f", "-i", "127.0.0.1", "nbd", f"socket={daemon.socket_path}", "export=volume"],
    }
    cluster.spawn(program, [program, *arguments[program]])
    wait_until(lambda: f":{PORT:04X} 00000000:0000 0A" in read_tcp_table(), "the listener")


def start_qemu(exit_stack):
    """Returns a reconnecting qemu-io that has completed its handshake, and reads commands from a pipe."""
    image = f"driver=nbd,server.type=inet,server.host=127.0.0.1,server.port={PORT},export=volume"
    command = ["stdbuf", "-oL", "qemu-io", "--image-opts", f"{image},reconnect-delay=60"]
    qemu = exit_stack.enter_context(
        subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    )
    exit_stack.callback(qemu.kill)
    qemu.stdin.write(b"read 4k 4k\n")
    assert b"at offset" in qemu.stdout.readline()
    return qemu


def reject_with_reset(match):
    run_program("nft", f"insert rule inet loss input tcp {match} tcp flags & rst == 0 reject with tcp reset")


@all_modes
@pytest.mark.parametrize("program", ["socat", "nbdkit"])
@pytest.mark.parametrize("is_half_open", [False, True])
def test_resend_of_qemu_behind_a_relay_replaces_no_write(cluster, exit_stack, mode, program, is_half_open):
    daemon, uri = attach_volume(cluster, mode)
    start_relay(cluster, daemon, program)
    qemu = start_qemu(exit_stack)
    client_port = int(re.search(rf":(\w+) \w+:{PORT:04X} 01 ", read_tcp_table())[1], 16)
    rule = f"type filter hook input priority 0; tcp dport {client_port} tcp flags & rst == 0 drop;"
    run_program("nft", f"table inet loss {{ chain input {{ {rule} }}; }}")
    qemu.stdin.write(b"write -P %d 0 4k\n" % OLD_PATTERN)
    wait_until(lambda: has_pattern(uri, OLD_PATTERN), "the write")
    write_pattern(cluster, "qemu-img", uri, NEW_PATTERN)
    # The next retransmission of QEMU gets a reset. So does that of the relay, unless `is_half_open`.
    if not is_half_open:
        reject_with_reset(f"dport {client_port}")
        wait_until(lambda: f":{client_port:04X} 01 " not in read_tcp_table(), "the reset of the relay")
    reject_with_reset(f"sport {client_port}")
    assert b"write failed: Input/output error" in qemu.communicate(timeout=120)[0]
    assert has_pattern(uri, NEW_PATTERN)


@pytest.mark.parametrize("program", ["socat", "nbdkit"])
@pytest.mark.parametrize("mode", ["exclusive", "shared", "read-only"])
def test_writer_behind_a_relay_gets_one_connection(cluster, mode, program):
    """Linux would resend on a second connection, and the relay could hide the close of the first."""
    daemon, uri = attach_volume(cluster, mode)
    start_relay(cluster, daemon, program)
    assert get_multi_connection_flags(uri) == {True}
    assert get_multi_connection_flags(f"nbd://127.0.0.1:{PORT}/volume") == {mode == "read-only"}


def get_multi_connection_flags(uri):
    """Returns the flags of NBD_OPT_INFO and NBD_OPT_GO."""
    handle = nbd.NBD()
    handle.set_opt_mode(True)
    handle.connect_uri(uri)
    handle.opt_info()
    flags = {handle.can_multi_conn()}
    handle.opt_go()
    flags.add(handle.can_multi_conn())
    handle.shutdown()
    return flags

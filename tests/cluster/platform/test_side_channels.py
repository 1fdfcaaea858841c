"""A blocked log, and peers that read no replies, stop no IO."""

import fcntl
import os
import re
import socket
import struct
from pathlib import Path

from frontend_support import connect_nbd
from harness.machine import wait_until

MIB = 1 << 20


def test_failover_completes_while_standard_error_is_blocked(start_cluster, work_directory):
    cluster = start_cluster(targets=3)
    cluster.create_volume("volume")
    fifo_path, socket_path = work_directory / "stderr.fifo", work_directory / "nbd.sock"
    os.mkfifo(fifo_path)
    with open(fifo_path, "r+b", buffering=0) as fifo:
        fifo.write(bytes(fcntl.fcntl(fifo, fcntl.F_GETPIPE_SZ)))
        command = ["sh", "-c", 'exec "$@" 2>"$0"', fifo_path, cluster.binary_path]
        cluster.kill("manager-1")
        config_path = cluster.directory / "manager-1/config.toml"
        cluster.spawn("manager", [*command, "manager", "run", "--config", config_path])
        server = cluster.spawn("serve", [*command, "serve", "volume", "--nbd", socket_path])
        wait_until(socket_path.exists, "the NBD socket")
        handle = connect_nbd(f"nbd+unix:///volume?socket={socket_path}")
        handle.pwrite(b"a" * 4096, 0)
        cluster.kill(cluster.get_replica_targets("volume")[0])
        handle.pwrite(b"b" * 4096, 0)
        assert handle.pread(4096, 0) == b"b" * 4096
        handle.shutdown()
        assert server.terminate() == 0


def test_nbd_clients_that_read_no_replies_hold_bounded_memory(cluster):
    server = cluster.serve(cluster.create_volume("volume"))
    handle = connect_nbd(server.get_uri())
    handle.pwrite(b"x" * MIB, 0)
    connections = [socket.socket(socket.AF_UNIX) for _ in range(32)]
    for connection in connections:
        connection.connect(str(server.socket_path))
        connection.sendall(struct.pack(">I8sII6s", 3, b"IHAVEOPT", 1, 6, b"volume"))
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, MIB) * 200)
    assert handle.pread(MIB, 0) == b"x" * MIB
    wait_until(lambda: "bytes unread" in server.stderr_path.read_text(), "the stall timeout")
    assert handle.pread(MIB, 0) == b"x" * MIB
    [peak_kib] = re.findall(r"VmHWM:\s+(\d+)", Path(f"/proc/{server.pid}/status").read_text())
    assert int(peak_kib) * 1024 < 1024 * MIB
    for connection in connections:
        connection.close()

"""A new write of QEMU that equals one of an earlier client of nbdkit, with no fault (rule F5)."""

from frontend_support import Daemon, run_program
from resend_support import start_nbd_server

# Together they exceed the 512 requests and 5 s of a resend window.
RETRY_COUNT, RETRY_INTERVAL_MS = 700, 10
LATER_WRITE_COUNT = 600


def test_repeated_write_succeeds_after_the_resend_window(cluster):
    daemon = Daemon(cluster)
    daemon.attach(cluster.create_volume("volume"))
    uri = f"nbd+unix:///volume?socket={start_nbd_server(cluster, daemon, 'nbdkit').socket_path}"

    def run_commands(commands):
        """qemu-io exits with status 1 if any command has failed."""
        command = ["sh", "-c", 'qemu-io --format raw --cache writeback "$0" || true', uri]
        return run_program(*command, input="".join(f"{line}\n" for line in commands))

    later_writes = [f"write -P 9 {4 * (index + 1)}k 4k" for index in range(LATER_WRITE_COUNT)]
    assert run_commands(["write -P 1 0 4k", *later_writes]).count("wrote") == 1 + LATER_WRITE_COUNT
    retries = ["write -P 1 0 4k", f"sleep {RETRY_INTERVAL_MS}"] * RETRY_COUNT
    write_count = run_commands(["read 0 4k", "write -P 2 0 4k", *retries]).count("wrote")
    assert write_count > 1

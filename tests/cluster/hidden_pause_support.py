"""An NVMe export whose daemon can be paused together with its clocks."""

import contextlib
import time
from pathlib import Path

import pytest

from frontend_support import Daemon
from harness.machine import TWINBLOCK, wait_until
from nvme_queue_support import NvmeQueue, get_nvme_endpoint
from pipelined_nbd_support import BLOCK_SIZE, OLD_BLOCK

LIBFAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
# A killed process leaves these files, and libfaketime then misleads a later process with the same id.
STALE_FILE_REMOVAL = ["sh", "-c", 'rm -f /dev/shm/*faketime_s[eh]m_$$ && exec "$@"', "sh"]
WRITE, SET_FEATURES, KEEP_ALIVE_FEATURE = 1, 9, 0x0F
# The controller expires 4 s after its keep-alive timeout.
KEEP_ALIVE_TIMEOUT_MS, PAUSE_SECONDS = 1000, 6


def restart_targets(cluster, target_ids, launcher):
    """Returns their new processes."""
    cluster.kill(*filter(cluster.is_running, target_ids))
    command = [*launcher, TWINBLOCK, "target", "run", "--config"]
    return [cluster.spawn(name, [*command, cluster.directory / name / "config.toml"]) for name in target_ids]


def may_be_reading_clock(process, clock_path):
    """For a stopped process: whether a thread is outside a system call, or clock_path is open."""
    directory = Path(f"/proc/{process.pid}")
    is_in_user_mode = any(path.read_text().startswith("-1 ") for path in directory.glob("task/*/syscall"))
    return is_in_user_mode or clock_path in map(Path.readlink, directory.glob("fd/*"))


def pause_between_clock_reads(process, clock_path):
    """libfaketime reads the real time and then its offset. A pause in between would step the clock back."""

    def try_pause():
        process.pause()
        is_safe = not may_be_reading_clock(process, clock_path)
        if not is_safe:
            process.resume()
        return is_safe

    wait_until(try_pause, "a pause between two clock reads", interval_seconds=0.001)


class PausableExport:
    def __init__(self, cluster, mode, includes_targets=False, daemon_arguments=()):
        self.clock_path = cluster.work_directory / "clock"
        self.clock_path.write_text("+0")
        self.daemon = Daemon(cluster, extra_arguments=daemon_arguments)
        assert self.daemon.process.terminate() == 0
        variables = [f"LD_PRELOAD={LIBFAKETIME}", f"FAKETIME_TIMESTAMP_FILE={self.clock_path}"]
        self.daemon.launcher = [
            *STALE_FILE_REMOVAL,
            "env",
            *variables,
            "FAKETIME_NO_CACHE=1",
            "ASAN_OPTIONS=verify_asan_link_order=0",
        ]
        self.paused_targets = []
        if includes_targets:
            target_ids = cluster.list_process_ids("target")
            self.paused_targets = restart_targets(cluster, target_ids, self.daemon.launcher)
            wait_until(
                lambda: cluster.read_log("manager-1").count(" registered at ") >= 2 * len(target_ids),
                "the registration of the restarted targets",
            )
        self.daemon.start()
        self.export = self.daemon.attach(cluster.create_volume("volume", fence_timeout="5m"), mode=mode)

    def connect_host(self, keep_alive_timeout_ms=KEEP_ALIVE_TIMEOUT_MS, writes_first=True):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr("queues.HOST_NQN", self.export["host_nqn"])
            self.admin_queue = NvmeQueue(*get_nvme_endpoint(self.export), 0, 0xFFFF)
            self.queue = self.admin_queue.connect_io_queue()
        if writes_first:
            assert self.queue.write(0, bytes(BLOCK_SIZE))[0] == "ok"
        dwords = (KEEP_ALIVE_FEATURE, keep_alive_timeout_ms, 0)
        assert self.admin_queue.execute_command(SET_FEATURES, dwords)[0] == "ok"

    @contextlib.contextmanager
    def pause_machine(self, seconds=PAUSE_SECONDS):
        """The body runs at the end of the pause."""
        processes = [self.daemon.process, *self.paused_targets]
        for process in processes:
            pause_between_clock_reads(process, self.clock_path)
        start_time = time.monotonic()
        time.sleep(seconds)
        yield
        self.clock_path.with_suffix(".new").write_text(f"-{time.monotonic() - start_time - 0.05:.3f}")
        self.clock_path.with_suffix(".new").rename(self.clock_path)
        for process in processes:
            process.resume()

    @contextlib.contextmanager
    def send_command(self, opcode, dwords, data):
        """Waits at the end until the daemon has answered or closed the queue."""
        with self.queue.open_request() as command_id:
            yield lambda: self.queue.send_bytes(self.queue.encode_command(command_id, opcode, dwords, data))
            with contextlib.suppress(ConnectionError):
                self.queue.wait_for_completion(command_id)

    def send_old_write(self):
        return self.send_command(WRITE, self.queue.encode_range(0, BLOCK_SIZE), OLD_BLOCK)

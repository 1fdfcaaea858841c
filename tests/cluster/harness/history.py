"""Recorded client load, and the checks that follow every fault."""

import collections
import json
import struct

from harness.cluster import format_flags
from harness.machine import get_stall_limit_seconds, scale_load, wait_until


# See src/tools/history/history_file.cpp.
Record = collections.namedtuple("Record", "type invoke_ns response_ns kind outcome")
RECORD_FORMAT = struct.Struct("<Q24xqq72xBB6x")
UNUSED_RECORD, OPERATION_RECORD = 0, 2
READ_KIND = 0
OK_OUTCOME, FAILED_OUTCOME = 1, 3


class Recorder:
    """A running `twinblock history record`."""

    def __init__(self, process, node, host, path):
        self.process, self.node, self.host, self.path = process, node, host, path

    def read_records(self):
        records = map(Record._make, RECORD_FORMAT.iter_unpack(self.path.read_bytes()))
        return [record for record in records if record.type != UNUSED_RECORD]

    def wait_for_writes(self):
        """Waits until enough block writes that started after this call are acknowledged."""
        first_index, expected_count = len(self.read_records()), scale_load(2000, minimum=100)

        def count_writes():
            self.process.assert_running()
            return sum(
                record.type == OPERATION_RECORD and record.kind != READ_KIND and record.outcome == OK_OUTCOME
                for record in self.read_records()[first_index:]
            )

        wait_until(
            lambda: count_writes() >= expected_count,
            f"{expected_count} writes of {self.node}",
            interval_seconds=0.2,
        )

    def wait_until_fenced(self):
        def has_logged_fence():
            exit_status = self.process.popen.poll()
            is_logged = "fenced" in self.process.stderr_path.read_text()
            assert is_logged or exit_status is None, f"{self.node} exited with status {exit_status}"
            return is_logged

        wait_until(has_logged_fence, f"{self.node} to learn of its fence")

    def stop(self):
        """Ends the load, detaches, and returns the JSON summary."""
        exit_status = self.process.terminate()
        assert exit_status == 0, self.process.stderr_path.read_text()[-2000:]
        return json.loads(self.process.stdout_path.read_text())

    def stop_without_fence(self, stall_goal_seconds=10):
        summary = self.stop()
        del summary["nodes"]
        print(f"{self.node}: {summary}")
        assert summary["writes"] > 0 and summary["fenced_attachments"] == 0, summary
        assert summary["longest_stall_ms"] <= 1000 * get_stall_limit_seconds(stall_goal_seconds), summary
        return summary

    def stop_without_errors(self, stall_goal_seconds=10):
        summary = self.stop_without_fence(stall_goal_seconds)
        assert summary["error_count"] == 0, summary
        return summary

    def stop_after_lock_loss(self, start_ns, end_ns):
        """Like stop_without_errors, for a restart of all replicas between two values of time.monotonic_ns().

        A shared write that was in progress then may fail with an unknown outcome (L4, L8).
        """
        summary = self.stop_without_fence()
        if summary["error_count"] > 0:
            assert summary["errors"] == {"IO error": summary["error_count"]}, summary
            assert "the outcome of the write is unknown" in summary["last_error"], summary
        for record in self.read_records():
            if record.type == OPERATION_RECORD and record.outcome == FAILED_OUTCOME:
                assert record.kind != READ_KIND, record
                assert record.invoke_ns < end_ns and record.response_ns > start_ns, record
        return summary


class History:
    """All recordings of some volumes, which must start zeroed."""

    def __init__(self, cluster, *volume_names, block_count=1024):
        self.cluster, self.volume_names, self.block_count = cluster, volume_names, block_count
        self.paths = []

    def create_path(self):
        self.paths.append(self.cluster.work_directory / f"{next(self.cluster.name_counter)}.history")
        return self.paths[-1]

    def start_recorder(self, node, **options):
        """Takes the options of `history record`, and returns once all nodes are attached.

        Each recorder has its own source address, `host`. The default rate, per attachment, suits a few nodes.
        """
        path = self.create_path()
        host, ready_path = "127.4.{}.{}".format(*divmod(int(path.stem), 256)), path.with_suffix(".ready")
        options = {"blocks": self.block_count, "rate": scale_load(1000, minimum=100), **options}
        flags = format_flags(
            {"node": node, "output": path, "ready_file": ready_path, "json": True, **options}
        )
        process = self.cluster.spawn(
            node, [self.cluster.binary_path, "history", "record", *self.volume_names, *flags], host
        )
        wait_until(lambda: process.assert_running() or ready_path.exists(), f"the attachments of {node}")
        return Recorder(process, node, host, path)

    def fence(self, node):
        for volume_name in self.volume_names:
            self.cluster.run("history", "fence", volume_name, node=node, output=self.create_path())

    def read_back(self, check=True):
        """Records one read of every block."""
        options = {
            "node": "reader",
            "output": self.create_path(),
            "blocks": self.block_count,
            "read_back": True,
        }
        return self.cluster.run_json("history", "record", *self.volume_names, check=check, **options)

    def check_linearizability(self):
        report = self.cluster.run_json("history", "check", *self.paths)
        assert report["verdict"] == "ok" and report["operations"] > 0, report
        return report

    def check(self):
        """Compares the copies before the final read, because a read repairs."""
        self.cluster.wait_until_healthy()
        for volume_name in self.volume_names:
            self.cluster.verify_volume(volume_name)
        self.read_back()
        return self.check_linearizability()

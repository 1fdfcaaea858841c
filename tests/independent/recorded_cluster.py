"""A local cluster with recorders, and the steps that all scenarios share."""

import contextlib
import itertools
import json
import os
import sys
import time
from pathlib import Path

from harness.machine import wait_until

from clients import fence_node
from recorder import Record

INTERFACES = ("library", "nbd", "nvme")


class RecordedCluster:
    """A subclass sets these attributes, and defines run_steps(random_seconds, generator)."""

    volume_names: list  # Includes "shared".
    cluster_options: dict

    def __init__(self, cluster):
        self.cluster, self.recorders, self.hosts = cluster, {}, {}
        self.record = Record(self.get_record_path("faults"))
        self.reader_interfaces = itertools.cycle(INTERFACES)
        self.sector_sizes = itertools.cycle([512, 4096])
        self.start_time = time.time()

    def create_volume(self, name, size, **options):
        return self.cluster.create_volume(name, size, sector_size=next(self.sector_sizes), **options)

    def get_record_path(self, node_name):
        return self.cluster.work_directory / f"{node_name}.jsonl"

    def start_recorder(self, volume_name, node_name, interface, mode, *flags):
        self.hosts[node_name] = f"127.4.0.{len(self.hosts) + 1}"
        command = [sys.executable, Path(__file__).with_name("recorder.py"), volume_name, node_name]
        command += [interface, mode, self.get_record_path(node_name), *flags]
        self.recorders[node_name] = self.cluster.spawn(node_name, command, self.hosts[node_name])

    def read_complete_events(self, node_name):
        path = self.get_record_path(node_name)
        return map(json.loads, path.read_text().split("\n")[:-1] if path.exists() else [])

    def get_client_pid(self, node_name):
        return [event["pid"] for event in self.read_complete_events(node_name) if "pid" in event][-1]

    def wait_for_progress(self):
        """Waits until every running recorder has completed a request that began after this call."""
        start = time.time()

        def has_progress(node_name):
            with contextlib.suppress(FileNotFoundError), open(self.get_record_path(node_name)) as record_file:
                record_file.seek(max(0, os.fstat(record_file.fileno()).st_size - 32768))
                events = map(json.loads, record_file.read().split("\n")[1:-1])
                return any(event.get("status") == "ok" and event["start"] > start for event in events)

        for node_name in self.recorders:
            if not node_name.startswith("paused"):
                wait_until(lambda: has_progress(node_name), f"a successful request of {node_name}")

    @contextlib.contextmanager
    def record_fault(self, description):
        start = time.time()
        print(f"{type(self).__name__} {start - self.start_time:5.1f} s: {description}", flush=True)
        yield
        self.record.append_event("fault", start, description=description)
        self.wait_for_progress()
        self.cluster.wait_until_healthy()

    def fence_node(self, volume_name, node_name):
        assert fence_node(self.record, volume_name, node_name), f"the fence of {node_name} failed"

    def wait_for_recorders(self, node_names):
        for node_name in list(node_names):
            recorder = self.recorders.pop(node_name)
            assert recorder.wait(120) == 0, f"{node_name}: {recorder.stderr_path.read_text()[-2000:]}"

    def read_volumes(self, label, volume_names=None):
        volume_names = volume_names or self.volume_names
        for volume_name in volume_names:
            node_name, interface = f"{label}-{volume_name}", next(self.reader_interfaces)
            self.start_recorder(volume_name, node_name, interface, "read-only", "--read-back")
        next(self.reader_interfaces)  # The next call reads each volume through another interface.
        self.wait_for_recorders(f"{label}-{volume_name}" for volume_name in volume_names)

    def stop_recorders(self, node_names):
        for node_name in node_names:
            self.recorders[node_name].popen.terminate()
        self.wait_for_recorders(node_names)

    def verify_volumes(self):
        self.cluster.wait_until_healthy()
        for volume_name in self.volume_names:
            start, result = time.time(), self.cluster.run("volume", "verify", volume_name, check=False)
            fields = {"status": result.returncode, "output": result.stdout + result.stderr}
            self.record.append_event("verify", start, volume=volume_name, **fields)

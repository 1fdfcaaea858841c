"""Injects faults into a local cluster under recorded load, and checks the record. Requires root."""

import argparse
import contextlib
import itertools
import json
import os
import random
import signal
import sys
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.machine import create_work_directory, wait_until
from harness.network import enter_network_namespace

from checker import load_events, report_violations
from clients import fence_node
from mutations import check_mutations
from queues import SECTOR_SIZE
from reconnects import ReconnectingClient
from recorder import VOLUME_SIZE, Record

INTERFACES = ("library", "nbd", "nvme")
SHARED_VOLUMES = {"shared": 2, "triple": 3}  # name: number of copies
VOLUME_NAMES = [*SHARED_VOLUMES, "reserved", *(f"exclusive-{interface}" for interface in INTERFACES)]
CLIENT_PAUSE_SECONDS = 30
# The drives are much smaller than the volumes, so that their zones are reused.
OVERCOMMIT = 100
PREALLOCATED_TARGET_IDS = ("target-1", "target-2")


def corrupt_sectors(drive_path, tags):
    """Changes one byte of each sector in the file that begins with one of `tags`. Returns their number."""
    prefixes, sector_count, offset = {tag.to_bytes(8, "little") for tag in tags if tag > 0}, 0, 0
    with open(drive_path, "r+b", buffering=0) as drive:
        while True:
            try:
                offset = drive.seek(offset, os.SEEK_DATA)
            except OSError:  # Only a hole remains.
                return sector_count
            data = drive.read(1 << 20)
            for position in range(0, len(data), SECTOR_SIZE):
                if data[position : position + 8] in prefixes:
                    os.pwrite(drive.fileno(), bytes([data[position + 8] ^ 1]), offset + position + 8)
                    sector_count += 1
            offset += len(data)


class Scenario:
    def __init__(self, cluster):
        self.cluster, self.recorders, self.hosts = cluster, {}, {}
        self.record = Record(self.get_record_path("faults"))
        self.reader_interfaces = itertools.cycle(INTERFACES)
        self.start_time = time.time()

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
        print(f"{start - self.start_time:5.1f} s: {description}", flush=True)
        yield
        self.record.append_event("fault", start, description=description)
        self.wait_for_progress()
        self.cluster.wait_until_healthy()

    def fence_node(self, volume_name, node_name):
        assert fence_node(self.record, volume_name, node_name), f"the fence of {node_name} failed"

    def preallocate_drives(self):
        self.cluster.kill(*PREALLOCATED_TARGET_IDS)
        for path in map(self.cluster.get_drive_path, PREALLOCATED_TARGET_IDS):
            with open(path, "r+b") as drive:
                os.posix_fallocate(drive.fileno(), 0, path.stat().st_size)
        self.cluster.start()
        self.cluster.wait_until_healthy()

    def start_load(self):
        for volume_name in VOLUME_NAMES:
            self.cluster.create_volume(volume_name, VOLUME_SIZE, copies=SHARED_VOLUMES.get(volume_name, 2))
        for interface in INTERFACES:
            for volume_name in SHARED_VOLUMES:
                self.start_recorder(volume_name, f"{volume_name}-{interface}", interface, "shared")
            self.start_recorder("shared", f"paused-shared-{interface}", interface, "shared", "--once")
            volume_name = f"exclusive-{interface}"
            self.start_recorder(volume_name, f"paused-{volume_name}", interface, "exclusive", "--once")
            self.start_recorder(volume_name, f"reader-{interface}", interface, "read-only", "--threads=2")
        self.wait_for_progress()
        time.sleep(2)

    @contextlib.contextmanager
    def pause_and_fence_clients(self):
        """The packets of the clients are dropped first, so that their last writes arrive after the fence."""
        node_names = [name for name in self.recorders if name.startswith("paused")]
        pids, start = list(map(self.get_client_pid, node_names)), time.time()
        self.cluster.network.cut([self.hosts[name] for name in node_names[:4]])
        time.sleep(0.1)
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        for interface in INTERFACES:
            self.fence_node("shared", f"paused-shared-{interface}")
            volume_name = f"exclusive-{interface}"
            self.start_recorder(volume_name, f"successor-{interface}", interface, "exclusive", "--preempt")
        self.wait_for_progress()
        self.cluster.network.heal()
        yield
        time.sleep(max(0, start + CLIENT_PAUSE_SECONDS - time.time()))
        for name, pid in zip(node_names, pids):
            os.kill(pid, signal.SIGCONT)
            self.record.append_event("pause", start, node=name)
        self.wait_for_recorders(node_names)

    def release_writes_after_fence(self):
        """Nobody else writes these volumes, so a write that lands after its fence stays visible."""
        names = [self.cluster.create_volume(f"stale-{interface}", VOLUME_SIZE) for interface in INTERFACES]
        for name, interface in zip(names, INTERFACES):
            flags = ["--once", "--threads=16", "--interval-seconds=0.03"]
            self.start_recorder(name, name, interface, "exclusive", *flags)
        self.wait_for_progress()
        with self.record_fault("hold writes in the network until after their fence"):
            self.cluster.network.cut([self.hosts[name] for name in names])
            for name in names:
                self.fence_node(name, name)
            self.read_volumes("fenced", names)
            self.cluster.network.heal()
            self.wait_for_recorders(names)
        self.read_volumes("released", names)

    def reserve_volume(self):
        """The writes of the other nodes are held in the network until the reservation has been reported."""
        node_names = [f"unregistered-{interface}" for interface in INTERFACES]
        for name, interface in zip(node_names, INTERFACES):
            self.start_recorder("reserved", name, interface, "shared", "--once")
        self.wait_for_progress()
        with self.record_fault("reserve a volume against three writers"):
            self.cluster.network.cut([self.hosts[name] for name in node_names])
            self.start_recorder("reserved", "holder", "library", "shared", "--reserve", "--once")
            wait_until(lambda: len(list(self.read_complete_events("holder"))) > 100, "IO of the holder")
            self.cluster.network.heal()
            self.wait_for_recorders(node_names)  # Each exits after consecutive errors.
            self.recorders["holder"].popen.terminate()
            self.wait_for_recorders(["holder"])

    def abandon_connections(self):
        for interface in ("nbd", "nvme"):
            name = self.cluster.create_volume(f"reconnect-{interface}", "64M")
            with self.record_fault(f"abandon {interface} connections with unanswered writes"):
                ReconnectingClient(self.cluster, name, interface, self.get_record_path(name)).run_reconnects()

    def inject_target_faults(self):
        cluster, network = self.cluster, self.cluster.network
        with self.record_fault("kill target-1"):
            cluster.kill("target-1")
            time.sleep(2)
            cluster.start()
        with self.record_fault("freeze target-2"):
            cluster.pause("target-2")
            time.sleep(4)
            cluster.resume("target-2")
        for description, hosts, one_way in [
            ("isolate target-3", ["0.0.0.0/0"], False),
            ("cut target-3 from the managers", ["127.1.0.0/16"], False),
            ("drop the replies of target-3 to one client", [self.hosts["shared-nbd"]], True),
        ]:
            with self.record_fault(description):
                network.cut([cluster.get_host("target-3")], hosts, one_way)
                time.sleep(4)
                network.heal()
        with self.record_fault("replace the drive of target-4 by a blank drive"):
            cluster.kill("target-4")
            drive_path = cluster.get_drive_path("target-4")
            size_bytes = drive_path.stat().st_size
            drive_path.unlink()
            (config_path,) = drive_path.parent.glob("*.toml")
            cluster.run("drive", "format", drive_path, config=config_path, size=size_bytes)
            cluster.start()

    def pause_clients(self, node_names, seconds):
        pids, start = list(map(self.get_client_pid, node_names)), time.time()
        for signal_number, delay_seconds in [(signal.SIGSTOP, seconds), (signal.SIGCONT, 0)]:
            for pid in pids:
                with contextlib.suppress(ProcessLookupError):  # The recorder is replacing a failed serve.
                    os.kill(pid, signal_number)
            time.sleep(delay_seconds)
        for name in node_names:
            self.record.append_event("pause", start, node=name)

    def inject_random_faults(self, seconds, generator):
        """Overlaps up to 3 faults, and begins the next round without waiting for recovery."""
        cluster, deadline = self.cluster, time.time() + seconds
        server_ids = cluster.list_process_ids("target") * 3 + cluster.list_process_ids("manager")
        shared_nodes = [name for name in self.recorders if name.split("-")[0] in SHARED_VOLUMES]
        while time.time() < deadline:
            paused_ids = []
            for process_id in dict.fromkeys(generator.sample(server_ids, generator.randint(1, 3))):
                start, node_name = time.time(), generator.choice(shared_nodes)
                fault = generator.choice(["kill", "kill", "freeze", "cut", "cut client", "pause client"])
                if fault == "kill":
                    cluster.kill(process_id)
                elif fault == "freeze":
                    cluster.pause(process_id)
                    paused_ids.append(process_id)
                elif fault == "pause client":
                    self.pause_clients([node_name], generator.choice([0.2, 1.5, 6]))
                else:
                    peer = generator.choice(["0.0.0.0/0", "127.1.0.0/16", "127.3.0.0/16", "127.4.0.0/16"])
                    peer = self.hosts[node_name] if fault == "cut client" else peer
                    hosts = generator.sample([[cluster.get_host(process_id)], [peer]], 2)
                    cluster.network.cut(*hosts, one_way=generator.random() < 0.5)
                self.record.append_event("fault", start, description=f"{fault} {process_id} {node_name}")
                time.sleep(generator.choice([0, 0.05, 0.5, 1.5]))
            cluster.network.heal()
            cluster.resume(*paused_ids)
            cluster.start()
            if generator.random() < 0.3:
                node_name = generator.choice(shared_nodes)
                fence_node(self.record, node_name.split("-")[0], node_name)
            time.sleep(generator.random())
        self.wait_for_progress()

    def inject_client_faults(self):
        cluster, node_names = self.cluster, [f"successor-{interface}" for interface in INTERFACES]
        shared_nodes = [f"triple-{interface}" for interface in INTERFACES]
        with self.record_fault("pause exclusive and shared clients without a fence"):
            start = time.time()
            self.pause_clients(node_names + shared_nodes, 11)
            end = time.time()
        for name in shared_nodes:
            events = list(self.read_complete_events(name))
            paused_ids = {event.get("attachment") for event in events if event["end"] < start}
            assert not any(
                event.get("status") == "ok" and event["start"] > end and event["attachment"] in paused_ids
                for event in events
            ), f"{name} was not fenced by its pause"
        with self.record_fault("restart serve processes as planned, and resize a volume"):
            for name in ("successor-nbd", "successor-nvme", "shared-nbd", "shared-nvme"):
                os.kill(self.get_client_pid(name), signal.SIGUSR1)
            cluster.run("volume", "resize", "shared", size="1280M")
        for name in node_names:
            events = [event for event in self.read_complete_events(name) if event["kind"] != "pause"]
            statuses = {event.get("status") for event in events if event["end"] > start}
            assert statuses <= {"ok", "miscompare"}, f"{name} did not resume unharmed: {statuses}"

    def inject_cluster_faults(self):
        cluster = self.cluster
        with self.record_fault("kill all managers"):
            cluster.kill(*cluster.list_process_ids("manager"))
            self.wait_for_progress()
            cluster.start()
        with self.record_fault("fence running clients, and kill a serve process"):
            for interface in INTERFACES:
                self.fence_node("shared", f"shared-{interface}")
            os.kill(self.get_client_pid("triple-nbd"), signal.SIGKILL)
        with self.record_fault("kill the leader and target-2"):
            cluster.kill(cluster.get_leader(), "target-2")
            time.sleep(5)
            cluster.start()
        with self.record_fault("kill the whole cluster for longer than the IO timeout"):
            cluster.kill(*cluster.list_process_ids())
            time.sleep(11)
            cluster.start()

    def wait_for_recorders(self, node_names):
        for node_name in list(node_names):
            recorder = self.recorders.pop(node_name)
            assert recorder.wait(120) == 0, f"{node_name}: {recorder.stderr_path.read_text()[-2000:]}"

    def read_volumes(self, label, volume_names=VOLUME_NAMES):
        for volume_name in volume_names:
            node_name, interface = f"{label}-{volume_name}", next(self.reader_interfaces)
            self.start_recorder(volume_name, node_name, interface, "read-only", "--read-back")
        next(self.reader_interfaces)  # The next call reads each volume through another interface.
        self.wait_for_recorders(f"{label}-{volume_name}" for volume_name in volume_names)

    def compare_copies(self):
        """Uses `volume verify`, and then reads every block without each target in turn."""
        for recorder in self.recorders.values():
            recorder.popen.terminate()
        self.wait_for_recorders(self.recorders)
        self.cluster.wait_until_healthy()
        for volume_name in VOLUME_NAMES:
            start, result = time.time(), self.cluster.run("volume", "verify", volume_name, check=False)
            fields = {"status": result.returncode, "output": result.stdout + result.stderr}
            self.record.append_event("verify", start, volume=volume_name, **fields)
        for target_id in self.cluster.list_process_ids("target"):
            with self.record_fault(f"read every block without {target_id}"):
                self.cluster.kill(target_id)
                self.read_volumes(f"without-{target_id}")
                self.cluster.start()

    def inject_bit_rot(self):
        """Corrupts the current data of all volumes on one target, and reads it."""
        target_id = self.cluster.get_replica_targets("shared")[0]
        events = [self.read_complete_events(f"without-target-1-{name}") for name in VOLUME_NAMES]
        tags = {tag for event in itertools.chain(*events) for tag in event.get("tags", ())}
        sector_count = corrupt_sectors(self.cluster.get_drive_path(target_id), tags)
        print(f"corrupted {sector_count} sectors on {target_id}", flush=True)
        assert sector_count > 0
        self.read_volumes("corrupted")


def run_scenario(options):
    with create_work_directory() as work_directory, enter_network_namespace() as network:
        with contextlib.closing(Cluster(work_directory, network)) as cluster:
            os.environ.update(cluster.get_environment())
            settings = {"drive_size": options.drive_size, "no_encrypt": options.no_encrypt}
            cluster.start(managers=3, targets=4, overcommit=OVERCOMMIT, **settings)
            scenario = Scenario(cluster)
            scenario.preallocate_drives()
            scenario.start_load()
            with scenario.pause_and_fence_clients():
                scenario.inject_target_faults()
            scenario.release_writes_after_fence()
            scenario.reserve_volume()
            scenario.abandon_connections()
            scenario.inject_client_faults()
            scenario.inject_cluster_faults()
            scenario.inject_random_faults(options.random_seconds, random.Random(options.seed))
            scenario.compare_copies()
            scenario.inject_bit_rot()
        events = load_events(sorted(work_directory.glob("*.jsonl")))
        if report_violations(events):
            print("Set TWINBLOCK_KEEP_FILES=1 to keep the records and logs in", work_directory)
            return 1
        check_mutations(events, "shared")
        return 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--random-seconds", type=float, default=10, help="duration of the random faults")
    parser.add_argument("--seed", type=int, default=1, help="of the random faults")
    parser.add_argument("--drive-size", default="512M", help="of each target's drive")
    parser.add_argument("--no-encrypt", action="store_true", help="send block data in plain text")
    sys.exit(run_scenario(parser.parse_args()))

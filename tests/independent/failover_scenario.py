"""Kills, pauses, network cuts and fences."""

import contextlib
import itertools
import os
import signal
import time

from harness.machine import wait_until

from clients import fence_node
from drive_files import corrupt_sectors
from reconnects import ReconnectingClient
from recorded_cluster import INTERFACES, RecordedCluster
from recorder import VOLUME_SIZE

SHARED_VOLUMES = {"shared": 2, "triple": 3}  # name: number of copies
VOLUME_NAMES = [*SHARED_VOLUMES, "reserved", *(f"exclusive-{interface}" for interface in INTERFACES)]
CLIENT_PAUSE_SECONDS = 30
# The clients are paused during that step, and a recorder exits after 90 s without a reply.
MAX_REBUILD_SECONDS = 45
PREALLOCATED_TARGET_IDS = ("target-1", "target-2")


class FailoverScenario(RecordedCluster):
    volume_names = VOLUME_NAMES
    cluster_options = {"managers": 3, "targets": 4}

    def preallocate_drives(self):
        self.cluster.kill(*PREALLOCATED_TARGET_IDS)
        for path in map(self.cluster.get_drive_path, PREALLOCATED_TARGET_IDS):
            with open(path, "r+b") as drive:
                os.posix_fallocate(drive.fileno(), 0, path.stat().st_size)
        self.cluster.start()
        self.cluster.wait_until_healthy()

    def start_load(self):
        for volume_name in VOLUME_NAMES:
            self.create_volume(volume_name, VOLUME_SIZE, copies=SHARED_VOLUMES.get(volume_name, 2))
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
        names = [self.create_volume(f"stale-{interface}", VOLUME_SIZE) for interface in INTERFACES]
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
            self.stop_recorders(["holder"])

    def abandon_connections(self):
        for interface in ("nbd", "nvme"):
            name = self.create_volume(f"reconnect-{interface}", "64M")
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
        start = time.monotonic()
        with self.record_fault("replace the drive of target-4 by a blank drive"):
            cluster.kill("target-4")
            drive_path = cluster.get_drive_path("target-4")
            size_bytes = drive_path.stat().st_size
            drive_path.unlink()
            (config_path,) = drive_path.parent.glob("*.toml")
            cluster.run("drive", "format", drive_path, config=config_path, size=size_bytes)
            cluster.start()
        duration_seconds = time.monotonic() - start
        assert (
            duration_seconds < MAX_REBUILD_SECONDS
        ), f"the rebuild of target-4 took {duration_seconds:.1f} s"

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

    def compare_copies(self):
        """Uses `volume verify`, and then reads every block without each target in turn."""
        self.stop_recorders(self.recorders)
        self.verify_volumes()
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

    def run_steps(self, random_seconds, generator):
        self.preallocate_drives()
        self.start_load()
        with self.pause_and_fence_clients():
            self.inject_target_faults()
        self.release_writes_after_fence()
        self.reserve_volume()
        self.abandon_connections()
        self.inject_client_faults()
        self.inject_cluster_faults()
        self.inject_random_faults(random_seconds, generator)
        self.compare_copies()
        self.inject_bit_rot()

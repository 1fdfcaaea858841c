"""Slow targets, partial partitions, moves, copy-count changes and overload, with no repair command."""

import contextlib
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness.filtered_drive import FilteredDrive
from harness.machine import wait_until
from harness.network import enter_mount_namespace

from checker import REQUEST_KINDS
from clients import attach_volume
from recorded_cluster import INTERFACES, RecordedCluster

MIB = 1 << 20
# Unrecorded data above the recorders' 1 GiB lengthens each copy of the volume "shared".
PADDING_OFFSETS = range(1024 * MIB, 1088 * MIB, MIB)
COPY_RATE_LIMIT = "2 mbytes/second"
TARGET_SUBNET, NODE_SUBNET = "127.3.0.0/16", "127.4.0.0/16"
# Far below the heartbeat timeout, so that the target counts as slow and not as dead.
STUTTER_PAUSE_SECONDS, STUTTER_RUN_SECONDS = 0.1, 0.025
# An automatic salvage starts 2 s after the loss of the mirror.
MIRROR_DELAYS_SECONDS = (1.9, 2.3, 4)
# Longer than both timeouts of an automatic fence.
FLOOD_SECONDS = 9
FLOOD_FLAGS = (
    "--clients 1 --nodes 40 --volumes 40 --volume-size 4M --no-prefill --distribution uniform "
    "--block-size 128K --queue-depth 16 --seconds 600 --warmup 0"
).split()


def write_padding(volume_name, offsets):
    attachment = attach_volume("nbd", volume_name, "padding", "exclusive", False)
    try:
        queue = attachment.open_queue()
        assert {queue.write(offset, b"p" * MIB)[0] for offset in offsets} == {"ok"}
    finally:
        attachment.detach()


class EvictionScenario(RecordedCluster):
    volume_names = ["shared", "exclusive"]
    cluster_options = {"targets": 5, "groups_per_volume": 1, "drive_size": "384M"}

    def start_load(self):
        for volume_name in self.volume_names:
            self.create_volume(volume_name, PADDING_OFFSETS.stop)
        write_padding("shared", PADDING_OFFSETS)
        for interface in INTERFACES:
            self.start_recorder("shared", f"shared-{interface}", interface, "shared", "--threads=3")
        self.start_recorder("exclusive", "exclusive-library", "library", "exclusive", "--threads=3")
        self.wait_for_progress()

    def get_replica_states(self):
        (group,) = self.cluster.show_volume("shared")["groups"]
        return {replica["target"]: replica["state"] for replica in group["replicas"]}

    def get_drive_states(self):
        return {target["id"]: target["drives"][0]["state"] for target in self.cluster.get_status()["targets"]}

    def get_epochs(self):
        return [self.cluster.show_volume(name)["groups"][0]["epoch"] for name in self.volume_names]

    def wait_for_replicas(self, copy_count):
        """Returns their target ids."""

        def list_complete_replicas():
            states = self.get_replica_states()
            return list(states.values()) == ["in_sync"] * copy_count and list(states)

        return wait_until(list_complete_replicas, f"exactly {copy_count} replicas, all in_sync")

    def wait_for_all_drives(self):
        def are_all_up():
            targets = self.cluster.get_status()["targets"]
            return all(target["state"] == target["drives"][0]["state"] == "up" for target in targets)

        wait_until(are_all_up, "the end of every exclusion and probation", 120, 0.5)
        self.cluster.wait_until_healthy()

    @contextlib.contextmanager
    def forbid_request_errors(self):
        self.wait_for_progress()
        start = time.time()
        yield
        self.wait_for_progress()
        for event in itertools.chain(*map(self.read_complete_events, self.recorders)):
            if event["kind"] in REQUEST_KINDS and event["start"] > start:
                assert event["status"] in ("ok", "miscompare"), f"a request failed: {event}"

    @contextlib.contextmanager
    def stutter_target(self, target_id):
        stop_event = threading.Event()

        def pause_repeatedly():
            while not stop_event.wait(STUTTER_RUN_SECONDS):
                self.cluster.pause(target_id)
                stop_event.wait(STUTTER_PAUSE_SECONDS)
                self.cluster.resume(target_id)

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(pause_repeatedly)
            try:
                yield
            finally:
                stop_event.set()
            future.result()

    @contextlib.contextmanager
    def evict_replica(self, description):
        """Yields the id of the healthy mirror, whose rate limit makes the copy take about 30 s."""
        self.wait_for_all_drives()
        slow_id, mirror_id = self.wait_for_replicas(2)
        with self.record_fault(f"stutter {slow_id}, and kill its mirror {mirror_id} {description}"):
            self.cluster.network.run_nft(
                "add chain ip faults input { type filter hook input priority 0; }",
                f"add rule ip faults input ip saddr {self.cluster.get_host(mirror_id)} "
                f"ip daddr {TARGET_SUBNET} meta length > 16384 limit rate over {COPY_RATE_LIMIT} drop",
            )
            with self.stutter_target(slow_id):
                wait_until(lambda: self.get_drive_states()[slow_id] == "slow", f"the eviction of {slow_id}")
                self.cluster.wait_until_removed(slow_id, "shared")
                yield mirror_id
            self.cluster.network.heal()
            self.cluster.start()

    def kill_last_complete_replica(self, mirror_id):
        states = self.get_replica_states()
        self.cluster.kill(mirror_id)
        assert [name for name in states if states[name] == "in_sync"] == [mirror_id], states

    def lose_mirror_during_copy(self):
        """The replacement copies the unsettled blocks first, so it has them before a part of the padding."""
        with self.evict_replica("during the copy") as mirror_id:
            wait_until(
                lambda: self.cluster.get_status()["rebuild"]["copied_bytes"] >= 16 * MIB,
                "16 MiB of the copy",
                interval_seconds=0.25,
            )
            self.kill_last_complete_replica(mirror_id)
            self.wait_for_progress()
            self.read_volumes("salvaged")
            self.cluster.wait_until_healthy()

    def lose_mirror_at_eviction(self, generator):
        """The group may have to wait for the mirror, whose return races with an automatic salvage."""
        with self.evict_replica("at the eviction") as mirror_id:
            self.kill_last_complete_replica(mirror_id)
            time.sleep(generator.choice(MIRROR_DELAYS_SECONDS))
        self.read_volumes("returned")

    def fence_with_mirrors_cut(self):
        self.start_recorder("shared", "partitioned", "library", "shared", "--once")
        self.wait_for_progress()
        first_host, second_host = map(self.cluster.get_host, self.wait_for_replicas(2))
        with self.record_fault("cut a replica from its mirror and from one writer, and fence that writer"):
            self.cluster.network.cut([first_host, self.hosts["partitioned"]], [second_host])
            self.fence_node("shared", "partitioned")
            self.read_volumes("mirrors-cut")
            self.cluster.network.heal()
            self.wait_for_recorders(["partitioned"])

    def cut_replicas_from_nodes(self):
        self.wait_for_all_drives()
        target_ids = self.wait_for_replicas(2)
        with self.record_fault(f"cut both replicas {target_ids} from all nodes"):
            self.cluster.network.cut(map(self.cluster.get_host, target_ids), [NODE_SUBNET])
            self.wait_for_progress()
            self.read_volumes("nodes-cut")
            self.cluster.network.heal()

    def change_copy_count(self):
        original_ids = self.wait_for_replicas(2)
        with self.forbid_request_errors(), self.record_fault("raise the copy count to 3"):
            self.cluster.run("volume", "update", "shared", copies=3)
            self.cluster.run("volume", "update", "exclusive", copies=3)
            self.cluster.wait_until_healthy()
            states = self.get_replica_states()
            assert list(states.values()) == ["in_sync"] * 3, f"`cluster wait` returned with {states}"
        with self.record_fault(f"kill the original replicas {original_ids}"):
            self.cluster.kill(*original_ids)
            self.wait_for_progress()
            self.read_volumes("third-copy")
            self.cluster.start()
        with self.forbid_request_errors(), self.record_fault("lower the copy count to 2"):
            for volume_name in self.volume_names:
                self.cluster.run("volume", "update", volume_name, copies=2)
            self.wait_for_replicas(2)

    def fill_replica_drive(self):
        """Each filler is smaller than the volume "shared", and the largest group moves first."""
        target_id = self.cluster.get_replica_targets("shared")[0]
        names, filled_names = [], []
        while len(filled_names) < 3:
            names.append(self.create_volume(f"filler-{len(names)}", "1G"))
            if target_id in self.cluster.get_replica_targets(names[-1]):
                filled_names.append(names[-1])
        original_ids = set(self.get_replica_states())
        with self.forbid_request_errors(), self.record_fault(f"fill the drive of {target_id} above 60%"):
            for name in filled_names:
                write_padding(name, range(0, 56 * MIB, MIB))
            wait_until(lambda: original_ids - set(self.get_replica_states()), "the move of a replica")
        self.read_volumes("moved")
        for name in names:
            self.cluster.run("volume", "delete", name)

    @contextlib.contextmanager
    def limit_drive_bandwidth(self):
        target_ids = self.cluster.list_process_ids("target")
        with contextlib.ExitStack() as cleanup:
            with self.record_fault("restart all targets on drives of 100 Mbit/s"):
                self.cluster.kill(*target_ids)
                enter_mount_namespace()
                for target_id in target_ids:
                    drive = FilteredDrive(self.cluster, target_id, ["rate"], ["rate=100M"])
                    cleanup.callback(drive.detach_device)
                self.cluster.start()
                self.wait_for_all_drives()
            yield

    def flood_drives(self):
        epochs, ready_path = self.get_epochs(), self.cluster.work_directory / "flood-ready"
        with self.forbid_request_errors(), self.record_fault("flood the drives from 40 nodes"):
            command = [self.cluster.binary_path, "bench", *FLOOD_FLAGS, "--ready-file", ready_path]
            flood = self.cluster.spawn("flood", command)
            wait_until(lambda: flood.assert_running() or ready_path.exists(), "the start of the flood")
            time.sleep(FLOOD_SECONDS)
            self.wait_for_progress()
            flood.assert_running()
            assert self.get_epochs() == epochs, f"the flood changed the epochs {epochs}"
            assert set((states := self.get_drive_states()).values()) == {"up"}, states
            flood.terminate()

    def run_steps(self, random_seconds, generator):
        self.start_load()
        self.fill_replica_drive()
        self.change_copy_count()
        self.lose_mirror_during_copy()
        self.lose_mirror_at_eviction(generator)
        self.fence_with_mirrors_cut()
        self.cut_replicas_from_nodes()
        with self.limit_drive_bandwidth():
            self.flood_drives()
            self.stop_recorders(self.recorders)
            self.read_volumes("final")
            self.verify_volumes()

"""Restarts on damaged drives, old images and old metadata. An operator runs what the status names."""

import contextlib
import itertools
import json
import os
import re
import shutil
import time
from pathlib import Path

from harness.machine import wait_until

from drive_files import DAMAGE_FUNCTIONS, copy_sparse_files, corrupt_sectors, restore_image
from recorded_cluster import RecordedCluster
from recorder import VOLUME_SIZE

DRIVE_SIZE = "128M"
DRIVE_NUMBERS = (1, 2)
# A restarted replica that needs no proof serves after 2 s.
MIRROR_DELAY_SECONDS = 4
# Covers the longest exclusion of a target that has failed repeatedly.
SELF_HEALING_TIMEOUT_SECONDS = 40


class RestartScenario(RecordedCluster):
    volume_names = ["shared", "triple"]
    cluster_options = {"managers": 3, "targets": 5, "drives": 2, "shards": 2, "drive_size": DRIVE_SIZE}

    def __init__(self, cluster):
        super().__init__(cluster)
        self.target_ids = cluster.list_process_ids("target")
        self.manager_ids = cluster.list_process_ids("manager")
        self.labels = (f"step-{index}" for index in itertools.count(1))

    def start_load(self):
        for volume_name, copy_count, interface in [("shared", 2, "nbd"), ("triple", 3, "nvme")]:
            self.create_volume(volume_name, VOLUME_SIZE, copies=copy_count)
            for name in ("library", interface):
                self.start_recorder(volume_name, f"{volume_name}-{name}", name, "shared", "--threads=3")
        self.wait_for_progress()

    @contextlib.contextmanager
    def record_restart(self, description):
        """Idle readers attach before the fault. They have seen no write, so they refuse no old replica."""
        label = next(self.labels)
        readers = {f"idle-{label}-{name}": name for name in self.volume_names}
        for node_name, volume_name in readers.items():
            flags = ["--idle", "--threads=8", "--interval-seconds=0.02"]
            self.start_recorder(volume_name, node_name, "library", "read-only", *flags)
        for node_name in readers:
            wait_until(lambda: any(self.read_complete_events(node_name)), f"the attach of {node_name}")
        self.idle_readers = {node_name: self.recorders.pop(node_name) for node_name in readers}
        with self.record_fault(description):
            yield
            self.recorders.update(self.idle_readers)
        self.stop_recorders(readers)
        self.read_volumes(label)

    def activate_idle_readers(self):
        for reader in self.idle_readers.values():
            reader.resume()

    def kill_processes(self, process_ids, is_reboot):
        """A reboot also erases the files on tmpfs that the target has mapped, and their predecessors."""
        maps = "".join(Path(f"/proc/{self.cluster.get_pid(name)}/maps").read_text() for name in process_ids)
        prefixes = tuple(re.findall(r"twinblock-counters-\d+/(\w+-)", maps))
        self.cluster.kill(*process_ids)
        for path in self.cluster.list_commit_counters():
            if is_reboot and path.name.startswith(prefixes):
                path.unlink()

    def start_all_except(self, *absent_ids):
        process_ids = [name for name in self.cluster.list_process_ids() if name not in absent_ids]
        self.cluster.run("cluster", "up", self.cluster.directory, *(f"--only={name}" for name in process_ids))

    def list_drive_and_image_paths(self, target_id):
        return [
            (self.cluster.get_drive_path(target_id, number), self.cluster.work_directory / f"image-{number}")
            for number in DRIVE_NUMBERS
        ]

    def save_images(self, target_id):
        self.cluster.pause(target_id)
        for paths in self.list_drive_and_image_paths(target_id):
            copy_sparse_files(*paths)
        self.cluster.resume(target_id)

    def get_status(self):
        return json.loads(self.cluster.run("cluster", "status", "--json", check=False).stdout or "{}")

    def run_advised_command(self, prefix):
        """Waits until the status names a command that starts with `prefix`, and until that succeeds."""

        def run_command():
            commands = re.findall(f"`twinblock ({prefix}[^`]*)`", json.dumps(self.get_status()))
            return commands and self.cluster.run(*max(commands).split(), check=False).returncode == 0

        wait_until(run_command, f"the advice to run `{prefix}`, and its success", interval_seconds=0.5)

    def wait_for_targets(self, target_count):
        def count_targets():
            return [target["state"] for target in self.get_status().get("targets", [])].count("up")

        wait_until(lambda: count_targets() == target_count, f"{target_count} running targets")

    def replace_destroyed_drives(self, target_id, is_reboot):
        """Only a drive that no longer opens may need an operator, because no mirror can merge with it."""
        self.wait_for_targets(len(self.target_ids))
        time.sleep(1)  # A drive is also down until its shard has registered.
        for drive in self.cluster.get_target_status(target_id)["drives"]:
            if drive["state"] != "up":
                print(f"{drive['path']} is {drive['state']}: {drive['error_message']}", flush=True)
                if is_reboot:
                    self.cluster.run("cluster", "confirm-drives")
                self.cluster.wait_until_healthy()
            if drive["state"] == "failed":
                Path(drive["path"]).unlink()
                self.cluster.run(
                    "drive",
                    "replace",
                    target_id,
                    drive["path"],
                    drive["path"],
                    "--assume-lost",
                    size=DRIVE_SIZE,
                )
            elif drive["state"] == "down":  # `cluster up` has formatted it.
                self.cluster.run("drive", "remove", target_id, drive["uuid"], "--assume-lost")

    def overwrite_unreadable_blocks(self):
        self.cluster.wait_until_healthy()
        for name in self.volume_names:
            self.start_recorder(name, f"overwriter-{name}", "library", "shared", "--read-back")
            self.wait_for_recorders([f"overwriter-{name}"])

    def finish_load(self):
        self.stop_recorders(self.recorders)
        self.read_volumes("final")
        self.verify_volumes()


class DamageScenario(RestartScenario):
    cluster_options = {**RestartScenario.cluster_options, "scrub_period": 5}

    def wait_for_repair(self):
        """Reads use one copy, so only the scrub and `volume verify` find damage on the others."""
        for name in self.volume_names:
            wait_until(
                lambda: self.cluster.run("volume", "verify", name, check=False).returncode == 0,
                f"the repair of every copy of {name}",
            )

    def damage_replica_with_late_mirror(self, damage_drive, generator):
        """No manager learns of the commits that are damaged, and no operator is needed."""
        damaged_id, late_id = self.cluster.get_replica_targets("shared", generator.randrange(8))
        is_reboot = damage_drive is restore_image or generator.random() < 0.5
        description = f"{damage_drive.__name__} on {damaged_id} with {late_id} late, {is_reboot=}"
        with self.record_restart(description):
            self.cluster.kill(*self.manager_ids)
            self.save_images(damaged_id)
            self.wait_for_progress()
            time.sleep(0.5)
            self.kill_processes([damaged_id, late_id], is_reboot)
            for paths in self.list_drive_and_image_paths(damaged_id):
                damage_drive(*paths, generator)
            self.start_all_except(late_id)
            self.wait_for_targets(len(self.target_ids) - 1)
            self.activate_idle_readers()
            time.sleep(MIRROR_DELAY_SECONDS)
            self.cluster.start()
            self.replace_destroyed_drives(damaged_id, is_reboot)
            self.cluster.wait_until_healthy()
            self.wait_for_repair()

    def corrupt_last_writes_on_all_copies(self):
        """Reads of those blocks may fail until they are overwritten."""
        with self.record_restart("power loss, and a flipped bit in every copy of the last writes"):
            self.cluster.pause(*self.target_ids)
            self.kill_processes(self.target_ids, is_reboot=True)
            tags = []
            for events in map(self.read_complete_events, self.recorders):
                writes = [
                    event for event in events if (event["kind"], event.get("status")) == ("write", "ok")
                ]
                tags += [event["tags"][0] for event in writes[-8:]]
            paths = itertools.starmap(
                self.cluster.get_drive_path, itertools.product(self.target_ids, DRIVE_NUMBERS)
            )
            assert sum(corrupt_sectors(path, tags) for path in paths) > 0
            self.cluster.start()
            self.activate_idle_readers()
            self.overwrite_unreadable_blocks()

    def run_steps(self, random_seconds, generator):
        self.start_load()
        for damage_drive in DAMAGE_FUNCTIONS * max(1, round(random_seconds / 30)):
            self.damage_replica_with_late_mirror(damage_drive, generator)
        self.corrupt_last_writes_on_all_copies()
        self.finish_load()


class OutageScenario(RestartScenario):
    def restore_metadata_backup(self):
        """The backup names a former replica that has stayed up, and whose mirror is now down."""
        cluster, etcd_ids = self.cluster, self.cluster.list_process_ids("etcd")
        former_id, mirror_id = cluster.get_replica_targets("shared")
        with self.record_restart(f"restore etcd from a backup that names the former replica {former_id}"):
            cluster.kill(*self.manager_ids, *etcd_ids)
            for etcd_id in etcd_ids:
                copy_sparse_files(cluster.directory / etcd_id, cluster.work_directory / etcd_id)
            cluster.start()
            cluster.network.cut([cluster.get_host(former_id)])
            cluster.wait_until_removed(former_id, "shared")
            cluster.wait_until_healthy()
            cluster.kill(*self.manager_ids, *etcd_ids, mirror_id)
            for etcd_id in etcd_ids:
                shutil.rmtree(cluster.directory / etcd_id)
                (cluster.work_directory / etcd_id).rename(cluster.directory / etcd_id)
            cluster.network.allow_new_connections()
            self.start_all_except(mirror_id)
            self.activate_idle_readers()
            time.sleep(MIRROR_DELAY_SECONDS)
            cluster.network.heal()
            cluster.start()
            self.run_advised_command("cluster recover-metadata")

    def reboot_site_without_target(self, absent_id, is_clean_stop):
        cluster = self.cluster
        with self.record_restart(f"reboot every host except {absent_id}, {is_clean_stop=}"):
            if is_clean_stop:
                cluster.run("cluster", "stop")
            cluster.kill(*cluster.list_process_ids())
            cluster.erase_commit_counters()
            self.start_all_except(absent_id)
            self.wait_for_targets(len(self.target_ids) - 1)
            self.activate_idle_readers()
            self.run_advised_command("cluster confirm-drives")
            if is_clean_stop:  # This only shortens the 60 s wait of a cold start.
                cluster.run("target", "drain", absent_id)
            self.wait_for_progress()
            self.read_volumes(next(self.labels))
            cluster.start()
        if is_clean_stop:
            cluster.run("target", "resume", absent_id)
        cluster.run("cluster", "rebalance")

    def salvage_if_unavailable(self, restored_id):
        """An old image may have replaced the last complete copy. The status asks to remove it first."""
        deadline = time.time() + SELF_HEALING_TIMEOUT_SECONDS
        while time.time() < deadline:
            if self.get_status().get("health") == "ok":
                return
            time.sleep(0.5)
        print(f"erasing {restored_id} because of {self.get_status()['problems']}", flush=True)
        self.cluster.kill(restored_id)
        for drive_path, image_path in self.list_drive_and_image_paths(restored_id):
            for size_bytes in (0, image_path.stat().st_size):
                os.truncate(drive_path, size_bytes)
        self.cluster.start()

        def run_advised_commands():
            status = self.get_status()
            for problem in status.get("problems", []):
                if "`twinblock cluster confirm-drives`" in problem["action"]:
                    self.cluster.run("cluster", "confirm-drives")
                elif "`twinblock volume salvage`" in problem["action"]:
                    self.cluster.run(
                        "volume", "salvage", problem["volumes"][0], "--assume-lost", restored_id, check=False
                    )
            return status.get("health") == "ok"

        wait_until(run_advised_commands, "the end of the salvage", 120, 0.5)
        self.overwrite_unreadable_blocks()

    def inject_overlapping_faults(self, seconds, generator):
        """Each fault lasts until a later step happens to end it. Only one target returns to old images."""
        cluster, deadline = self.cluster, time.time() + seconds
        restored_id, was_restored = generator.choice(self.target_ids), False
        with self.record_restart(f"overlapping kills, reboots and cuts, with old images on {restored_id}"):
            self.save_images(restored_id)
            while time.time() < deadline:
                process_id = generator.choice([*self.target_ids, *self.manager_ids, restored_id])
                start, fault = time.time(), generator.choice(["kill", "reboot", "cut", "heal"])
                if not cluster.is_running(process_id):
                    fault = "start"
                    cluster.start(only=process_id)
                elif fault == "heal":
                    cluster.network.heal()
                elif fault == "cut":
                    peer = generator.choice(["127.1.0.0/16", "127.3.0.0/16", "127.4.0.0/16"])
                    cluster.network.cut([cluster.get_host(process_id)], [peer], generator.random() < 0.5)
                else:
                    self.kill_processes([process_id], fault == "reboot")
                    if process_id == restored_id:
                        is_restored = generator.random() < 0.5
                        was_restored |= is_restored
                        fault += " and restore" if is_restored else " and save"
                        for paths in self.list_drive_and_image_paths(restored_id):
                            copy_sparse_files(*(reversed(paths) if is_restored else paths))
                self.record.append_event("fault", start, description=f"{fault} {process_id}")
                time.sleep(generator.choice([0, 0.05, 0.5, 1.5]))
            self.activate_idle_readers()
            cluster.network.heal()
            cluster.start()
            if was_restored:
                self.salvage_if_unavailable(restored_id)

    def run_steps(self, random_seconds, generator):
        self.start_load()
        self.restore_metadata_backup()
        for is_clean_stop in (True, False):
            self.reboot_site_without_target(generator.choice(self.target_ids), is_clean_stop)
        for _ in range(max(1, round(random_seconds / 10))):
            self.inject_overlapping_faults(10, generator)
        self.finish_load()

"""The phases of scripts/test-scale, on a local cluster."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from harness.machine import (
    BINARY_DIRECTORY,
    CORE_COUNT,
    IS_FAST_MACHINE,
    get_memory_mib,
    get_stall_limit_seconds,
    wait_until,
)

DRIVER = BINARY_DIRECTORY / "scale_driver"
FAULT_TARGETS = ["target-1", "target-2", "target-3"]
MANAGER_SUBNET = "127.1.0.0/16"
RACK_COUNT = 10
MIN_FAULT_TARGET_WRITE_RATE = 5  # Per attachment and second.
MAX_LOAD_WINDOW_COUNT = 5
# TCP retransmits 0.2, 0.6, 1.4 and 3 s after a loss, so this cut delays the manager's messages by 3 s.
NOTIFICATION_CUT_SECONDS = 2.5
NOTIFICATION_DELAY_SECONDS = 3.0
NODE_SUBNET = "127.4.0.0/16"
CUT_SECONDS, CUT_RECOVERY_SECONDS = 5, 6


def get_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_steal_ticks():
    """Returns the CPU time that the hypervisor has withheld from this machine, and all CPU time."""
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    return ticks[7], sum(ticks)


def read_reports(driver):
    return [json.loads(line) for line in driver.stdout_path.read_text().split("\n")[:-1]]


class Scenario:
    def __init__(self, cluster, node_count, target_count, volume_count, is_plain_text=False):
        self.cluster, self.is_plain_text = cluster, is_plain_text
        self.node_count, self.target_count, self.volume_count = node_count, target_count, volume_count
        self.plan_path = cluster.work_directory / "plan.json"
        self.drivers = []
        self.figures = {"nodes": node_count, "targets": target_count, "volumes": volume_count}
        self.missed_goals = []

    def record(self, name, value, at_most=None, at_least=None):
        self.figures[name] = round(value, 3)
        is_missed = (at_most is not None and value > at_most) or (at_least is not None and value < at_least)
        goal = "" if at_most is None else f" (at most {at_most:g})"
        goal += "" if at_least is None else f" (at least {at_least:g})"
        print(
            f"{name}: {self.figures[name]}{goal}{' MISSED' if is_missed else ''}", file=sys.stderr, flush=True
        )
        if is_missed:
            self.missed_goals.append(name)

    def record_timing(self, name, value, at_most=None, at_least=None):
        """A speed goal, which a small machine does not have to meet."""
        self.record(name, value, *((at_most, at_least) if IS_FAST_MACHINE else ()))
        if not IS_FAST_MACHINE:
            print(f"{name}: goal SKIPPED on this machine", file=sys.stderr)

    def start_driver(self, command, *arguments, source_host=None):
        return self.cluster.spawn(
            command, [DRIVER, command, "--plan", self.plan_path, *arguments], source_host
        )

    def wait_for_reports(self, counts):
        for driver, count in zip(self.drivers, counts):
            wait_until(lambda: driver.assert_running() or len(read_reports(driver)) >= count, "a report", 300)
        return [read_reports(driver)[-1] for driver in self.drivers]

    def take_reports(self):
        counts = [len(read_reports(driver)) + 1 for driver in self.drivers]
        self.signal_drivers(signal.SIGUSR1)
        return self.wait_for_reports(counts)

    def signal_drivers(self, signal_number):
        for driver in self.drivers:
            driver.popen.send_signal(signal_number)

    def record_io(self, phase, stall_seconds, shared_stall_seconds=None):
        """Ends a phase: no request may have failed or stalled for longer than the goal."""
        reports = self.take_reports()
        for kind, goal in (("exclusive", stall_seconds), ("shared", shared_stall_seconds or stall_seconds)):
            statistics = [report[kind] for report in reports]
            self.record(f"{phase}_{kind}_errors", sum(entry["errors"] for entry in statistics), at_most=0)
            longest_stall = max(entry["stall_seconds"] for entry in statistics)
            self.record(f"{phase}_{kind}_stall_seconds", longest_stall, at_most=get_stall_limit_seconds(goal))
            if get_stall_limit_seconds(goal) > goal:
                print(f"{phase}_{kind}_stall_seconds: goal of {goal:g} SKIPPED", file=sys.stderr)
        return reports

    def restore_cluster(self, phase):
        start = time.monotonic()
        self.cluster.start()
        self.cluster.wait_until_healthy(300)
        self.record(f"{phase}_recovery_seconds", time.monotonic() - start)
        time.sleep(2)
        self.record_io(f"{phase}_recovery", 10)

    def create_volumes(self):
        options = {"drives": 10, "drive_size": "4TB", "managers": 3, "shards": 1, "overcommit": 1.5}
        self.cluster.start(
            targets=self.target_count, racks=RACK_COUNT, no_encrypt=self.is_plain_text, **options
        )
        start = time.monotonic()
        driver = self.start_driver(
            "create", "--volumes", self.volume_count, "--fault-targets", *FAULT_TARGETS
        )
        assert driver.wait(900) == 0, driver.stderr_path.read_text()
        self.record_timing("create_seconds", time.monotonic() - start, at_most=60)
        self.record("provisioned_terabytes", self.cluster.get_status()["provisioned_bytes"] / 1e12)

    def attach_volumes(self):
        # A thirtieth of the nodes per process: at full size, the 40 that die together.
        nodes_per_process = max(4, self.node_count // 30)
        start = time.monotonic()
        for index, first_node in enumerate(range(0, self.node_count, nodes_per_process)):
            node_count = min(nodes_per_process, self.node_count - first_node)
            nodes = ["--first-node", first_node, "--nodes", node_count, "--total-nodes", self.node_count]
            history = self.cluster.work_directory / f"run-{index}.history"
            source_host = f"127.4.{index % 2}.{index + 1}"
            self.drivers.append(
                self.start_driver("run", *nodes, "--history", history, source_host=source_host)
            )
        reports = self.wait_for_reports([1] * len(self.drivers))
        self.record_timing("attach_seconds", time.monotonic() - start, at_most=60)
        self.record("attachments", sum(report["attachments"] for report in reports))

    def count_manager_bytes(self, seconds):
        """Counts the bytes per second between the managers and all clients and targets."""
        peers = "{ 127.3.0.0/16, 127.4.0.0/16 }"
        self.cluster.network.run_nft(
            "add chain ip faults input { type filter hook input priority 0; }",
            f"add rule ip faults input ip saddr {MANAGER_SUBNET} ip daddr {peers} counter",
            f"add rule ip faults input ip daddr {MANAGER_SUBNET} ip saddr {peers} counter",
        )
        start = time.monotonic()
        time.sleep(seconds)
        rules = subprocess.run(
            ["nft", "list", "table", "ip", "faults"], capture_output=True, text=True, check=True
        )
        elapsed_seconds = time.monotonic() - start
        self.cluster.network.heal()
        return sum(map(int, re.findall(r"bytes (\d+)", rules.stdout))) / elapsed_seconds

    def measure_rest(self):
        time.sleep(3)
        idle_rate = self.count_manager_bytes(5)
        self.signal_drivers(signal.SIGUSR2)
        time.sleep(2)
        self.record_io("start", 10)
        leader_pid = self.cluster.get_pid(self.cluster.get_leader())
        start, start_cpu_seconds = time.monotonic(), get_cpu_seconds(leader_pid)
        loaded_rate = self.count_manager_bytes(5)
        cores = (get_cpu_seconds(leader_pid) - start_cpu_seconds) / (time.monotonic() - start)
        reports = self.record_io("rest", 2)
        write_count = sum(report[kind]["writes"] for report in reports for kind in ("exclusive", "shared"))
        write_rate = write_count / (time.monotonic() - start)
        self.record("writes_per_second", write_rate)
        self.record("manager_cores", cores, at_most=1)
        self.record("manager_bytes_per_second_idle", idle_rate)
        self.record("manager_bytes_per_second_loaded", loaded_rate)
        # Heartbeats vary a little with the load; one block in a hundred through a manager would exceed this.
        self.record_timing("manager_bytes_per_write", (loaded_rate - idle_rate) / write_rate, at_most=40)

    def run_fault_phase(self, phase, fault_target_index, inject_fault, stall_seconds):
        fault_target, size_fraction = FAULT_TARGETS[
            fault_target_index
        ], self.volume_count / self.target_count / (30_000 / 160)
        self.take_reports()
        # The fault is injected only once the load has reached its rate, which the previous rebuild can delay.
        for _ in range(MAX_LOAD_WINDOW_COUNT):
            start = time.monotonic()
            time.sleep(3)
            reports = self.record_io(f"{phase}_before", 2)
            writer_count = sum(report["fault_target_writers"] for report in reports)
            write_rate = sum(report["fault_target_writes"] for report in reports) / (time.monotonic() - start)
            if write_rate >= MIN_FAULT_TARGET_WRITE_RATE * writer_count or not IS_FAST_MACHINE:
                break
        segment_count = json.loads(self.plan_path.read_text())["fault_target_segment_counts"][
            fault_target_index
        ]
        is_full_size = self.node_count >= 1200 and size_fraction >= 1
        self.record(f"{phase}_writing_attachments", writer_count, at_least=4000 if is_full_size else 1)
        self.record(f"{phase}_segments", segment_count, at_least=20_000 if is_full_size else 1)
        self.record_timing(
            f"{phase}_writes_per_attachment_second",
            write_rate / writer_count,
            at_least=MIN_FAULT_TARGET_WRITE_RATE,
        )

        inject_fault(fault_target)
        time.sleep(6 if IS_FAST_MACHINE else 12)
        reports = self.record_io(phase, stall_seconds)
        attempt_count = max(report["max_connection_attempts"].get(fault_target, 0) for report in reports)
        reconnect_counts = sum((Counter(report["reconnects"]) for report in reports), Counter())
        del reconnect_counts[fault_target]
        # Nodes closed their connections to the earlier fault targets, which may now become replacements.
        for earlier_fault_target in FAULT_TARGETS[:fault_target_index]:
            reconnect_counts[earlier_fault_target] = max(
                0, reconnect_counts[earlier_fault_target] - self.node_count
            )
        message_count = max(report["max_manager_messages"] for report in reports)
        self.record_timing(f"{phase}_manager_messages_per_node", message_count, at_most=10)
        self.record_timing(f"{phase}_attempts_to_fault_target_per_node", attempt_count, at_most=3)
        self.record_timing(f"{phase}_reopened_connections", reconnect_counts.total(), at_most=0)
        if self.cluster.is_running(fault_target):
            self.cluster.resume(fault_target)
        self.signal_drivers(signal.SIGUSR2)
        self.restore_cluster(phase)

    def kill_with_delayed_notification(self, fault_target):
        self.cluster.network.cut([MANAGER_SUBNET], ["127.4.1.0/24"], one_way=True)
        self.cluster.kill(fault_target)
        time.sleep(NOTIFICATION_CUT_SECONDS)
        self.cluster.network.heal()

    def cut_nodes(self):
        self.take_reports()
        attachment_count = self.cluster.get_status()["attachment_count"]
        self.cluster.network.cut([NODE_SUBNET])
        time.sleep(CUT_SECONDS)
        self.cluster.network.heal()
        time.sleep(4 * CUT_RECOVERY_SECONDS)  # A false fence follows the end of the cut by 5 s or more.
        reports = self.record_io("cut", CUT_SECONDS + CUT_RECOVERY_SECONDS)
        stall_seconds = max(
            report[kind]["stall_seconds"] for report in reports for kind in ("exclusive", "shared")
        )
        self.record("cut_recovery_seconds", stall_seconds - CUT_SECONDS)
        self.record("cut_fences", attachment_count - self.cluster.get_status()["attachment_count"], at_most=0)
        self.record("cut_reopened_connections", sum(sum(report["reconnects"].values()) for report in reports))

    def kill_nodes(self):
        shared_count = self.take_reports()[-1]["shared_attachments"]
        expected_count = self.cluster.get_status()["attachment_count"] - shared_count
        start = time.monotonic()
        self.drivers.pop().kill()
        wait_until(
            lambda: self.cluster.get_status()["attachment_count"] <= expected_count, "the fences", 60, 0.1
        )
        self.record("dead_nodes_shared_attachments", shared_count, at_least=1)
        self.record_timing("dead_nodes_fence_seconds", time.monotonic() - start, at_most=10)
        time.sleep(2)
        other_fence_count = expected_count - self.cluster.get_status()["attachment_count"]
        self.record("dead_nodes_other_fences", other_fence_count, at_most=0)
        # A request for a block whose lock a dead node holds must wait for that node's fence.
        self.record_io("dead_nodes", 2, shared_stall_seconds=10)

    def kill_rack(self):
        targets = self.cluster.get_status()["targets"]
        rack = [target["id"] for target in targets if target["rack"] == targets[-1]["rack"]]
        self.record("rack_targets", len(rack))
        self.cluster.kill(*rack)
        time.sleep(11)
        self.record_io("rack", 10)
        self.restore_cluster("rack")

    def kill_leader(self):
        leader = self.cluster.get_leader()
        self.record("manager_peak_mib", get_memory_mib(self.cluster.get_pid(leader), "VmHWM"), at_most=2048)
        start = time.monotonic()
        self.cluster.kill(leader)
        self.cluster.show_volume("volume-1")
        self.record_timing("leader_failover_seconds", time.monotonic() - start, at_most=3)
        self.cluster.wait_until_healthy()
        time.sleep(3)
        self.record_io("leader", 5)

    def check_data(self):
        for driver in self.drivers:
            driver.popen.terminate()
        self.record("failed_drivers", sum(driver.wait() != 0 for driver in self.drivers), at_most=0)
        self.cluster.wait_until_healthy()
        part_count = min(CORE_COUNT, 16)
        checkers = []
        for part in range(part_count):
            history = self.cluster.work_directory / f"check-{part}.history"
            checkers.append(
                self.start_driver("check", "--part", part, "--parts", part_count, "--history", history)
            )
        self.record("failed_copy_checks", sum(checker.wait(900) != 0 for checker in checkers), at_most=0)
        histories = self.cluster.work_directory.glob("*.history")
        result = self.cluster.run("history", "check", *histories, "--json", check=False)
        self.figures["history"] = json.loads(result.stdout)
        self.record("history_check_exit_status", result.returncode, at_most=0)

    def run_phase(self, name, run):
        start_steal, start_total = read_steal_ticks()
        run()
        steal, total = read_steal_ticks()
        self.record(f"{name}_steal_percent", 100 * (steal - start_steal) / (total - start_total))

    def run(self, fault_names):
        """An empty `fault_names` selects all faults."""
        faults = {
            "killed": lambda: self.run_fault_phase("killed", 0, self.cluster.kill, 2),
            "delayed_notification": lambda: self.run_fault_phase(
                "delayed_notification", 1, self.kill_with_delayed_notification, 2 + NOTIFICATION_DELAY_SECONDS
            ),
            "frozen": lambda: self.run_fault_phase("frozen", 2, self.cluster.pause, 3),
            "cut": self.cut_nodes,
            "dead_nodes": self.kill_nodes,
            "rack": self.kill_rack,
            "leader": self.kill_leader,
        }
        phases = [
            ("create", self.create_volumes),
            ("attach", self.attach_volumes),
            ("rest", self.measure_rest),
        ]
        for name, run in phases + [(name, faults[name]) for name in fault_names or faults]:
            self.run_phase(name, run)
        self.check_data()

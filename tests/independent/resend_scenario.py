"""Clients that reconnect and resend, stock QEMU among them, while their daemon crashes and detaches."""

import collections
import json
import os
import signal
import time

from harness.machine import wait_until

from checker import REQUEST_KINDS
from queues import HOST_NQN
from recorded_cluster import RecordedCluster
from recorder import VOLUME_SIZE

NVME_PORT = 4420
# The resend window of docs/guide/attaching.md. The margins cover the reconnect and the requests in flight.
WINDOW_REQUEST_COUNT = 512 + 32
NEW_CONNECTION_WINDOW_SECONDS = 5 + 3
OPEN_CONNECTION_WINDOW_SECONDS = 60 + 3
# "disjoint" volumes have one client whose requests never overlap, like a file system.
VOLUME_CLIENTS = {
    "shared": ("nbd", "qemu"),
    "exclusive": ("nbd", "nvme", "qemu"),
    "detached": ("nbd", "qemu"),
    **{f"disjoint-{client}": (client,) for client in ("nbd", "nvme", "qemu")},
}


def list_sectors(event):
    return range(event["sector"], event["sector"] + len(event["tags"]))


def contains_range(event, other):
    return 0 <= other["sector"] - event["sector"] <= len(event["tags"]) - len(other["tags"])


def may_change_data(discard, events):
    """Whether a sector of `discard` was written after its last successful discard. `events` are in order."""
    sectors = set(list_sectors(discard))
    for event in reversed(events[: events.index(discard)]):
        if event["kind"] == "write" and not sectors.isdisjoint(list_sectors(event)):
            return True
        if event["kind"] == "discard" and event["status"] == "ok":
            sectors.difference_update(list_sectors(event))
    return False


class ResendScenario(RecordedCluster):
    volume_names = list(VOLUME_CLIENTS)
    cluster_options = {"targets": 3}

    def __init__(self, cluster):
        super().__init__(cluster)
        self.state_directory = cluster.work_directory / "daemon"
        self.socket_path = cluster.work_directory / "daemon.sock"
        self.client_names = collections.defaultdict(list)  # By volume.
        self.failed_export_recorders = {}
        self.resend_windows = []  # (start time, seconds of activity), in order.
        self.drop_windows = []  # Those of drop_connections(), which leaves QEMU's connections open.

    def run_daemon_command(self, *arguments, **options):
        return self.cluster.run(*arguments, state_directory=self.state_directory, json=True, **options)

    def start_daemon(self):
        command = [self.cluster.binary_path, "serve", "--node", "daemon", "--nbd", self.socket_path]
        command += ["--state-directory", self.state_directory]
        command += ["--nvme-tcp", NVME_PORT, "--nvme-host-nqn", HOST_NQN]
        self.daemon = self.cluster.spawn("daemon", command)
        wait_until(
            lambda: self.daemon.assert_running()
            or self.run_daemon_command("daemon", "status", check=False).returncode == 0,
            "the daemon's control socket",
        )

    def start_qemu(self, node_name, export_name):
        """qemu-nbd is the reconnecting client, and exports the volume again to the recorder."""
        path = self.cluster.work_directory / f"{node_name}.sock"
        image = f"driver=nbd,server.type=unix,server.path={self.socket_path},export={export_name}"
        command = ["qemu-nbd", "--persistent", "--shared=0", "--discard=unmap", "--socket", path]
        qemu = self.cluster.spawn("qemu", [*command, "--image-opts", f"{image},reconnect-delay=8"])
        wait_until(lambda: qemu.assert_running() or path.exists(), "the socket of qemu-nbd")
        return f"nbd,{path},"

    def start_clients(self, volume_name):
        mode = "shared" if volume_name == "shared" else "exclusive"
        export = json.loads(self.run_daemon_command("attach", volume_name, mode=mode).stdout)
        flags = ["--disjoint", "--interval-seconds=0.002"] if volume_name.startswith("disjoint") else []
        for client in VOLUME_CLIENTS[volume_name]:
            node_name = f"{volume_name}-{len(self.hosts)}-{client}"
            if client == "qemu":
                endpoint = self.start_qemu(node_name, export["nbd_export"])
            elif client == "nbd":
                endpoint = f"nbd,{self.socket_path},{export['nbd_export']}"
            else:
                endpoint = f"nvme,{NVME_PORT},{export['subsystem_nqn']}"
            # For the checker, the clients of one export are nodes that share the volume.
            self.start_recorder(volume_name, node_name, endpoint, "shared", *flags)
            self.client_names[volume_name].append(node_name)
        self.wait_for_progress()

    def record_export_end(self, volume_name, start):
        """The clients of the export keep reconnecting, and none of their writes may take effect."""
        for node_name in self.client_names.pop(volume_name):
            self.record.append_event("fence", start, volume=volume_name, node=node_name)
            self.failed_export_recorders[node_name] = self.recorders.pop(node_name)

    def replace_export(self, volume_name):
        start = time.time()
        self.fence_node(volume_name, "daemon")
        self.record_export_end(volume_name, start)

        def has_export_failed():
            exports = json.loads(self.run_daemon_command("daemon", "status").stdout)["exports"]
            return any((export["volume"], export["state"]) == (volume_name, "failed") for export in exports)

        wait_until(has_export_failed, f"the failure of export {volume_name}")
        self.start_clients(volume_name)

    def drop_connections(self, generator):
        """The replies to a paused client stay unread, while other clients overwrite and read its blocks."""
        node_names = [name for names in self.client_names.values() for name in names if "qemu" not in name]
        for _ in range(40):
            pids = [self.recorders[name].pid for name in generator.sample(node_names, 3)]
            self.drop_windows.append((time.time(), NEW_CONNECTION_WINDOW_SECONDS))
            for signal_number in (signal.SIGSTOP, signal.SIGUSR1, signal.SIGCONT):
                for pid in pids:
                    os.kill(pid, signal_number)
                time.sleep(generator.random() * 0.1)

    def crash_daemon(self, generator):
        """A paused target keeps writes executing, and a paused client leaves replies unread."""
        target_ids = generator.sample(self.cluster.list_process_ids("target"), generator.randint(0, 1))
        client = self.recorders[generator.choice(self.client_names["exclusive"])]
        self.cluster.pause(*target_ids)
        time.sleep(0.03)
        client.pause()
        if generator.random() < 0.5:
            self.cluster.resume(*target_ids)
        time.sleep(0.2)
        self.daemon.kill()
        self.resend_windows.append((time.time(), NEW_CONNECTION_WINDOW_SECONDS))
        self.cluster.resume(*target_ids)
        client.resume()
        self.start_daemon()

    def is_in_resend_window(self, event, events, windows):
        start, seconds = max(window for window in windows if window[0] <= event["end"])
        times = sorted(other["start"] for other in events if start <= other["start"] <= event["start"])
        active_seconds = sum(min(later - earlier, 1) for earlier, later in zip(times, times[1:]))
        return len(times) <= WINDOW_REQUEST_COUNT or active_seconds <= seconds

    def list_unconfirmed_discards(self, events, windows, is_direct):
        """Returns (time, discard) for those among the last requests before each possible disconnection."""
        discards = []
        for loss_time, _ in windows:
            earlier = [event for event in events if event["end"] < loss_time][-WINDOW_REQUEST_COUNT:]
            if is_direct:  # The daemon polls its socket.
                earlier = [event for event in earlier if event["end"] > loss_time - 1]
            concurrent = [event for event in events if event["start"] - 1 <= loss_time <= event["end"]]
            discards += [(loss_time, event) for event in earlier + concurrent if event["kind"] == "discard"]
        return discards

    def check_disjoint_clients(self):
        """A repeated discard looks like a resend. It fails in a resend window, or once per original."""
        for node_name in (name for name in self.hosts if name.startswith("disjoint")):
            events = [
                event for event in self.read_complete_events(node_name) if event["kind"] in REQUEST_KINDS
            ]
            is_qemu = "qemu" in node_name
            windows = self.resend_windows if is_qemu else self.drop_windows + self.resend_windows
            originals = self.list_unconfirmed_discards(events, windows, is_direct=not is_qemu)
            if is_qemu:  # A discard that precedes several disconnections is still one original.
                originals = list({id(entry[1]): entry for entry in reversed(originals)}.values())
            errors = [event for event in events if event["status"] != "ok"]
            consumed_indexes = set()
            for error in errors:
                indexes = [
                    index
                    for index, (loss_time, original) in enumerate(originals)
                    if loss_time < error["end"] and contains_range(error, original)
                ]
                assert error["kind"] == "discard" and indexes, f"failed without an original: {error}"
                assert may_change_data(error, events), f"failed on a range of zeros: {error}"
                if not self.is_in_resend_window(error, events, windows):
                    unused_indexes = set(indexes) - consumed_indexes
                    assert unused_indexes, f"failed more often than it has originals: {error}"
                    # A smaller original can explain more errors.
                    consumed_indexes.add(
                        max(unused_indexes, key=lambda index: len(originals[index][1]["tags"]))
                    )
            print(
                f"{node_name}: {len(errors)} repeated discards failed in {len(events)} requests, "
                f"{len(consumed_indexes)} of them outside a resend window",
                flush=True,
            )

    def run_steps(self, random_seconds, generator):
        self.start_daemon()
        for volume_name in self.volume_names:
            self.create_volume(volume_name, VOLUME_SIZE)
            self.start_clients(volume_name)
        for volume_name in ("exclusive", "disjoint-qemu"):
            self.start_recorder(volume_name, f"reader-{volume_name}", "library", "read-only", "--threads=2")
        self.start_recorder("shared", "other", "library", "shared")
        with self.record_fault("drop connections with unread replies"):
            self.drop_connections(generator)
        with self.record_fault("restart the daemon as planned"):
            self.resend_windows.append((time.time(), OPEN_CONNECTION_WINDOW_SECONDS))
            self.run_daemon_command("daemon", "restart")
        for index in range(3):
            with self.record_fault("detach, write from another node, and attach again"):
                start = time.time()
                self.run_daemon_command("detach", "detached")
                self.record_export_end("detached", start)
                self.start_recorder("detached", f"interim-{index}", "library", "shared")
                self.wait_for_progress()
                self.stop_recorders([f"interim-{index}"])
                self.start_clients("detached")
        with self.record_fault("fence an export and replace it"):
            self.replace_export("exclusive")
        with self.record_fault("kill the daemon, and replace its shared export"):
            self.crash_daemon(generator)
            self.replace_export("shared")
        self.stop_recorders(self.client_names.pop("shared"))
        with self.record_fault("kill the daemon repeatedly"):
            deadline = time.time() + 2 * random_seconds
            while time.time() < deadline:
                for _ in range(generator.randint(1, 2)):
                    self.crash_daemon(generator)
                self.wait_for_progress()
        time.sleep(NEW_CONNECTION_WINDOW_SECONDS + 3)  # Records requests after the last resend window.
        self.recorders.update(self.failed_export_recorders)
        self.stop_recorders(self.recorders)
        self.check_disjoint_clients()
        self.verify_volumes()
        self.read_volumes("final")

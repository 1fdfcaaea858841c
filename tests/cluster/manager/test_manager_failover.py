"""Failures of the leading manager, of all managers and of their metadata, under verified load."""

import shutil
import time

import pytest

from harness.history import History
from harness.machine import TWINBLOCK, wait_until

STALL_GOAL_SECONDS = 5


class LeaderFault:
    """Kills, freezes or cuts off the leader, and undoes that."""

    def __init__(self, cluster, kind):
        self.cluster, self.kind, self.leader = cluster, kind, cluster.get_leader()

    def inject(self):
        if self.kind == "cut":
            self.cluster.network.cut([self.cluster.get_host(self.leader)])
        else:
            {"kill": self.cluster.kill, "freeze": self.cluster.pause}[self.kind](self.leader)

    def wait_for_successor(self):
        def has_successor():
            result = self.cluster.run("volume", "list", check=False)
            return result.returncode == 0 and self.cluster.get_leader() != self.leader

        wait_until(has_successor, f"a successor of {self.leader}")

    def repair(self):
        if self.kind == "cut":
            self.cluster.network.heal()
        elif self.kind == "freeze":
            self.cluster.resume(self.leader)
        else:
            self.cluster.start(only=self.leader)


def list_epochs(cluster):
    return [group["epoch"] for group in cluster.show_volume("data")["groups"]]


def list_attached_nodes(cluster, volume_name="data"):
    return sorted(attachment["node"] for attachment in cluster.show_volume(volume_name)["attachments"])


def start_load(cluster):
    history = History(cluster, cluster.create_volume("data"))
    return history, history.start_recorder("node", nodes=3)


@pytest.mark.parametrize("kind", [pytest.param("kill", marks=pytest.mark.sanitizer), "freeze", "cut"])
def test_leader_fails_alone_and_together_with_a_target(start_cluster, kind):
    cluster = start_cluster(managers=3)
    history, recorder = start_load(cluster)
    epochs = list_epochs(cluster)

    fault = LeaderFault(cluster, kind)
    fault.inject()
    fault.wait_for_successor()
    fault.repair()
    time.sleep(2)
    assert list_epochs(cluster) == epochs

    # A frozen or cut-off leader returns with an outdated view, in which the target has only just failed.
    fault = LeaderFault(cluster, kind)
    fault.inject()
    cluster.kill("target-1")
    fault.wait_for_successor()
    cluster.wait_until_healthy()
    epochs, successor = list_epochs(cluster), cluster.get_leader()
    fault.repair()
    time.sleep(2)
    assert (list_epochs(cluster), cluster.get_leader()) == (epochs, successor)
    recorder.stop_without_errors(STALL_GOAL_SECONDS)
    history.check()


def list_blocking_processes(cluster, step, fault_target=None):
    """Returns the processes whose pause holds an epoch change or a fence at `step`."""
    prefix = {"commit": "etcd", "confirmation": "target"}[step]
    return [process_id for process_id in cluster.list_process_ids(prefix) if process_id != fault_target]


@pytest.mark.parametrize("kind", ["kill", "freeze"])
def test_leader_fails_at_each_step_of_an_epoch_change(start_cluster, kind):
    cluster = start_cluster(managers=3)
    history, recorder = start_load(cluster)
    for step in ["commit", "confirmation", "copy"]:
        fault_target = cluster.get_replica_targets("data")[0]
        fault = LeaderFault(cluster, kind)
        blockers = [] if step == "copy" else list_blocking_processes(cluster, step, fault_target)
        cluster.pause(*blockers)
        cluster.kill(fault_target)
        if step == "copy":
            cluster.wait_until_removed(fault_target, "data")
        else:
            time.sleep(0.15)
        fault.inject()
        cluster.resume(*blockers)
        fault.wait_for_successor()
        fault.repair()
        cluster.wait_until_healthy()
        cluster.start(only=fault_target)
    recorder.stop_without_errors(STALL_GOAL_SECONDS)
    history.check()


@pytest.mark.parametrize("kind", ["kill", "freeze"])
def test_leader_fails_at_each_step_of_a_fence(start_cluster, kind):
    cluster = start_cluster(managers=3)
    history, recorder = start_load(cluster)
    for step in ["commit", "confirmation"]:
        recorder_to_fence = history.start_recorder(f"fenced-{step}")
        fault = LeaderFault(cluster, kind)
        blockers = list_blocking_processes(cluster, step)
        cluster.pause(*blockers)
        command = [
            TWINBLOCK,
            "history",
            "fence",
            "data",
            "--node",
            recorder_to_fence.node,
            "--output",
            history.create_path(),
        ]
        fence = cluster.spawn("fence", command)
        time.sleep(0.3)
        fence.assert_running()
        fault.inject()
        cluster.resume(*blockers)
        assert fence.wait() == 0
        assert list_attached_nodes(cluster) == ["node-1", "node-2", "node-3"]
        fault.repair()
        recorder_to_fence.wait_until_fenced()
        assert recorder_to_fence.stop()["fenced_attachments"] == 1
    recorder.stop_without_errors(STALL_GOAL_SECONDS)
    history.check()


@pytest.mark.slow
def test_io_continues_and_nobody_is_fenced_after_a_minute_without_managers(start_cluster):
    cluster = start_cluster(managers=3)
    history = History(cluster, cluster.create_volume("data"))
    recorder = history.start_recorder("node", nodes=3, rate=200)
    # No target hears from this node, so only its session with the new leader can prove it alive.
    idle_server = cluster.serve(cluster.create_volume("unused"), node="idle", mode="shared")
    epochs = list_epochs(cluster)
    cluster.kill(*cluster.list_process_ids("manager"))
    time.sleep(60)
    cluster.start()
    time.sleep(12)
    assert list_attached_nodes(cluster) == ["node-1", "node-2", "node-3"]
    assert list_attached_nodes(cluster, "unused") == ["idle"]
    assert list_epochs(cluster) == epochs
    assert idle_server.terminate() == 0
    recorder.stop_without_errors(1)
    history.check()


def copy_metadata(source_directory, destination_directory):
    for path in destination_directory.glob("metadata.db*"):
        path.unlink()
    for path in source_directory.glob("metadata.db*"):
        shutil.copy(path, destination_directory)


def check_refusal_and_recover(cluster):
    def is_refusing():
        return "recover-metadata" in cluster.run("cluster", "status", check=False).stdout

    wait_until(is_refusing, "the refusal to lead")
    result = cluster.run("volume", "create", "refused", size="1M", check=False)
    assert result.returncode == 1 and "recover-metadata" in result.stderr
    assert "50% restoring the revocations" in cluster.run("cluster", "recover-metadata").stderr
    cluster.wait_until_healthy()


@pytest.mark.parametrize("loss", ["lost-sqlite", "old-sqlite", "lost-etcd"])
def test_metadata_is_rebuilt_from_the_drives(start_cluster, work_directory, loss):
    cluster = start_cluster(managers=3 if loss == "lost-etcd" else 1)
    manager_directory, backup_directory = cluster.directory / "manager-1", work_directory / "backup"
    backup_directory.mkdir()
    history, recorder = start_load(cluster)
    cluster.create_volume("deleted")
    if loss == "old-sqlite":
        cluster.kill("manager-1")
        copy_metadata(manager_directory, backup_directory)
        cluster.start()
    cluster.create_volume("new", copies=3)
    cluster.run("volume", "resize", "new", size="512M")
    used_id = cluster.show_volume(cluster.create_volume("newest"))["volume_id"]
    for name in ["deleted", "newest"]:
        cluster.run("volume", "delete", name)
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    cluster.start()
    cluster.wait_until_healthy()
    epochs = list_epochs(cluster)

    cluster.kill(*cluster.list_process_ids("manager"), *cluster.list_process_ids("etcd"))
    copy_metadata(backup_directory, manager_directory)
    for path in cluster.directory.glob("etcd-*/data"):
        shutil.rmtree(path)
    cluster.start()
    check_refusal_and_recover(cluster)

    volumes = cluster.run_json("volume", "list")["volumes"]
    assert {volume["name"]: volume["size_bytes"] >> 20 for volume in volumes} == {"data": 256, "new": 512}
    assert all(new_epoch > old_epoch for new_epoch, old_epoch in zip(list_epochs(cluster), epochs))
    assert cluster.show_volume(cluster.create_volume("next"))["volume_id"] > used_id
    recorder.stop_without_errors(STALL_GOAL_SECONDS)
    history.check()


def test_metadata_is_rebuilt_after_every_process_has_stopped(cluster):
    history, recorder = start_load(cluster)
    recorder.wait_for_writes()
    recorder.process.kill()
    cluster.kill(*cluster.list_process_ids())
    for path in (cluster.directory / "manager-1").glob("metadata.db*"):
        path.unlink()
    cluster.start()
    check_refusal_and_recover(cluster)
    assert list_attached_nodes(cluster) == []
    history.check()

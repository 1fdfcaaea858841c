"""The child process that reports the exit of a target before the kernel closes its sockets."""

import contextlib
import os
import signal
from pathlib import Path

from harness.machine import wait_until
from maintenance_support import wait_for_target_state


def get_sentinel_pid(cluster, target_id):
    target_pid = cluster.get_pid(target_id)
    for path in Path("/proc").glob("[0-9]*"):
        if f"\nPPid:\t{target_pid}\n" in read_process_status(path.name):
            return int(path.name)
    raise AssertionError(f"{target_id} has no child process")


def read_process_status(pid):
    try:
        return Path(f"/proc/{pid}/status").read_text(errors="replace")
    except OSError:
        return ""


def has_exited(pid):
    status = read_process_status(pid)
    return not status or "State:\tZ" in status


def list_descriptors(pid):
    links = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            links.add(os.readlink(path))
    return links


def wait_for_manager_socket(pid, previous_links=None):
    """The sentinel has its channel and one connection."""

    def find_links():
        links = list_descriptors(pid)
        return len(links) == 2 and links != previous_links and links

    return wait_until(find_links, "the sentinel's copy of the manager connection")


def test_sentinel_holds_only_the_current_manager_connection_and_exits_with_its_target(start_cluster):
    cluster = start_cluster(targets=3, managers=1, shards=1)
    pid = get_sentinel_pid(cluster, "target-1")
    links = wait_for_manager_socket(pid)
    cluster.kill("manager-1")
    cluster.start()
    links = wait_for_manager_socket(pid, links)
    assert all(link.startswith("socket:") for link in links)
    assert len(links & list_descriptors(cluster.get_pid("target-1"))) == 1
    cluster.kill("target-1")
    wait_until(lambda: has_exited(pid), "the exit of the sentinel")
    wait_for_target_state(cluster, "target-1", "down")


def test_target_reconnects_without_its_sentinel(start_cluster):
    cluster = start_cluster(targets=3, managers=1, shards=1)
    target_pid = cluster.get_pid("target-1")
    os.kill(get_sentinel_pid(cluster, "target-1"), signal.SIGKILL)
    cluster.kill("manager-1")
    cluster.start()
    wait_for_target_state(cluster, "target-1", "up")
    assert cluster.get_pid("target-1") == target_pid

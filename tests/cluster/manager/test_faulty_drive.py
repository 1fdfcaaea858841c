"""One drive fails, hangs or slows down while its target keeps sending heartbeats."""

import socket
import time

import pytest

from harness.filtered_drive import FilteredDrive
from harness.history import History
from harness.machine import get_memory_mib, wait_until

FAULT_TARGET = "target-1"


class FaultyDrive(FilteredDrive):
    def __init__(self, cluster):
        directory = cluster.work_directory
        self.error_path, self.rate_path = directory / "inject-error", directory / "rate"
        self.pause_path = directory / "pause.sock"
        parameters = ["error-pwrite=EIO", "error-pwrite-rate=1", f"error-pwrite-file={self.error_path}"]
        parameters += [f"pause-control={self.pause_path}", f"rate-file={self.rate_path}"]
        cluster.kill(FAULT_TARGET)
        super().__init__(cluster, FAULT_TARGET, ["error", "pause", "rate"], parameters)
        cluster.start()

    def set_paused(self, is_paused):
        with socket.socket(socket.AF_UNIX) as control:
            control.connect(str(self.pause_path))
            control.sendall(b"p" if is_paused else b"r")
            control.recv(1)

    def get_state(self):
        return self.cluster.get_target_status(FAULT_TARGET)["drives"][0]["state"]

    def close(self):
        self.set_paused(False)
        self.rate_path.write_text("100G")
        self.detach_device()


@pytest.fixture
def drive(start_cluster):
    faulty_drive = FaultyDrive(start_cluster(drives=2, drive_size="1G"))
    yield faulty_drive
    faulty_drive.close()


def start_load(cluster):
    history = History(
        cluster, cluster.create_volume("first", "512M"), cluster.create_volume("second", "512M")
    )
    assert cluster.get_target_status(FAULT_TARGET)["drives"][0]["replica_count"] > 0
    recorder = history.start_recorder("writer", nodes=3, queue_depth=4)
    recorder.wait_for_writes()
    return history, recorder


def assert_status_names_the_drive(cluster):
    problems = cluster.get_status()["problems"]
    assert any(
        "drive-1.img" in problem["description"] and FAULT_TARGET in problem["description"]
        for problem in problems
    )


def test_drive_acknowledges_nothing_after_a_failed_write(drive):
    cluster = drive.cluster
    history, recorder = start_load(cluster)
    drive.error_path.touch()
    wait_until(lambda: drive.get_state() == "failed", "the drive failure")
    drive.error_path.unlink()
    cluster.wait_until_healthy()
    time.sleep(1)
    assert drive.get_state() == "failed" and cluster.get_target_status(FAULT_TARGET)["state"] == "up"
    assert_status_names_the_drive(cluster)
    cluster.kill(FAULT_TARGET)
    cluster.start()
    wait_until(lambda: drive.get_state() == "up", "the drive's return")
    recorder.stop_without_errors(2)
    history.check()


def test_io_resumes_beside_a_hung_drive(drive):
    cluster = drive.cluster
    history, recorder = start_load(cluster)
    memory_mib = get_memory_mib(cluster.get_pid(FAULT_TARGET))
    drive.set_paused(True)
    wait_until(lambda: drive.get_state() == "hung", "the detection")
    cluster.wait_until_healthy()
    assert_status_names_the_drive(cluster)
    time.sleep(3)
    assert get_memory_mib(cluster.get_pid(FAULT_TARGET)) < memory_mib + 128
    drive.set_paused(False)
    time.sleep(1)
    recorder.stop_without_errors(5)
    history.check()


def test_slow_drive_is_evicted(drive):
    cluster = drive.cluster
    history, recorder = start_load(cluster)
    drive.rate_path.write_text("2M")  # Bits per second.
    wait_until(lambda: drive.get_state() != "up", "the detection", 90, 0.5)
    assert_status_names_the_drive(cluster)
    wait_until(
        lambda: cluster.get_target_status(FAULT_TARGET)["drives"][0]["replica_count"] == 0,
        "the drain",
        120,
        0.5,
    )
    recorder.stop_without_errors()
    history.check()

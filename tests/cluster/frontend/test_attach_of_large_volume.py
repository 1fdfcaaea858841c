"""The daemon has one event loop, so the CPU time of an attach delays the IO of all other exports."""

import os
from pathlib import Path

from frontend_support import Daemon

MAX_CPU_SECONDS = 0.5


def measure_attach_cpu_seconds(daemon, **options):
    def read_cpu_seconds():
        fields = Path(f"/proc/{daemon.process.pid}/stat").read_text().rpartition(")")[2].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    start_seconds = read_cpu_seconds()
    daemon.attach("volume", timeout_seconds=60, **options)
    return read_cpu_seconds() - start_seconds


def test_availability_check_of_a_large_volume_takes_little_cpu_time(start_cluster):
    cluster = start_cluster(targets=4, drives=32, drive_size="4T", overcommit=2)
    cluster.create_volume("volume", "256T")
    daemon = Daemon(cluster)
    baseline_seconds = measure_attach_cpu_seconds(daemon)
    daemon.run("detach", "volume")
    cpu_seconds = measure_attach_cpu_seconds(daemon, wait=True)
    assert cpu_seconds < baseline_seconds + MAX_CPU_SECONDS

"""`twinblock bench`: its workloads, its report and its cleanup."""

import json
import signal
import time

import pytest

from harness.machine import TWINBLOCK, wait_until

SMALL_RUN = {"seconds": 0.5, "warmup": 0, "clients": 2, "volume_size": "4M"}


def list_volumes(cluster):
    return cluster.run_json("volume", "list")["volumes"]


@pytest.mark.parametrize(
    "options",
    [
        pytest.param({"read_percent": 50}, marks=pytest.mark.sanitizer),
        {"mode": "shared", "nodes": 8, "queue_depth": 1, "distribution": "single-block", "block_size": 512},
        {"block_size": "1M", "queue_depth": 2, "distribution": "sequential", "discard": True},
        {"no_prefill": True, "distribution": "uniform", "read_percent": 30, "copies": 3},
    ],
)
def test_verifies_its_data_and_deletes_its_volumes(cluster, options):
    report = cluster.run_json("bench", **SMALL_RUN, **options)
    assert report["errors"] == report["wrong_blocks"] == 0 and report["copies_identical"]
    assert min(report["verified_bytes"], report["compared_bytes"], report["min_node_operations"]) > 0
    assert 0 < report["p50_us"] <= report["p99_us"] <= report["p999_us"] <= report["max_us"]
    assert report["cpu_cores"] > report["client_cpu_cores"] > 0
    assert list_volumes(cluster) == []


@pytest.mark.parametrize("block_size", ["4K", "12K"])
def test_data_size_bounds_the_data_of_large_volumes(start_cluster, block_size):
    cluster = start_cluster(overcommit=100_000)
    options = {**SMALL_RUN, "volumes": 2, "volume_size": "2TB", "data_size": "36M", "read_percent": 30}
    report = cluster.run_json("bench", **options, block_size=block_size, distribution="uniform")
    assert report["errors"] == report["wrong_blocks"] == 0 and report["copies_identical"]
    assert report["compared_bytes"] == report["data_size_bytes"] == 36 << 20
    assert report["verified_bytes"] > report["data_size_bytes"]


def test_open_loop_keeps_its_rate_and_counts_a_stall_from_the_intended_time(cluster):
    ready_path = cluster.work_directory / "ready"
    flags = [
        "--seconds",
        "3",
        "--rate",
        "500",
        "--nodes",
        "10",
        "--shared-percent",
        "10",
        "--volume-size",
        "1M",
    ]
    bench = cluster.spawn("bench", [TWINBLOCK, "bench", "--json", "--ready-file", ready_path, *flags])
    wait_until(ready_path.exists, "the start of the measurement")
    cluster.pause("target-1")
    time.sleep(0.3)
    cluster.resume("target-1")
    assert bench.wait() == 0
    report = json.loads(bench.stdout_path.read_text())
    assert report["operations"] == pytest.approx(1500, rel=0.2)
    assert report["longest_stall_ms"] > 200 and report["p99_us"] > 100_000
    assert len(report["intervals"]) == 3 and report["shared_volumes"]["iops"] > 0


def test_interruption_deletes_the_volumes(cluster):
    ready_path = cluster.work_directory / "ready"
    flags = ["--seconds", "100", "--rate", "100", "--volume-size", "1M", "--ready-file", ready_path]
    bench = cluster.spawn("bench", [TWINBLOCK, "bench", *flags])
    wait_until(ready_path.exists, "the start of the measurement")
    bench.popen.send_signal(signal.SIGINT)
    assert bench.wait() == 1
    assert list_volumes(cluster) == []


def test_refuses_bad_options_and_volumes_that_do_not_fit(cluster):
    for options in ({"block_size": 1000}, {"volumes": 1}, {"seconds": "nan"}, {"distribution": "normal"}):
        assert cluster.run("bench", check=False, **options).returncode == 2, options
    assert cluster.run("bench", check=False, volume_size="1G", volumes=100).returncode == 1
    assert list_volumes(cluster) == []

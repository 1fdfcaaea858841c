"""A node's bulk IO fills its own link, which drops nothing."""

import json
import subprocess

import pytest

NODE_HOST = "127.4.0.1"
LOAD_SECONDS = 30


def start_fio(daemon, volume_names, flags):
    command = "fio --ioengine=nbd --thread --output-format=json --group_reporting --continue_on_error=all"
    jobs = [word for name in volume_names for word in (f"--name={name}", f"--uri={daemon.get_uri(name)}")]
    return subprocess.Popen([*command.split(), *flags.split(), *jobs], stdout=subprocess.PIPE, text=True)


def wait_for_report(fio):
    output = fio.communicate()[0]
    return json.JSONDecoder().raw_decode(output[output.index("{") :])[0]["jobs"][0]


def create_volumes(cluster, volume_count):
    names = [f"volume-{index}" for index in range(volume_count)]
    for name in names:
        cluster.create_volume(name, "12M")
    return names


def list_epochs(cluster, volume_name):
    return [group["epoch"] for group in cluster.show_volume(volume_name)["groups"]]


@pytest.mark.slow
@pytest.mark.parametrize(
    "direction, rate_mbit, volume_count, depth",
    [("write", 1000, 25, 12), ("read", 1000, 25, 24), ("write", 50, 1, 12)],
)
def test_five_seconds_of_bulk_io_fence_no_lock_holder(cluster, direction, rate_mbit, volume_count, depth):
    names = create_volumes(cluster, volume_count)
    cluster.create_volume("catalog", "16M", sector_size=512, fence_timeout="5m")
    daemon = cluster.serve(*names, "catalog", mode="shared", io_timeout="never", source_host=NODE_HOST)
    epochs = list_epochs(cluster, "catalog")
    if direction == "read":
        assert wait_for_report(start_fio(daemon, names, "--rw=write --bs=1M"))["total_err"] == 0
    timing = f"--time_based --runtime={LOAD_SECONDS}"
    with cluster.network.limit_links([f"src {NODE_HOST}", f"dst {NODE_HOST}"], rate_mbit):
        bulk_fio = start_fio(daemon, names, f"--rw={direction} --bs=1M --iodepth={depth} {timing}")
        small_fio = start_fio(daemon, ["catalog"], f"--rw=randwrite --bs=512 --rate_iops=20 {timing}")
        bulk, small = wait_for_report(bulk_fio), wait_for_report(small_fio)
    assert "fencing attachment" not in cluster.read_log("manager-1")
    assert (bulk["total_err"], small["total_err"]) == (0, 0)
    assert list_epochs(cluster, "catalog") == epochs


@pytest.mark.slow
def test_only_the_excess_of_deep_queues_times_out(cluster):
    """The requests are 21 s of link time."""
    rate_mbit = 200
    idle_name, *names = create_volumes(cluster, 17)
    daemon = cluster.serve(idle_name, *names, source_host=NODE_HOST)
    epochs = list_epochs(cluster, idle_name)
    with cluster.network.limit_links([f"src {NODE_HOST}"], rate_mbit):
        timing = f"--time_based --runtime={LOAD_SECONDS}"
        bulk_fio = start_fio(daemon, names, f"--rw=write --bs=1M --iodepth=16 {timing}")
        small = wait_for_report(start_fio(daemon, [idle_name], f"--rw=write --bs=4k --rate_iops=5 {timing}"))
        bulk = wait_for_report(bulk_fio)
    assert small["total_err"] == 0
    assert 0 < bulk["total_err"] < bulk["write"]["total_ios"]
    useful_mbit = (bulk["write"]["total_ios"] - bulk["total_err"]) * 2 * 8 * (1 << 20) / 1e6
    assert useful_mbit / (bulk["write"]["runtime"] / 1000) > 0.5 * rate_mbit
    assert list_epochs(cluster, idle_name) == epochs

"""Commands and API requests fail instead of ignoring an argument, existing data or a failed output."""

import os
import subprocess

import pytest

from harness.machine import wait_until
from operations_support import ApiClient, assert_refused, edit_config
from recovery_support import check_volume, fill_volume

MIB = 1 << 20


def test_recorder_refuses_foreign_data_behind_recorded_data(start_cluster, work_directory):
    cluster = start_cluster(groups_per_volume=1)
    cluster.create_volume("data", size="16M")
    options = {"seconds": 0.3, "hot_blocks": 0, "discard_weight": 0, "sector_discard_weight": 0}
    write_count = 0
    while write_count < 200:
        path = work_directory / f"{next(cluster.name_counter)}.history"
        write_count += cluster.run_json("history", "record", "data", output=path, blocks=64, **options)[
            "writes"
        ]
    fill_volume(cluster, "data", MIB, offset_bytes=3 * MIB)

    path = work_directory / "refused.history"
    result = cluster.run("history", "record", "data", output=path, blocks=1024, check=False, **options)
    assert_refused(result, f"has data at offset {3 * MIB} that no recorder wrote")
    check_volume(cluster, "data", MIB, offset_bytes=3 * MIB)


def test_api_refuses_arguments_in_the_wrong_part_of_a_request(cluster):
    volume_id = cluster.show_volume(cluster.create_volume("data"))["volume_id"]
    client = ApiClient(cluster, cluster.directory / "administrator.pem")
    for method, path, body in [
        ("DELETE", f"/v1/volumes/data?volume_id={volume_id + 1}", None),
        ("POST", "/v1/targets/target-1/drain?drive=missing", {}),
        ("GET", "/v1/volumes", {"label": ["team=other"]}),
    ]:
        status_code, reply = client.send_request(method, path, body)
        assert status_code == 400 and "takes its arguments in" in reply["message"], (method, reply)
    assert cluster.show_volume("data")["volume_id"] == volume_id
    assert cluster.get_target_status("target-1")["state"] == "up"


@pytest.mark.parametrize(
    "method, path, body",
    [
        ("PATCH", "/v1/volumes/data", {"allowed_nodes": {"node_names": None}}),
        ("PATCH", "/v1/volumes/data", {"size_bytes": 2 * MIB, "expected_size_bytes": None}),
        ("POST", "/v1/volumes", {"name": "other", "size_bytes": MIB, "allowed_nodes": None}),
        ("DELETE", "/v1/volumes/data", {"volume_id": None}),
        ("DELETE", "/v1/volumes/data", {"volume_id": 0}),
        ("PATCH", "/v1/volumes/data", {"size_bytes": 2 * MIB, "volumeId": "0"}),
        ("POST", "/v1/targets/target-1/drain", {"drive": None}),
        ("POST", "/v1/targets/target-1/drain", {"drive": ""}),
        ("POST", "/v1/targets/target-1/drain", "{'drive': '',}"),
    ],
)
def test_api_refuses_a_missing_value_that_would_widen_a_request(start_cluster, method, path, body):
    cluster = start_cluster(targets=3)
    client = ApiClient(cluster, cluster.directory / "administrator.pem")
    volume = {"name": "data", "size_bytes": MIB, "allowed_nodes": ["null"]}
    assert client.send_request("POST", "/v1/volumes", volume)[0] == 200
    status_code, reply = client.send_request(method, path, body)
    assert status_code == 400 and "omit it" in reply["message"], reply
    assert volume.items() <= cluster.show_volume("data").items()
    assert cluster.get_target_status("target-1")["state"] == "up"


def test_api_refuses_a_body_that_contradicts_the_path(cluster):
    cluster.create_volume("data")
    client = ApiClient(cluster, cluster.directory / "administrator.pem")
    for method, path, body in [
        ("PATCH", "/v1/volumes/data", {"name": "other"}),
        ("DELETE", "/v1/volumes/data", {"name": "other"}),
        ("POST", "/v1/targets/target-1/drain", {"target_name": "target-2"}),
        ("POST", "/v1/targets/target-1/drain", {"action": "TARGET_ACTION_RESUME"}),
    ]:
        status_code, reply = client.send_request(method, path, body)
        assert status_code == 400 and "differs from the path" in reply["message"], (method, reply)
    assert cluster.get_target_status("target-1")["state"] == "up"
    assert client.send_request("PATCH", "/v1/volumes/data", {"name": "data", "iops_limit": 100})[0] == 200


def test_configuration_check_refuses_an_advertised_host_with_a_port(cluster):
    path = cluster.directory / "target-1/config.toml"
    for host in ("store-1:7100", "10.0.0.1:7100", "[fd00::1]:7100"):
        edit_config(path, advertised_host=host)
        assert_refused(cluster.run("target", "run", "--check", config=path, check=False), "has a port")
    for host in ("store-1", "10.0.0.1", "[fd00::1]", "fd00::1", "::1"):
        edit_config(path, advertised_host=host)
        cluster.run("target", "run", "--check", config=path)


def test_exec_command_gets_an_advertised_ipv6_address_without_brackets(cluster):
    old_address = cluster.get_target_status("target-1")["addresses"][0]
    host = "::ffff:" + old_address.split(":")[0]
    cluster.kill("target-1")
    edit_config(cluster.directory / "target-1/config.toml", advertised_host=host)
    cluster.start(only="target-1")
    wait_until(lambda: host in str(cluster.get_target_status("target-1")["addresses"]), "the new address")
    cluster.wait_until_healthy()
    result = cluster.run("target", "stop", "target-1", exec='echo "host=$TWINBLOCK_HOST"; false', check=False)
    assert_refused(result, f"host={host}\n")


def test_empty_option_value_does_not_select_the_default(cluster):
    cluster.create_volume("data")
    for command in [
        "volume delete data --yes --cluster",
        "drive add target-1 missing.img --config",
        "target stop target-1 --exec",
        "detach data --state-directory",
        "credential issue client node-1 --output-directory",
    ]:
        arguments = command.split()
        assert_refused(cluster.run(*arguments, "", check=False), f"{arguments[-1]}: must not be empty", 2)
    assert cluster.show_volume("data")["name"] == "data"


def run_with_output(cluster, command, output):
    return subprocess.run(
        [cluster.binary_path, *command.split()],
        env={**os.environ, **cluster.get_environment()},
        stdout=output,
        stderr=subprocess.PIPE,
        text=True,
    )


def test_lost_output_fails_the_command_unless_its_reader_has_exited(cluster):
    cluster.create_volume("data")
    read_descriptor, write_descriptor = os.pipe()
    os.close(read_descriptor)
    with open("/dev/full", "w") as full_device, open(write_descriptor, "w") as closed_pipe:
        for command in [
            "volume list",
            "cluster status --json",
            "volume verify data",
            "credential token",
            "top",
        ]:
            assert_refused(run_with_output(cluster, command, full_device), "No space left on device")
            assert run_with_output(cluster, command, closed_pipe).returncode == 0

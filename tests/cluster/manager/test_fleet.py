"""Load per volume and node, operations on many volumes and targets, and the spellings that people type."""

import os
import pty
import subprocess
import tarfile

from frontend_support import connect_nbd
from harness.history import History
from harness.machine import wait_until
from operations_support import (
    ApiClient,
    assert_refused,
    get_manager,
    scrape_metrics,
    wait_for_audit_entry,
    write_client_config,
)

MIB = 1 << 20


def list_volume_names(cluster, *arguments, **options):
    return [volume["name"] for volume in cluster.run_json("volume", "ls", *arguments, **options)["volumes"]]


def get_target_states(cluster):
    return {target["id"]: target["state"] for target in cluster.run_json("target", "list")["targets"]}


def test_top_shows_the_load_and_a_stall_as_the_application_sees_them(start_cluster):
    cluster = start_cluster(targets=2)
    for index in range(25):
        cluster.create_volume(f"idle-{index}", size="1M")
    history = History(cluster, cluster.create_volume("limited"))
    cluster.run("volume", "update", "limited", iops_limit="0.2k")
    recorder = history.start_recorder("writer", mode="exclusive", queue_depth=1)

    def get_busiest(kind):
        return cluster.run_json("top", by=kind, once=True)["rows"][0]

    def has_expected_rate(load):
        return 170 <= load["read_iops"] + load["write_iops"] <= 230

    wait_until(lambda: has_expected_rate(get_busiest("volume")), "the rate of the volume")
    wait_until(lambda: has_expected_rate(get_busiest("node")), "the rate of the node")
    wait_until(lambda: has_expected_rate(cluster.get_status()["load"]), "the rate of the cluster")
    wait_until(lambda: get_busiest("target")["write_iops"] > 0, "the rate of a target")
    assert (get_busiest("volume")["name"], get_busiest("volume")["errors"]) == ("limited", 0)
    metrics = scrape_metrics(get_manager(cluster)["metrics_address"])
    assert len(metrics["twinblock_busiest_volume_write_iops"]) == 20

    cluster.pause("target-1", "target-2")
    wait_until(lambda: get_busiest("volume")["p99_us"] >= 700_000, "the stall in the p99")
    cluster.resume("target-1", "target-2")
    recorder.stop()


def test_used_bytes_follow_writes_and_discards(cluster):
    server = cluster.serve(cluster.create_volume("first"), cluster.create_volume("second"))
    first, second = (connect_nbd(server.get_uri(name)) for name in ("first", "second"))
    first.pwrite(b"x" * 8 * MIB, 0)
    second.pwrite(b"x" * MIB, 0)
    wait_until(lambda: cluster.show_volume("first")["used_bytes"] == 8 * MIB, "the first volume's data")
    wait_until(lambda: cluster.show_volume("second")["used_bytes"] == MIB, "the second volume's data")
    first.trim(256 * MIB, 0)
    wait_until(lambda: cluster.show_volume("first")["used_bytes"] == 0, "the discard")


def test_node_list_filters_fence_and_preemption_audit(cluster):
    for name, label in [("a", "team=x y"), ("b", "team=z"), ("c", "team=x y")]:
        cluster.create_volume(name, size="4M", label=label)
    server = cluster.serve("a", "b", node="node-1")
    cluster.serve("c", node="node-2")
    version = cluster.run("--version").stdout.split()[1]
    nodes = cluster.run_json("node", "list")["nodes"]
    assert [(node["name"], node["attachment_count"]) for node in nodes] == [("node-1", 2), ("node-2", 1)]
    status = cluster.run_json("status")
    assert {process["version"] for process in nodes + status["targets"] + status["managers"]} == {version}
    assert list_volume_names(cluster, node="node-1") == ["a", "b"]
    assert list_volume_names(cluster, label="team=x y") == ["a", "c"]
    api = ApiClient(cluster, cluster.directory / "administrator.pem")
    assert api.send_request("GET", "/v1/volumes?label=team%3Dx+y&node=node-2&limit=9")[1]["total_count"] == 1
    assert api.send_request("GET", "/v1/volumes?nod=node-2")[0] == 400

    server.pause()
    assert_refused(cluster.run("node", "fence", "node-11", check=False), "nothing was fenced")
    for _ in range(2):
        assert "fenced from 2 volumes" in cluster.run("node", "fence", "node-1").stdout
    assert list_volume_names(cluster, node="node-1") == []
    assert list_volume_names(cluster, node="node-2") == ["c"]
    cluster.serve("c", node="node-3", preempt=True)
    entry = wait_for_audit_entry(cluster, command="preempt_volume", principal="client:node-3")
    assert entry["arguments"]["name"] == "c"


def test_copy_count_changes_under_load(cluster):
    history = History(cluster, cluster.create_volume("data", size="32M"))
    recorder = history.start_recorder("writer", queue_depth=4)
    for copy_count in (3, 2, 3):

        def has_copy_count():
            groups = cluster.show_volume("data")["groups"]
            return all(
                [replica["state"] for replica in group["replicas"]] == ["in_sync"] * copy_count
                for group in groups
            )

        cluster.run("volume", "update", "data", copies=copy_count)
        wait_until(has_copy_count, f"{copy_count} copies")
    recorder.stop_without_errors()
    history.check()


def test_shared_groups_keep_the_highest_copy_count_and_account_for_it(start_cluster):
    cluster = start_cluster(targets=3, drive_size="1G")
    names = [cluster.create_volume(f"volume-{index}", size="32M") for index in range(12)]

    def list_groups(name):
        return {group["group_id"]: group["replicas"] for group in cluster.show_volume(name)["groups"]}

    def has_copies(name, copy_count):
        states = [[replica["state"] for replica in replicas] for replicas in list_groups(name).values()]
        return all(group_states == ["in_sync"] * copy_count for group_states in states)

    group_ids = {name: set(list_groups(name)) for name in names}

    def wait_for_provisioned_bytes(*three_copy_names):
        raised_ids = set().union(*(group_ids[name] for name in three_copy_names))
        expected_bytes = sum(32 * MIB * (2 + len(ids & raised_ids) / len(ids)) for ids in group_ids.values())
        wait_until(
            lambda: cluster.get_status()["provisioned_bytes"] == expected_bytes,
            f"{expected_bytes} provisioned bytes",
        )

    first = names[0]
    second = max(names[1:], key=lambda name: len(group_ids[name] & group_ids[first]))
    assert group_ids[first] & group_ids[second]
    wait_for_provisioned_bytes()
    for name in (first, second):
        cluster.run("volume", "update", name, copies=3)
        cluster.run("cluster", "wait")
        assert has_copies(name, 3)
    wait_for_provisioned_bytes(first, second)

    cluster.run("volume", "update", first, copies=2)
    wait_for_provisioned_bytes(second)
    cluster.kill("manager-1")
    cluster.start()
    cluster.wait_until_healthy()
    wait_for_provisioned_bytes(second)
    assert has_copies(second, 3)

    cluster.run("volume", "delete", second)
    del group_ids[second]
    wait_for_provisioned_bytes()
    wait_until(lambda: has_copies(first, 2), "2 copies")


def test_deletion_is_protected_and_confirmed_on_a_terminal(cluster):
    def delete_on_terminal(answer):
        controller, terminal = pty.openpty()
        os.write(controller, answer)
        command = [cluster.binary_path, "volume", "delete", "data", "--cluster", cluster.directory]
        exit_status = subprocess.call(command, stdin=terminal, stderr=terminal)
        assert b"Delete volume data" in os.read(controller, 4096)
        os.close(controller)
        os.close(terminal)
        return exit_status

    cluster.run("volume", "update", cluster.create_volume("data"), protect=True)
    assert_refused(cluster.run("volume", "delete", "data", yes=True, check=False), "--no-protect")
    cluster.run("volume", "update", "data", no_protect=True)
    assert delete_on_terminal(b"\n") == 1 and list_volume_names(cluster) == ["data"]
    assert delete_on_terminal(b"y\n") == 0 and list_volume_names(cluster) == []


def test_answer_on_a_terminal_deletes_no_later_volume_of_that_name(cluster):
    controller, terminal = pty.openpty()
    command = [cluster.binary_path, "volume", "delete", cluster.create_volume("data")]
    with subprocess.Popen(
        [*command, "--cluster", cluster.directory], stdin=terminal, stderr=terminal
    ) as deletion:
        assert b"Delete volume data" in os.read(controller, 4096)
        cluster.run("volume", "delete", "data")
        cluster.create_volume("data")
        os.write(controller, b"y\n")
    os.close(controller)
    os.close(terminal)
    assert deletion.returncode == 1 and list_volume_names(cluster) == ["data"]


def test_rack_is_stopped_and_drained(start_cluster):
    cluster = start_cluster(targets=6, racks=3)
    cluster.create_volume("data")
    mirror_ids = cluster.get_replica_targets("data")
    assert_refused(cluster.run("target", "stop", *mirror_ids, check=False), "last in_sync copy")
    assert set(get_target_states(cluster).values()) == {"up"}
    cluster.wait_until_healthy()

    cluster.run("target", "stop", rack="rack-1", defer="2h")
    assert not cluster.is_running("target-1") and not cluster.is_running("target-4")
    status = cluster.get_status()
    assert (status["worst_severity"], status["rebuild"]["state"]) == ("notice", "deferred")
    stops = [problem for problem in status["problems"] if problem["cause"] == "planned_stop"]
    assert [int(problem["description"].split()[-2]) > 7000 for problem in stops] == [True, True]
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("target", "drain", rack="rack-2", timeout=120)
    assert [name for name, state in get_target_states(cluster).items() if state == "drained"] == [
        "target-2",
        "target-5",
    ]


def test_restart_fails_if_the_process_keeps_running(cluster):
    cluster.create_volume("data")
    result = cluster.run("cluster", "restart", exec="true", timeout=1, check=False, timeout_seconds=15)
    assert_refused(result, "manager-1 did not restart")
    result = cluster.run(
        "target", "restart", "target-1", exec="true", timeout=1, check=False, timeout_seconds=15
    )
    assert_refused(result, "target-1 did not restart")
    assert get_target_states(cluster)["target-1"] == "up"
    cluster.wait_until_healthy()


def test_administrator_credential_expires_and_revocation_warns(cluster):
    options = {"lifetime": "3s", "output_directory": cluster.work_directory}
    assert_refused(cluster.run("credential", "issue", "target", "t", check=False, **options), "administrator")
    cluster.create_volume("data")
    cluster.run("credential", "issue", "administrator", "guest", **options)
    credential_path = cluster.work_directory / "guest.pem"
    config_path = write_client_config(cluster, credential_path)
    cluster.run("status", cluster=config_path)
    token = cluster.run_json("credential", "token", cluster=config_path)["token"]
    api = ApiClient(cluster, token=token)
    wait_until(lambda: api.send_request("GET", "/v1/status")[0] == 401, "the expiry")
    assert_refused(cluster.run("status", cluster=config_path, check=False), "has expired")
    assert "is in use: target:target-1" in cluster.run("credential", "revoke", "target:target-1").stderr
    assert "in use" not in cluster.run("credential", "revoke", "administrator:guest").stderr


def test_wait_reports_a_credential_that_has_expired_since_its_start(cluster):
    options = {"lifetime": "3s", "output_directory": cluster.work_directory}
    cluster.run("credential", "issue", "administrator", "guest", **options)
    config_path = write_client_config(cluster, cluster.work_directory / "guest.pem")
    cluster.kill("manager-1")
    assert_refused(cluster.run("cluster", "wait", cluster=config_path, timeout=5, check=False), "has expired")


def test_restart_reports_a_credential_that_has_expired_since_its_start(cluster):
    cluster.wait_until_healthy()
    options = {"lifetime": "3s", "output_directory": cluster.work_directory}
    cluster.run("credential", "issue", "administrator", "guest", **options)
    config_path = write_client_config(cluster, cluster.work_directory / "guest.pem")
    result = cluster.run("cluster", "restart", cluster=config_path, exec="sleep 5", timeout=1, check=False)
    assert_refused(result, "has expired")


def test_support_bundle_has_no_key_and_no_block_data(cluster):
    marker = b"block-data-marker-0123456789abcd"
    connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri()).pwrite(marker * 128, 0)
    cluster.kill("target-4")
    path = cluster.work_directory / "support bundle.tar.gz"
    cluster.run("support-bundle", path)
    assert_refused(cluster.run("support-bundle", path, check=False), "already exists")
    with tarfile.open(path) as archive:
        files = {member.name[2:]: archive.extractfile(member).read() for member in archive if member.isfile()}
    assert b"target_down" in files["status.json"] and b"target-4.metrics" in files["summary.txt"]
    assert b"twinblock_build_info" in files["target-1.metrics"] and b"drives" in files["target-1.toml"]
    assert b"begins term" in files["manager-1.log"]
    assert [name for name, content in files.items() if marker in content or b"PRIVATE KEY" in content] == []


def test_common_spellings_work_or_are_explained(cluster):
    cluster.create_volume("data", size="50Mi")
    cluster.run("volume", "resize", "data", size="+2M")
    result = cluster.run(
        "volume", "update", "data", iops_limit="20k", bandwidth_limit="200MiB/s", allow_nodes="ndoe-1"
    )
    assert "node ndoe-1 is unknown" in result.stderr
    volume = cluster.show_volume("data")
    assert [volume[key] for key in ("size_bytes", "iops_limit", "bytes_per_second_limit")] == [
        52 * MIB,
        20_000,
        200 * MIB,
    ]
    for words, expected_command in [
        (["volume", "craete"], "volume create"),
        (["rebalance"], "cluster rebalance"),
    ]:
        assert_refused(cluster.run(*words, check=False), f"`twinblock {expected_command}`", exit_status=2)
    arguments = ["target", "run", "--check", "--config", cluster.directory / "target-1/config.toml"]
    cluster.run(*arguments)
    cluster.get_drive_path("target-1").unlink()
    assert_refused(cluster.run(*arguments, check=False), "drive-1.img")

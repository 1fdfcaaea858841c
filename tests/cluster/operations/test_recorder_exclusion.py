"""`history record` overwrites nothing that an application has written or may still write."""

from frontend_support import connect_nbd
from harness.history import History
from maintenance_support import VOLUME_BYTES, start_targets, start_with_one_group, wait_for_problem
from metadata_support import kill_simultaneously
from operations_support import assert_refused
from recovery_support import MIB, check_pattern, check_volume, lose_and_recover_metadata, write_pattern


def record_history(cluster, **options):
    output_path = History(cluster).create_path()
    return cluster.run("history", "record", "data", output=output_path, seconds=0.5, check=False, **options)


def test_recorder_refuses_an_empty_volume_that_an_application_has_attached(start_cluster):
    cluster = start_cluster(targets=2)
    server = cluster.serve(cluster.create_volume("data", "4M"), mode="shared", node="database")
    handle = connect_nbd(server.get_uri())
    assert_refused(record_history(cluster), "an application on node database")
    assert_refused(record_history(cluster, mode="exclusive", preempt=True), "an application on node database")
    assert handle.pread(4 * MIB, 0) == bytes(4 * MIB)
    handle.shutdown()
    assert server.terminate() == 0
    assert record_history(cluster).returncode == 0


def test_application_cannot_write_beside_a_recorder(start_cluster):
    cluster = start_cluster(targets=2)
    history = History(cluster, cluster.create_volume("data", "4M"))
    recorder = history.start_recorder("recorder")
    options = {"nbd": cluster.work_directory / "nbd.sock", "mode": "shared", "timeout_seconds": 30}
    assert_refused(cluster.run("serve", "data", check=False, **options), "`twinblock history record`")
    assert cluster.serve("data", mode="read-only").terminate() == 0
    recorder.stop_without_errors()


def test_preempted_recorder_does_not_return_after_the_application_has_detached(start_cluster):
    cluster = start_cluster(targets=2)
    history = History(cluster, cluster.create_volume("data", "4M"))
    recorder = history.start_recorder("recorder", reattach=True, preempt=True)
    recorder.process.pause()
    server = cluster.serve("data", mode="shared", preempt=True)
    handle = connect_nbd(server.get_uri())
    write_pattern(handle, "application", 4 * MIB)
    handle.shutdown()
    assert server.terminate() == 0
    recorder.process.resume()
    assert recorder.process.wait(60) == 1
    assert "an application may have written" in recorder.process.stderr_path.read_text()
    check_pattern(connect_nbd(cluster.serve("data").get_uri()), "application", 4 * MIB)


def test_recorder_excludes_an_application_after_a_metadata_recovery(start_cluster):
    cluster = start_cluster(targets=2)
    recorder = History(cluster, cluster.create_volume("data", "4M")).start_recorder("recorder")
    lose_and_recover_metadata(cluster)
    options = {"nbd": cluster.work_directory / "nbd.sock", "mode": "shared", "timeout_seconds": 30}
    assert_refused(cluster.run("serve", "data", check=False, **options), "`twinblock history record`")
    recorder.stop_without_errors()


def test_preempted_recorder_does_not_return_after_a_metadata_recovery(start_cluster):
    cluster = start_cluster(targets=2)
    history = History(cluster, cluster.create_volume("data", "4M"))
    recorder = history.start_recorder("recorder", reattach=True, preempt=True)
    recorder.process.pause()
    server = cluster.serve("data", mode="shared", preempt=True)
    handle = connect_nbd(server.get_uri())
    write_pattern(handle, "application", 4 * MIB)
    handle.shutdown()
    assert server.terminate() == 0
    lose_and_recover_metadata(cluster)
    recorder.process.resume()
    assert recorder.process.wait(60) == 1
    check_pattern(connect_nbd(cluster.serve("data").get_uri()), "application", 4 * MIB)


def start_with_lost_blocks(start_cluster):
    """A salvage from a former replica, which has every block but cannot prove that."""
    cluster, (former_id, _) = start_with_one_group(start_cluster, targets=6)
    cluster.kill(former_id)
    cluster.wait_until_removed(former_id, "data")
    cluster.wait_until_healthy()
    member_ids = cluster.get_replica_targets("data")
    kill_simultaneously(cluster, *member_ids)
    start_targets(cluster, former_id)
    wait_for_problem(cluster, wait_cause="no_current_copy")
    assert cluster.run_json("volume", "salvage", "data", assume_lost=",".join(member_ids))["lost_ranges"]
    cluster.wait_until_healthy()
    return cluster


def test_recorder_keeps_the_versions_of_lost_blocks(start_cluster):
    cluster = start_with_lost_blocks(start_cluster)
    assert_refused(record_history(cluster), "--overwrite-unreadable-blocks")
    cluster.run("volume", "salvage", "data", accept_unproven_blocks=True, yes=True)
    check_volume(cluster, "data", VOLUME_BYTES)


def test_recorder_overwrites_lost_blocks_on_request(start_cluster):
    cluster = start_with_lost_blocks(start_cluster)
    assert record_history(cluster, overwrite_unreadable_blocks=True).returncode == 0

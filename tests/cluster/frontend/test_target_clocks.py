"""The clocks of the targets, with which a daemon measures a pause of its machine (rule F4)."""

import contextlib
import time
from functools import partial

import pytest

from frontend_support import STRIPE_UNIT_BYTES, find_first_group
from hidden_pause_support import KEEP_ALIVE_FEATURE, SET_FEATURES, WRITE, PausableExport, restart_targets
from library_support import READ_ONLY
from nvme_queue_support import connect_queues, serve_nvme
from operations_support import assert_refused
from pipelined_nbd_support import NEW_BLOCK, OLD_BLOCK, PipelinedNbdClient

KEEP_ALIVE = 0x18
SHIFTED_CLOCK = ["unshare", "--time", "--monotonic"]
SECTOR_SIZE = 512


def test_unavailable_group_fails_no_nvme_write_to_another_group(start_cluster):
    cluster = start_cluster(targets=5, groups_per_volume=2)
    server = serve_nvme(cluster, cluster.create_volume("volume"))
    target_ids, offset_bytes = find_first_group(cluster)
    _admin_queue, queue = connect_queues(server)
    other = PipelinedNbdClient(server.socket_path)
    assert queue.write(offset_bytes, OLD_BLOCK)[0] == "ok"
    assert other.write_bytes(OLD_BLOCK, offset_bytes) == 0
    cluster.pause(*target_ids)
    status = queue.write(offset_bytes, NEW_BLOCK)[0]
    assert other.write_bytes(NEW_BLOCK, offset_bytes) == 0
    assert status == "ok"


def test_late_keep_alive_renews_no_controller_after_a_hidden_pause(cluster):
    export = PausableExport(cluster, "shared")
    other = PipelinedNbdClient(cluster.serve("volume", node="other", mode="shared").socket_path)
    export.connect_host(4000)  # The controller expires after 8 s.
    time.sleep(3)
    queue = export.admin_queue
    with queue.open_request() as command_id, export.send_old_write() as send_write, export.pause_machine(7):
        queue.send_bytes(queue.encode_command(command_id, KEEP_ALIVE, (0, 0, 0), namespace_id=0))
        send_write()
        assert other.write_bytes(NEW_BLOCK) == 0
    data = other.read_bytes()
    assert data == NEW_BLOCK


@pytest.mark.parametrize("uptime_seconds, timeout_ms", [(86400, 600_000), (120, 60_000)])
def test_target_on_a_machine_with_a_longer_uptime_ends_no_controller(cluster, uptime_seconds, timeout_ms):
    server = serve_nvme(cluster, cluster.create_volume("volume"), mode="shared")
    admin_queue, queue = connect_queues(server)
    assert admin_queue.execute_command(SET_FEATURES, (KEEP_ALIVE_FEATURE, timeout_ms, 0))[0] == "ok"

    def write_all_groups():
        return {queue.write(index * STRIPE_UNIT_BYTES, OLD_BLOCK)[0] for index in range(8)}

    assert write_all_groups() == {"ok"}
    restart_targets(cluster, cluster.get_replica_targets("volume")[:1], [*SHIFTED_CLOCK, uptime_seconds])
    statuses = {"closed"}
    with contextlib.suppress(ConnectionError):
        deadline = time.monotonic() + 5
        while write_all_groups() == {"ok"} and time.monotonic() < deadline:
            time.sleep(0.05)
        statuses = write_all_groups()
    assert statuses == {"ok"}


def send_old_write_after_new_one(export):
    """The network has delayed the write of the expired controller. Returns the first byte of the block."""
    other = PipelinedNbdClient(export.daemon.socket_path)
    assert other.write_bytes(NEW_BLOCK) == 0
    with contextlib.suppress(ConnectionError), export.send_old_write() as send_write:
        send_write()
    return other.read_bytes()[:1]


def open_export_beside_paused_targets(cluster, mode):
    # libfaketime does not stop this clock, so it stands for that of the hypervisor.
    arguments = ["--reference-clock", "/proc/uptime"]
    return PausableExport(cluster, mode, includes_targets=True, daemon_arguments=arguments)


@pytest.mark.parametrize("mode", ["exclusive", "shared"])
def test_write_of_an_expired_controller_replaces_no_later_one_after_a_pause_with_the_targets(cluster, mode):
    export = open_export_beside_paused_targets(cluster, mode)
    export.connect_host()
    # The clock has a resolution of 1 s, so the measured pause can be 2 s shorter.
    with export.pause_machine(7):
        pass
    assert send_old_write_after_new_one(export) == NEW_BLOCK[:1]


def test_short_pause_with_the_targets_ends_no_controller(cluster):
    export = open_export_beside_paused_targets(cluster, "shared")
    export.connect_host(60_000)
    with export.pause_machine(2):
        pass
    assert send_old_write_after_new_one(export) == OLD_BLOCK[:1]


@pytest.mark.parametrize("path, message", [("/missing", "cannot open"), ("/dev/null", "is no PTP device")])
def test_unusable_reference_clock_is_refused(cluster, path, message):
    assert_refused(cluster.run("serve", "volume", nvme_tcp=0, reference_clock=path, check=False), message)


def test_write_of_an_expired_controller_replaces_no_later_one_after_the_targets_got_new_clocks(
    cluster, open_node
):
    export = PausableExport(cluster, "exclusive")
    reader = open_node("reader").attach_volume("volume", mode=READ_ONLY)
    export.connect_host(4000)  # The controller expires after 8 s.
    with export.pause_machine(9):
        restart_targets(cluster, cluster.list_process_ids("target"), [*SHIFTED_CLOCK, 86400])
        assert reader.read_block() == bytes(len(OLD_BLOCK))
    assert send_old_write_after_new_one(export) == NEW_BLOCK[:1]


def test_new_clocks_of_the_targets_end_only_a_controller_that_precedes_them(cluster, open_node):
    export = PausableExport(cluster, "exclusive")
    reader = open_node("reader").attach_volume("volume", mode=READ_ONLY)
    export.connect_host(60_000)
    export.admin_queue.close()
    target_ids = cluster.list_process_ids("target")
    targets = restart_targets(cluster, target_ids, [*SHIFTED_CLOCK, 86400])
    assert reader.read_block() == bytes(len(OLD_BLOCK))
    export.connect_host(60_000, writes_first=False)
    assert export.queue.write(0, bytes(len(OLD_BLOCK)))[0] == "ok"
    for target in targets:
        target.kill()
    restart_targets(cluster, target_ids, [*SHIFTED_CLOCK, 2 * 86400])
    assert reader.read_block() == bytes(len(OLD_BLOCK))
    assert send_old_write_after_new_one(export) == NEW_BLOCK[:1]


def test_partial_write_of_an_expired_controller_replaces_no_later_one(cluster, monkeypatch):
    monkeypatch.setattr(cluster, "create_volume", partial(cluster.create_volume, sector_size=SECTOR_SIZE))
    export = PausableExport(cluster, "exclusive")
    other = PipelinedNbdClient(export.daemon.socket_path)
    export.connect_host()
    # The daemon keeps the block of a partial write, so the next ones need no read and no probe.
    assert export.queue.write(2 * SECTOR_SIZE, bytes([1]) * SECTOR_SIZE)[0] == "ok"
    dwords = export.queue.encode_range(0, SECTOR_SIZE)
    offsets = [0, SECTOR_SIZE]
    with export.send_command(WRITE, dwords, OLD_BLOCK[:SECTOR_SIZE]) as send_write, export.pause_machine():
        for offset_bytes in offsets:
            other.send_write(NEW_BLOCK[:SECTOR_SIZE], offset_bytes)
        send_write()  # The network has delayed it.
    assert all(other.receive_reply()[0] == 0 for _ in offsets)
    data = other.read_bytes(SECTOR_SIZE)
    assert data == NEW_BLOCK[:SECTOR_SIZE]

"""The reports of a salvage that loses more ranges than a target lists."""

from maintenance_support import wait_for_problem
from recovery_support import open_volume

VOLUME_BYTES = 40 << 30
STRIPE_UNIT_BYTES = 128 << 10
MAX_LISTED_RANGE_COUNT = 65536


def assert_incomplete_list(reply, expected_rows):
    rows = [(entry["offset_bytes"], entry["size_bytes"]) for entry in reply["lost_ranges"]]
    assert len(rows) == MAX_LISTED_RANGE_COUNT
    assert rows == expected_rows[:MAX_LISTED_RANGE_COUNT]
    assert reply["unlisted_volume_names"] == ["data"]
    assert "the list is incomplete" in reply["message"]


def test_reports_of_a_large_salvage_do_not_count_intact_blocks_as_lost(start_cluster):
    cluster = start_cluster(targets=6, groups_per_volume=2, drive_size="256M", overcommit=10000)
    cluster.create_volume("data", VOLUME_BYTES)
    assert len(cluster.show_volume("data")["groups"]) == 2
    intact_offset = VOLUME_BYTES - STRIPE_UNIT_BYTES
    with open_volume(cluster, "data") as handle:
        handle.pwrite(b"\1" * 4096, 0)
        handle.pwrite(b"\2" * 4096, intact_offset)
    lost_ids = cluster.get_replica_targets("data")
    assert set(lost_ids) != set(cluster.get_replica_targets("data", 1))
    cluster.kill(*lost_ids)
    wait_for_problem(cluster, wait_cause="no_current_copy")
    flags = [word for target_id in lost_ids for word in ("--assume-lost", target_id)]
    reply = cluster.run_json("volume", "salvage", "data", *flags)
    assert f"; {VOLUME_BYTES // 2} bytes could not be proved" in reply["message"]
    assert "volume verify" in reply["message"]
    lost_offsets = range(0, VOLUME_BYTES, 2 * STRIPE_UNIT_BYTES)
    expected_rows = [(offset, STRIPE_UNIT_BYTES) for offset in lost_offsets]
    assert_incomplete_list(reply, expected_rows)

    cluster.wait_until_healthy()
    assert_incomplete_list(
        cluster.run_json("volume", "salvage", "data", "--accept-unproven-blocks"), expected_rows
    )
    lost_ranges = cluster.run_json("volume", "verify", "data")["lost_ranges"]
    assert len(lost_ranges) == len(expected_rows)
    assert [(entry["offset_bytes"], entry["size_bytes"]) for entry in lost_ranges] == expected_rows
    lines = cluster.run("volume", "verify", "data").stdout.splitlines()[1:-1]
    assert [tuple(map(int, line.split())) for line in lines] == expected_rows
    with open_volume(cluster, "data") as handle:
        assert handle.pread(4096, intact_offset) == b"\2" * 4096

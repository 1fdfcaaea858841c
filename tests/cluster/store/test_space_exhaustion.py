"""Requests that fail for lack of space although they add no data."""

import errno
import functools
import subprocess

import nbd

from drive_support import link_blank_drive, move_to_small_file_system, read_bytes
from frontend_support import connect_nbd, run_program
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK, wait_until
from harness.media import erase_cluster
from harness.releases import FEATURE_LEVELS, parametrize_releases
from recovery_support import (
    BLOCK_SIZE,
    MIB,
    check_pattern,
    erase_metadata,
    get_error_number,
    make_blocks,
    recover_with_all_targets,
    write_pattern,
)

GIB = 1 << 30


def test_discard_of_an_empty_thin_volume_fits(start_cluster):
    # Each discard leaves one extent in each group. With 19 groups, those take 84% of the capacity.
    cluster = start_cluster(targets=2, drive_size="32M", overcommit=1_000_000)
    handle = connect_nbd(cluster.serve(cluster.create_volume("thin", "16T")).get_uri())
    offsets = range(0, handle.get_size(), 2 * GIB)
    for offset in offsets:
        handle.trim(2 * GIB, offset)


def test_full_drive_accepts_more_concurrent_overwrites_than_its_version_reserve(start_cluster):
    cluster = start_cluster(targets=2, drive_size="32M", overcommit=4)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data", "64M")).get_uri())
    assert get_error_number(lambda: write_pattern(handle, "old", 64 * MIB)) == errno.ENOSPC
    blocks_per_write = MIB // BLOCK_SIZE
    buffers = [
        nbd.Buffer.from_bytearray(bytearray(make_blocks("new", index * blocks_per_write, blocks_per_write)))
        for index in range(24)
    ]
    cookies = [handle.aio_pwrite(buffer, index * MIB) for index, buffer in enumerate(buffers)]
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    assert all(map(handle.aio_command_completed, cookies))
    check_pattern(handle, "new", 24 * MIB)
    cluster.verify_volume("data")


@known_issue("overwrites fail if the surviving targets lack the space for a second copy")
def test_nearly_full_pool_accepts_overwrites_after_the_loss_of_a_target(start_cluster):
    cluster = start_cluster(targets=3, drive_size="128M", overcommit=3)
    handle = connect_nbd(cluster.serve(cluster.create_volume("data")).get_uri())
    write_pattern(handle, "old", 132 * MIB)
    cluster.kill("target-1")
    cluster.wait_until_removed("target-1", "data")
    error_number = get_error_number(lambda: write_pattern(handle, "new", 132 * MIB))
    assert error_number in (0, errno.ENOSPC)
    with expect_defect():
        assert error_number == 0


def fill_file_systems(cluster, exit_stack, sizes_mib):
    """Writes new blocks until a sparse drive cannot grow. Returns a handle and the mount paths."""
    cluster.start(targets=2, groups_per_volume=1)
    erase_cluster(cluster)
    mount_paths = [cluster.work_directory / f"mount-{index}" for index in (1, 2)]
    for target_id, mount_path, size_mib in zip(("target-1", "target-2"), mount_paths, sizes_mib, strict=True):
        mount_path.mkdir()
        run_program("mount", "-t", "tmpfs", "-o", f"size={size_mib}M", "tmpfs", mount_path)
        exit_stack.callback(run_program, "umount", "--lazy", mount_path)
        link_blank_drive(cluster.get_drive_path(target_id), mount_path, 512 * MIB)
    cluster.start()
    handle = connect_nbd(cluster.serve(cluster.create_volume("data", "128M")).get_uri())
    assert get_error_number(lambda: write_pattern(handle, "old", 128 * MIB)) == errno.ENOSPC
    return handle, mount_paths


def test_full_file_system_accepts_overwrites(stopped_cluster, exit_stack):
    handle, _ = fill_file_systems(stopped_cluster, exit_stack, (40, 40))
    error_number = get_error_number(lambda: write_pattern(handle, "new", 16 * MIB))
    assert error_number == 0
    check_pattern(handle, "new", 16 * MIB)


def send_write_to_mirror_first(cluster):
    """A new node does not know that target-1 is full. That refuses the writes once target-2 has 4 MiB."""
    handle = connect_nbd(cluster.serve(cluster.create_volume("refused", "8M")).get_uri())
    assert get_error_number(lambda: handle.trim(BLOCK_SIZE, 0)) == 0  # Takes a token.
    cluster.pause("manager-1", "target-1")
    # A node sends only a part of a large write at a time.
    cookies = [
        handle.aio_pwrite(make_blocks("refused", block, 8), block * BLOCK_SIZE)
        for block in range(0, 8 * MIB // BLOCK_SIZE, 8)
    ]

    def has_mirror_stored_write():
        while handle.poll(10) > 0:
            pass
        content = read_bytes(cluster.get_drive_path("target-2"), 0, 120 * MIB)
        return content.count(b"refused:") >= 4 * MIB // BLOCK_SIZE

    wait_until(has_mirror_stored_write, "the writes on target-2", 20)
    cluster.resume("target-1", "manager-1")
    while handle.aio_in_flight() > 0:
        handle.poll(-1)
    results = {
        get_error_number(functools.partial(handle.aio_command_completed, cookie)) for cookie in cookies
    }
    assert results - {0} == {errno.ENOSPC}


# Release 1.3.0 reserves space first, so it stores no refused write on the mirror.
@parametrize_releases(["1.0.0", "7ba0b0d", "1.1.0", "1.2.0"])
def test_full_target_rejoins_after_an_upgrade(stopped_cluster, exit_stack, request, release_directory):
    cluster = stopped_cluster
    cluster.binary_path = release_directory / "twinblock"
    handle, (mount_path, _) = fill_file_systems(cluster, exit_stack, (40, 120))
    send_write_to_mirror_first(cluster)
    cluster.binary_path = TWINBLOCK
    is_live_upgrade = release_directory in FEATURE_LEVELS
    if is_live_upgrade:
        request.applymarker(known_issue("earlier releases leave no repair reserve on a full file system"))
        cluster.kill("manager-1")
        cluster.start()
        cluster.wait_until_healthy()
        cluster.kill("target-1")
        cluster.wait_until_removed("target-1", "data")
    else:
        cluster.kill(*cluster.list_process_ids())
    cluster.start()
    cluster.run("cluster", "wait", timeout=5, check=False)

    def is_rebuild_complete_or_blocked():
        status = cluster.get_status()
        causes = [problem["cause"] for problem in status["problems"]]
        return status["health"] == "ok" or "rebuild_without_space" in causes

    wait_until(is_rebuild_complete_or_blocked, "the end of the copy", timeout_seconds=30)
    has_rejoined = cluster.get_status()["health"] == "ok"
    run_program("mount", "-o", "remount,size=120M", mount_path)
    cluster.wait_until_healthy()
    if not is_live_upgrade:
        handle = connect_nbd(cluster.serve("data", preempt=True).get_uri())
    check_pattern(handle, "old", 8 * MIB)
    with expect_defect():
        assert has_rejoined


def test_full_file_system_does_not_fail_a_copy_on_write_file(start_cluster, exit_stack):
    cluster = start_cluster(targets=2)
    erase_cluster(cluster)
    move_to_small_file_system(cluster, "target-1", "btrfs", exit_stack)
    with open(cluster.get_drive_path("target-1"), "r+b") as file:
        file.write(bytes(MIB))  # A file with data cannot become NOCOW.
    cluster.start()
    handle = connect_nbd(cluster.serve(cluster.create_volume("data", "400M")).get_uri())
    error_number = get_error_number(
        lambda: [write_pattern(handle, "data", size * MIB) for size in (32, 32, 400)]
    )
    assert error_number == errno.ENOSPC
    check_pattern(handle, "data", 32 * MIB)


def test_recovery_restores_a_volume_change_that_full_drives_have_confirmed(start_cluster, exit_stack):
    cluster = start_cluster(targets=2)
    erase_cluster(cluster)
    mount_paths = {name: cluster.work_directory / f"{name}-mount" for name in ("target-1", "target-2")}
    for target_id, mount_path in mount_paths.items():
        mount_path.mkdir()
        run_program("mount", "-t", "tmpfs", "-o", "size=4M", "tmpfs", mount_path)
        exit_stack.callback(run_program, "umount", "--lazy", mount_path)
        link_blank_drive(cluster.get_drive_path(target_id), mount_path, 128 * MIB)
    cluster.start()
    node_names = [f"node-{index:059}" for index in range(1024)]
    updated_names = []

    def are_file_systems_full():
        return all("cannot store a metadata change" in cluster.read_log(name) for name in mount_paths)

    for name in [cluster.create_volume(f"data-{index}", "1M") for index in range(40)]:
        try:
            cluster.run("volume", "update", name, allow_nodes=",".join(node_names), timeout_seconds=3)
            updated_names.append(name)
        except subprocess.TimeoutExpired:
            if are_file_systems_full():
                break
    assert are_file_systems_full()
    cluster.kill(*cluster.list_process_ids())
    erase_metadata(cluster)
    for mount_path in mount_paths.values():
        run_program("mount", "-o", "remount,size=128M", mount_path)
    cluster.start()
    recover_with_all_targets(cluster)
    node_counts = {len(cluster.show_volume(name)["allowed_nodes"]) for name in updated_names}
    assert node_counts == {len(node_names)}

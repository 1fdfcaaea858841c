"""Data patterns, drive files and copy positions, for the tests of rebuilds and drive faults."""

import contextlib
import mmap
import os
import subprocess

import nbd

from frontend_support import connect_nbd
from harness.machine import wait_until

BLOCK_SIZE = 4096
MIB = 1 << 20


def make_block(label, index):
    """A block that names itself, so that it can be found in a drive file."""
    return f"{label}:{index};".encode().ljust(BLOCK_SIZE, b"#")


def make_blocks(label, first_block, block_count):
    return b"".join(make_block(label, index) for index in range(first_block, first_block + block_count))


@contextlib.contextmanager
def open_volume(cluster, volume_name):
    """Yields a libnbd handle, and detaches afterwards."""
    server = cluster.serve(volume_name)
    handle = connect_nbd(server.get_uri())
    yield handle
    handle.shutdown()
    assert server.terminate() == 0


def write_pattern(handle, label, size_bytes, offset_bytes=0):
    for offset in range(offset_bytes, offset_bytes + size_bytes, MIB):
        handle.pwrite(make_blocks(label, offset // BLOCK_SIZE, MIB // BLOCK_SIZE), offset)


def check_pattern(handle, label, size_bytes, offset_bytes=0):
    for offset in range(offset_bytes, offset_bytes + size_bytes, MIB):
        is_equal = handle.pread(MIB, offset) == make_blocks(label, offset // BLOCK_SIZE, MIB // BLOCK_SIZE)
        assert is_equal, f"wrong data in the MiB at offset {offset}"


def fill_volume(cluster, volume_name, size_bytes, offset_bytes=0):
    with open_volume(cluster, volume_name) as handle:
        write_pattern(handle, volume_name, size_bytes, offset_bytes)


def check_volume(cluster, volume_name, size_bytes, offset_bytes=0):
    with open_volume(cluster, volume_name) as handle:
        check_pattern(handle, volume_name, size_bytes, offset_bytes)


def copy_sparse_file(source_path, destination_path):
    subprocess.run(["cp", "--sparse=always", source_path, destination_path], check=True)


def corrupt_pattern(drive_path, pattern):
    """Changes the first byte of each occurrence of `pattern` in the file, and returns their number."""
    offsets = []
    with open(drive_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as content:
        end = 0
        # Reading a hole through the mapping would allocate it.
        with contextlib.suppress(OSError):
            while True:
                start = os.lseek(file.fileno(), end, os.SEEK_DATA)
                end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
                while (start := content.find(pattern, start, end)) >= 0:
                    offsets.append(start)
                    start += 1
        # Only after the search, which would otherwise also find the copy that a repair writes meanwhile.
        for offset in offsets:
            content[offset] ^= 1
    return len(offsets)


def get_received_bytes(cluster, target_id):
    return cluster.get_target_status(target_id)["recovery_bytes_received"]


def start_with_spare_target(start_cluster, volume_names, **options):
    """Places the volumes on target-1 and target-2, and then adds target-3 as the only place for a rebuild."""
    cluster = start_cluster(targets=2, **options)
    for volume_name in volume_names:
        cluster.create_volume(volume_name)
    cluster.start(targets=3, **options)
    wait_until(
        lambda: [target["state"] for target in cluster.get_status()["targets"]] == ["up"] * 3, "target-3"
    )
    return cluster


def hold_copy_after(cluster, source_id, destination_id, size_bytes):
    """Drops the source's replies to the destination beyond `size_bytes`, until the network is healed."""
    ports = ", ".join(address.split(":")[1] for address in cluster.get_target_status(source_id)["addresses"])
    cluster.network.run_nft(
        "add chain ip faults input { type filter hook input priority 0; }",
        f"add rule ip faults input ip saddr {cluster.get_host(source_id)} tcp sport {{ {ports} }} "
        f"ip daddr {cluster.get_host(destination_id)} quota over {size_bytes} bytes drop",
    )


def wait_for_held_copy(cluster, destination_id, size_bytes):
    wait_until(lambda: get_received_bytes(cluster, destination_id) >= size_bytes * 0.8, "the copy position")
    assert cluster.get_status()["health"] == "degraded"


def erase_metadata(cluster):
    for path in cluster.directory.glob("manager-1/metadata.db*"):
        path.unlink()


def recover_with_all_targets(cluster):
    """The command is refused until the last shard has registered."""
    wait_until(
        lambda: cluster.run("cluster", "recover-metadata", check=False).returncode == 0, "the recovery"
    )


def get_error_number(send_requests):
    try:
        send_requests()
    except nbd.Error as error:
        return error.errnum
    return 0


def lose_and_recover_metadata(cluster):
    cluster.kill("manager-1")
    erase_metadata(cluster)
    cluster.start(only="manager-1")
    recover_with_all_targets(cluster)
    cluster.wait_until_healthy()

"""Linux splits a large direct write into requests."""

import re

from frontend_support import connect_nbd
from harness.machine import wait_until

SIZE_BYTES = 2 << 20
TRACE_DIRECTORY = "/sys/kernel/tracing"
# The buffer has the alignment of a sector, and its pages are not physically contiguous.
WRITER_PROGRAM = f"""
import mmap, os, random, sys
memory = mmap.mmap(-1, {SIZE_BYTES} + 4096)
for offset in random.sample(range(0, len(memory), 4096), len(memory) // 4096):
    memory[offset : offset + 4096] = b"n" * 4096
os.pwrite(os.open(sys.argv[1], os.O_WRONLY | os.O_DIRECT), memoryview(memory)[512:][:{SIZE_BYTES}], 0)
"""


def find_torn_blocks(cluster, node, frontend, sector_size_bytes):
    """Returns the blocks in which Linux has split the write, and those that were read half-written."""
    name = f"{frontend}-{sector_size_bytes}"
    options = {} if sector_size_bytes == 4096 else {"sector_size": sector_size_bytes}
    cluster.run("volume", "create", name, size="16M", **options)
    device = node.attach_device(name, frontend)
    assert node.run_script(f"blockdev --getss --getsize64 {device}") == f"{sector_size_bytes}\n{16 << 20}"
    cluster.run("volume", "update", name, iops_limit=8)
    reader = connect_nbd(cluster.serve(name, node=f"reader-{name}", mode="read-only").get_uri())
    (node.exchange_directory / "writer.py").write_text(WRITER_PROGRAM)
    node.run_script(
        f"""
        mountpoint -q {TRACE_DIRECTORY} || mount -t tracefs tracefs {TRACE_DIRECTORY}
        echo >{TRACE_DIRECTORY}/trace
        echo 1 >{TRACE_DIRECTORY}/events/block/block_rq_issue/enable
        """
    )
    node.start_job(name, f"/usr/bin/python3 -S /mnt/writer.py {device}")
    torn_offsets = set()

    def is_write_complete():
        data = reader.pread(SIZE_BYTES, 0)
        torn_offsets.update(
            offset for offset in range(0, SIZE_BYTES, 4096) if data[offset] != data[offset + 4095]
        )
        return 0 not in data

    wait_until(is_write_complete, "the write")
    first_sectors = re.findall(r"issue: \S+ W.* (\d+) \+ ", node.run_script(f"cat {TRACE_DIRECTORY}/trace"))
    assert len(first_sectors) > 1
    split_offsets = {sector // 8 * 4096 for sector in map(int, first_sectors) if sector % 8}
    node.run_script(
        f"blkdiscard -f -o 4096 -l 4096 {device}; blkdiscard -f --zeroout -o 12288 -l 4096 {device}"
    )
    assert reader.pread(5 * 4096, 0) == (b"n" * 4096 + bytes(4096)) * 2 + b"n" * 4096
    return split_offsets, torn_offsets


def test_direct_write_of_whole_blocks_tears_no_block_by_default(cluster, node):
    for frontend in ("ublk", "nvme-tcp", "nbd-device"):
        assert find_torn_blocks(cluster, node, frontend, 4096) == (set(), set()), frontend


def test_small_sectors_tear_only_the_blocks_that_linux_splits(cluster, node):
    split_offsets, torn_offsets = find_torn_blocks(cluster, node, "nbd-device", 512)
    assert torn_offsets <= split_offsets

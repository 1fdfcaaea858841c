"""Linux splits a large direct write into requests."""

from frontend_support import connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import wait_until

SIZE_BYTES = 2 << 20
# The buffer has the alignment of a sector, and its pages are not physically contiguous.
WRITER_PROGRAM = f"""
import mmap, os, random, sys
memory = mmap.mmap(-1, {SIZE_BYTES} + 4096)
for offset in random.sample(range(0, len(memory), 4096), len(memory) // 4096):
    memory[offset : offset + 4096] = b"n" * 4096
os.pwrite(os.open(sys.argv[1], os.O_WRONLY | os.O_DIRECT), memoryview(memory)[512:][:{SIZE_BYTES}], 0)
"""


@known_issue(
    "Linux splits a direct write from a buffer that is not page-aligned inside a block", is_strict=False
)
def test_direct_write_of_whole_blocks_tears_no_block(cluster, node):
    cluster.run("volume", "update", cluster.create_volume("volume"), iops_limit=4)
    reader = connect_nbd(cluster.serve("volume", node="reader", mode="read-only").get_uri())
    device = node.attach_device("volume", "ublk")
    (node.exchange_directory / "writer.py").write_text(WRITER_PROGRAM)
    node.start_job("writer", f"/usr/bin/python3 /mnt/writer.py {device}")
    torn_offsets = []

    def is_write_complete():
        data = reader.pread(SIZE_BYTES, 0)
        torn_offsets.extend(
            offset for offset in range(0, SIZE_BYTES, 4096) if data[offset] != data[offset + 4095]
        )
        return 0 not in data

    wait_until(is_write_complete, "the write")
    with expect_defect():
        assert not torn_offsets

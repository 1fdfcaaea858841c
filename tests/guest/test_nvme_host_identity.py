"""The daemon tells Linux's NVMe driver from a proxy, and so accepts its read of a completion (rule F5)."""

import pytest

from harness.machine import wait_until


@pytest.mark.parametrize("image", ["6.12", pytest.param("6.1", marks=pytest.mark.extended)], indirect=True)
def test_completed_write_of_the_kernel_leaves_no_record(image, cluster, node):
    device = node.attach_device(cluster.create_volume("volume"), "nvme-tcp")
    list_kinds = "od -An -v -tu1 -w32 /run/twinblock/*.writes | cut -c97-100 | sort -u"
    for command in ("true", "twinblock daemon restart"):
        node.run_script(f"{command}; dd if=/dev/urandom of={device} bs=4k count=1 oflag=direct")
        wait_until(lambda: node.run_script(list_kinds).split() == ["0"], "the removal of the record")

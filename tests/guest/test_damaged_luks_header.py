"""A damaged LUKS2 header does not remove the guards of a drive whose mapping is open."""

import pytest

from storage_server import get_config_option

pytestmark = pytest.mark.xdist_group("damaged_luks_header")


def test_format_refuses_a_second_path_to_a_serving_drive_without_a_header(server):
    server.create_cluster(2)
    server.run_script("create_disk 1; losetup /dev/loop2 /run/disks/1")
    server.replace_initial_drive("target-1", "/dev/loop1")
    server.write_volume()
    command = f"drive format /dev/loop2 {get_config_option('target-1')} --force"
    # Each of the two headers has 16 KiB.
    server.run_script("dd if=/dev/zero of=/dev/loop2 bs=16k count=1 oflag=direct")
    server.assert_refused(command, "is encrypted")

    server.run_script("dd if=/dev/zero of=/dev/loop2 bs=16k count=2 oflag=direct")
    output = server.run_script(f"twinblock {command} 2>&1 || true")
    assert "formatted /dev/loop2" not in output

"""Drive files whose overwrites need new file system space."""

import subprocess

from drive_support import list_drive_states, move_to_small_file_system
from frontend_support import run_program
from harness.known_issue import expect_defect, known_issue
from harness.media import erase_cluster
from recovery_support import MIB, open_volume, write_pattern
from test_space_exhaustion import get_error_number

TARGET = "target-1"


@known_issue("a full copy-on-write file system fails the drive")
def test_drive_with_a_reflink_survives_a_full_file_system(start_cluster, exit_stack):
    cluster = start_cluster(targets=3)
    erase_cluster(cluster)
    move_to_small_file_system(cluster, TARGET, "xfs", exit_stack)
    cluster.start()
    path = cluster.get_drive_path(TARGET).resolve()
    with open_volume(cluster, cluster.create_volume("data")) as handle:
        write_pattern(handle, "old", 32 * MIB)
        cluster.pause(TARGET)
        run_program("cp", "--reflink=always", path, path.with_name("snapshot"))
        subprocess.run(["cp", "/dev/zero", path.with_name("filler")], capture_output=True)
        cluster.resume(TARGET)
        get_error_number(lambda: write_pattern(handle, "new", 32 * MIB))
    with expect_defect():
        assert "failed" not in list_drive_states(cluster, TARGET)

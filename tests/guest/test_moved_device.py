"""A device with persistent reservations, which two hosts reach: two SCSI initiators of one LIO disk."""

import pytest

from guest_image import build_guest_image
from harness.known_issue import expect_defect, known_issue
from storage_server import get_config_option

pytestmark = [pytest.mark.extended, pytest.mark.xdist_group("moved_device")]

CREATE_SHARED_DISK = """
disk=/sys/kernel/config/target/core/fileio_0/disk
mkdir -p $disk
echo fd_dev_name=/run/disks/shared,fd_dev_size=$((64 << 20)) >$disk/control
echo 1 >$disk/enable
for index in 1 2; do
  group=/sys/kernel/config/target/loopback/naa.500140500000000$index/tpgt_1
  mkdir -p $group/lun/lun_0
  echo naa.500140500000001$index >$group/nexus
  ln -s $disk $group/lun/lun_0/disk
  until [ $(ls /dev | grep -c '^sd[ab]$') = $index ]; do sleep 0.1; done
done
dmsetup create old-host --table "0 131072 linear /dev/sda 0"
udevadm settle
"""


@pytest.fixture(scope="module")
def image(tmp_path_factory):
    return build_guest_image(
        tmp_path_factory.mktemp("image"), "6.12", ("sd_mod", "tcm_loop", "target_core_file")
    )


@known_issue("a target takes no persistent reservation, so the queued write of a dead host reaches its drive")
def test_queued_write_of_the_previous_host_does_not_reach_a_moved_device(server):
    server.create_cluster(2)
    server.run_script(CREATE_SHARED_DISK)
    server.run_script(
        "twinblock drive replace target-1 /run/cluster/target-1/drive-1.img /dev/mapper/old-host"
    )
    # dd stands for the dead target, whose process would not end while its write is queued.
    server.run_script(
        f"""
        stop_process KILL target-1
        head -c 4096 /dev/urandom >/run/block
        dmsetup suspend --nolockfs old-host
        (dd if=block of=/dev/mapper/old-host bs=4k seek=16000 oflag=direct || true; touch done) &>/dev/null &
        until grep -qs "(dd) D" /proc/[0-9]*/stat; do sleep 0.1; done
        set_drives target-1 "'/dev/sdb'"
        twinblock drive release-lease {get_config_option("target-1")} /dev/sdb
        twinblock cluster up /run/cluster
        """
    )
    server.wait_for_drive_state("target-1", "/dev/sdb", "up")
    result = server.run_script(
        """
        dmsetup resume old-host
        until [ -e /run/done ]; do sleep 0.1; done
        dd if=/dev/sdb of=/run/stored bs=4k skip=16000 count=1 iflag=direct status=none
        if cmp -s /run/block /run/stored; then echo written; fi
        """
    )
    with expect_defect():
        assert result != "written"

"""The daemon or its device helper fails while a kernel device is added or checked."""

from harness.machine import wait_until


def test_detach_is_refused_if_the_helper_cannot_check_a_mounted_device(cluster, node):
    device = node.attach_device(cluster.create_volume("volume", "16M"), "ublk")
    output = node.run_script(
        f"""
        mkfs.ext4 -q {device}
        mount {device} /media
        prlimit --pid $(cat daemon.pid) --stack=1:  # No new process can start with it.
        if twinblock detach volume; then echo detached; fi
        prlimit --pid $(cat daemon.pid) --stack={8 << 20}:
        """
    )
    assert f"cannot check whether {device} is in use" in output
    node.run_script(
        "dd if=/dev/urandom of=/media/file count=1 conv=fsync; umount /media; twinblock detach volume"
    )


def test_crash_before_the_start_of_a_ublk_device_leaves_no_character_device(cluster, node):
    cluster.create_volume("volume")
    # The first socket pair is that of the helper which starts the added device.
    node.run_script(
        """
        strace -f -e trace=socketpair -e inject=socketpair:signal=KILL -p $(cat daemon.pid) &>/dev/null &
        while grep -q 'TracerPid:.0$' /proc/$(cat daemon.pid)/task/*/status; do kill -0 $!; sleep 0.1; done
        if twinblock attach volume --frontend ublk; then exit 1; fi
        [ -e /dev/ublkc0 ]
        """
    )
    node.start_daemon()
    wait_until(lambda: " ok " in node.run_script("twinblock daemon status"), "the resumption")
    node.run_script("twinblock detach volume")
    assert node.run_script("ls /sys/class/ublk-char") == ""

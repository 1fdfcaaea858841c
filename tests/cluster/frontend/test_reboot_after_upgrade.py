"""A power loss of the machine of a daemon whose exports are from the previous release."""

import shutil
from pathlib import Path

from frontend_support import Daemon, connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK
from harness.releases import parametrize_releases
from upgrade_support import install_binary


@parametrize_releases(["1.2.0"])
@known_issue("an export that was resumed after a crash of release 1.2.0 counts as relayed")
def test_export_with_only_direct_clients_keeps_its_name(cluster, release_directory):
    cluster.create_volume("volume")
    install_binary(cluster, release_directory / "twinblock")
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", "direct"])
    daemon.attach("volume")
    handle = connect_nbd(daemon.get_uri("volume"))
    install_binary(cluster, TWINBLOCK)
    daemon.restart("crash")
    del handle
    connect_nbd(daemon.get_uri("volume")).pwrite(bytes(4096), 0)

    daemon.process.kill()
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_bytes().strip()
    for path in cluster.work_directory.glob("persistent/*.state"):
        path.write_bytes(path.read_bytes().replace(boot_id, b"0" * len(boot_id)))
    shutil.rmtree(daemon.state_directory)
    daemon.socket_path.unlink()
    daemon.start()
    export = daemon.attach("volume", preempt=True)
    with expect_defect():
        assert export["nbd_export"] == "volume"

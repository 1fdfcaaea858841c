"""A power loss of the machine of a daemon whose exports are from the previous release."""

from frontend_support import Daemon, connect_nbd
from harness.known_issue import expect_defect, known_issue
from harness.machine import TWINBLOCK
from harness.releases import parametrize_releases
from upgrade_support import install_binary


def find_name_after_crash_upgrade_and_reboot(cluster, release_directory, peer_policy):
    cluster.create_volume("volume")
    install_binary(cluster, release_directory / "twinblock")
    daemon = Daemon(cluster, extra_arguments=["--nbd-peers", peer_policy])
    daemon.attach("volume")
    handle = connect_nbd(daemon.get_uri("volume"))
    install_binary(cluster, TWINBLOCK)
    daemon.restart("crash")
    del handle
    connect_nbd(daemon.get_uri("volume")).pwrite(bytes(4096), 0)

    daemon.process.kill()
    daemon.reboot_without_state()
    return daemon.attach("volume", preempt=True)["nbd_export"]


@parametrize_releases(["1.2.0"])
def test_export_with_only_direct_clients_keeps_its_name(cluster, release_directory):
    assert find_name_after_crash_upgrade_and_reboot(cluster, release_directory, "direct") == "volume"


@parametrize_releases(["1.2.0"])
@known_issue("an export that was resumed after a crash of release 1.2.0 counts as relayed")
def test_export_with_undeclared_direct_clients_keeps_its_name(cluster, release_directory):
    export_name = find_name_after_crash_upgrade_and_reboot(cluster, release_directory, "auto")
    with expect_defect():
        assert export_name == "volume"

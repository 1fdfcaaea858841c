"""nvme-cli and the kernel's NVMe/TCP driver."""

import json

import pytest

from guest_node import NVME_OPTIONS


def assert_command_fails(node, command, expected_text):
    assert expected_text in node.run_script(f"if {command}; then exit 1; fi")


def check_data_commands(node, device, sector_size_bytes):
    node.run_script("head -c 512K /dev/urandom >data")
    for size_bytes in (sector_size_bytes, 512 << 10):  # In the capsule, and after R2T.
        sector_count = size_bytes // sector_size_bytes
        arguments = f"{device} --start-block 3 --block-count {sector_count - 1} --data-size {size_bytes}"
        node.run_script(
            f"""
            nvme write {arguments} --data data
            nvme compare {arguments} --data data
            nvme read {arguments} --data result
            cmp -n {size_bytes} data result
            """
        )
        assert_command_fails(node, f"nvme compare {arguments} --data /dev/zero", "Compare Failure")
    node.run_script(
        f"""
        nvme write-zeroes {device} --start-block 3 --block-count 99
        nvme dsm {device} --ad --slbs 103,113 --blocks 10,{sector_count - 110}
        nvme flush {device}
        nvme compare {arguments} --data /dev/zero
        """
    )


def check_reservation_commands(node, device):
    def get_report():
        return json.loads(node.run_script(f"nvme resv-report {device} --eds --numd 63 --output-format json"))

    node.run_script(f"nvme resv-register {device} --nrkey 1 --rrega 0 --cptpl 3")
    node.run_script(f"nvme resv-register {device} --crkey 1 --nrkey 2 --rrega 2")
    assert_command_fails(node, f"nvme resv-acquire {device} --crkey 1 --rtype 1", "Reservation Conflict")
    for reservation_type in range(1, 7):
        node.run_script(f"nvme resv-acquire {device} --crkey 2 --rtype {reservation_type}")
        report = get_report()
        assert (report["rtype"], report["regctl"], report["ptpls"]) == (reservation_type, 1, 1)
        assert (report["regctlext"][0]["rkey"], report["regctlext"][0]["rcsts"]) == (2, 1)
        node.run_script(f"nvme resv-release {device} --crkey 2 --rtype {reservation_type}")
    assert get_report()["rtype"] == 0
    node.run_script(f"nvme resv-release {device} --crkey 2 --rrela 1")
    assert get_report()["regctl"] == 0


@pytest.mark.parametrize(
    "digest_options, sector_size_bytes",
    [("", 4096), ("--hdr-digest", 512), ("--data-digest", 512), ("--hdr-digest --data-digest", 4096)],
)
def test_commands_work_with_each_digest_combination(cluster, node, digest_options, sector_size_bytes):
    cluster.create_volume("volume", "64M", sector_size=sector_size_bytes)
    export = node.attach_export("volume", "nvme-tcp", "shared")
    discovery = f"nvme discover {NVME_OPTIONS} {digest_options}"
    records = json.loads(node.run_script(f"{discovery} --output-format json"))["records"]
    assert [record["subnqn"] for record in records] == [export["subsystem_nqn"]]
    assert_command_fails(
        node, f"nvme connect {NVME_OPTIONS} --nqn {export['subsystem_nqn']} --hostnqn nqn.other", ""
    )
    assert "is not allowed" in node.run_script("dmesg")

    device = node.connect_nvme(export, digest_options)
    namespace = json.loads(node.run_script(f"nvme id-ns {device} --output-format json"))
    assert namespace["nsze"] == (64 << 20) // sector_size_bytes
    assert node.run_script(f"blockdev --getss --getpbsz {device}").split() == [str(sector_size_bytes), "4096"]
    assert int(node.run_script(f"cat /sys/block/$(basename {device})/queue/discard_max_hw_bytes")) == 2 << 30
    check_data_commands(node, device, sector_size_bytes)
    check_reservation_commands(node, device)

    for size_bytes in (128 << 20, 256 << 20):
        node.run_script("twinblock daemon restart")
        cluster.run("volume", "resize", "volume", size=size_bytes)
        node.wait_for_size(device, size_bytes)
    assert "reconnect" not in node.run_script("dmesg").lower()
    node.run_script(f"nvme write {device} --data-size {sector_size_bytes} --data data; nvme disconnect-all")
    assert '"failed"' not in node.run_script("twinblock daemon status --json")
    node.run_script("twinblock detach volume")

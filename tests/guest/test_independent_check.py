"""The recorder and checker of tests/independent, on the kernel's block devices."""

import shutil
import sys
from pathlib import Path

import pytest

from harness.machine import wait_until

INDEPENDENT_DIRECTORY = Path(__file__).resolve().parent.parent / "independent"
sys.path.append(str(INDEPENDENT_DIRECTORY))

from checker import check_events, load_events  # noqa: E402
from recorder import VOLUME_SIZE  # noqa: E402

# The volume is named after its mode, and is used through ublk or nbd-device and NVMe/TCP at once.
DEVICE_FRONTENDS = {"exclusive": "ublk", "shared": "nbd-device"}
PYTHON = "env TWINBLOCK_CLUSTER=/mnt TWINBLOCK_BUILD_DIRECTORY=/run PYTHONPATH=/mnt/independent python3 -B"


def start_recorder(node, job_name, volume_name, device, mode, flags):
    arguments = f"{volume_name} {node.name} {device} {mode} /run/{job_name}.jsonl {flags}"
    node.start_job(job_name, f"{PYTHON} -m recorder {arguments}")


def wait_for_recorder(node, job_name):
    status, log = node.wait_for_job(job_name)
    assert status == 0, log


def wait_for_requests(node, job_names):
    def count_requests(job_name):
        return int(node.run_script(f"""grep -cs '"status": "ok"' {job_name}.jsonl || true""") or 0)

    for job_name in job_names:
        expected_count = count_requests(job_name) + 40
        wait_until(lambda: count_requests(job_name) >= expected_count, f"requests of {job_name}", 120, 0.5)


@pytest.mark.slow
@pytest.mark.parametrize("sector_size_bytes", [512, 4096])
def test_block_devices_pass_the_independent_check(cluster, node, sector_size_bytes):
    shutil.copytree(INDEPENDENT_DIRECTORY, node.exchange_directory / "independent")
    devices = {}
    for mode, frontend in DEVICE_FRONTENDS.items():
        cluster.create_volume(mode, VOLUME_SIZE, sector_size=sector_size_bytes)
        export = node.attach_export(mode, f"{frontend},nvme-tcp", mode)
        devices[f"{mode}-{frontend}"] = (mode, export["device"])
        devices[f"{mode}-nvme"] = (mode, node.connect_nvme(export))
    for job_name, (mode, device) in devices.items():
        start_recorder(node, job_name, mode, device, mode, "--once --threads 3 --interval-seconds 0.03")
    wait_for_requests(node, devices)

    for inject_fault, end_fault in [(cluster.kill, cluster.start), (cluster.pause, cluster.resume)]:
        target_id = cluster.get_replica_targets("exclusive")[0]
        inject_fault(target_id)
        cluster.wait_until_removed(target_id, "exclusive")
        wait_for_requests(node, devices)
        end_fault(target_id)
        cluster.wait_until_healthy()
    node.run_script("twinblock daemon restart")
    wait_for_requests(node, devices)

    # The fence is recorded in the guest, on the clock of the recorders. They exit after consecutive errors.
    for volume_name in DEVICE_FRONTENDS:
        call = f"clients.fence_node(recorder.Record('/run/fence.jsonl'), '{volume_name}', '{node.name}')"
        node.run_script(f'{PYTHON} -c "import clients, recorder; assert {call}"')
    for job_name in devices:
        wait_for_recorder(node, job_name)
    for volume_name in DEVICE_FRONTENDS:
        cluster.verify_volume(volume_name)
        device = node.attach_device(volume_name, "ublk")
        start_recorder(node, f"final-{volume_name}", volume_name, device, "exclusive", "--read-back")
        wait_for_recorder(node, f"final-{volume_name}")

    node.run_script("cp *.jsonl /mnt")
    violations, totals = check_events(load_events(node.exchange_directory.glob("*.jsonl")))
    print(totals)
    assert not violations

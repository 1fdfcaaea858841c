"""`target stop --exec` for a target that the manager does not reach."""

import pytest

from harness.machine import TWINBLOCK, wait_until
from maintenance_support import (
    get_config_path,
    prepare_stop,
    start_targets,
    start_with_one_group,
    wait_for_target_state,
)
from operations_support import assert_refused


def format_stop_command(cluster, target_id):
    """Like ssh, it ends the process at $TWINBLOCK_HOST, whatever its name is."""
    stop = f"{TWINBLOCK} cluster down {cluster.directory} --only {target_id}"
    return f"if grep -qF $TWINBLOCK_HOST: {get_config_path(cluster, target_id)}; then {stop}; fi"


@pytest.mark.parametrize("is_host_reused", [False, True])
def test_stop_of_a_dead_target_keeps_the_last_copy_on_its_former_host(start_cluster, is_host_reused):
    cluster, (mirror_id, last_id) = start_with_one_group(start_cluster, targets=5)
    dead_id = min(set(cluster.list_process_ids("target")) - {mirror_id, last_id})
    cluster.kill(dead_id)
    cluster.run("target", "stop", last_id)
    if is_host_reused:
        path = get_config_path(cluster, last_id)
        path.write_text(path.read_text().replace(cluster.get_host(last_id), cluster.get_host(dead_id)))
    start_targets(cluster, last_id)
    cluster.wait_until_healthy()
    cluster.run("target", "stop", mirror_id)
    assert_refused(prepare_stop(cluster, last_id, check=False), "last in_sync copy")

    prepare_stop(cluster, dead_id, exec=format_stop_command(cluster, last_id), check=False)
    assert cluster.is_running(last_id)


@pytest.mark.parametrize("is_cut", [False, True])
def test_successful_stop_has_ended_the_process(start_cluster, is_cut):
    cluster, (target_id, _) = start_with_one_group(start_cluster, targets=4)
    prepare_stop(cluster, target_id)
    if is_cut:
        cluster.network.cut([cluster.get_host(target_id)], [cluster.get_host("manager-1")])
        wait_for_target_state(cluster, target_id, "down")
        wait_until(lambda: not cluster.get_target_status(target_id)["addresses"], "the end of its sessions")
    result = prepare_stop(cluster, target_id, exec=format_stop_command(cluster, target_id), check=False)
    assert result.returncode != 0 or not cluster.is_running(target_id)

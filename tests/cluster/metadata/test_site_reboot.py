"""With `confirm_site_reboot`, only a reboot that may hide a restore needs an operator."""

import pytest

from maintenance_support import start_with_one_group, wait_for_problem
from metadata_support import (
    erase_target_counters,
    kill_simultaneously,
    read_block,
    set_reboot_confirmation,
    wait_for_running_targets,
    write_block,
)
from recovery_support import make_block


@pytest.fixture
def site(start_cluster):
    cluster, _ = start_with_one_group(start_cluster, targets=3)
    write_block(cluster, "new")
    set_reboot_confirmation(cluster, True)
    return cluster


@pytest.mark.parametrize("is_clean_stop", [False, True])
def test_site_waits_through_manager_restarts_until_one_confirmation(site, is_clean_stop):
    if is_clean_stop:
        site.run("cluster", "down", site.directory)
    else:
        kill_simultaneously(site, *site.list_process_ids())
    site.erase_commit_counters()
    site.start()
    wait_for_running_targets(site, 3)
    site.kill("manager-1")
    site.start()
    wait_for_running_targets(site, 3)
    assert "confirm_site_reboot" in wait_for_problem(site, wait_cause="restarted_voters")["action"]
    site.run("cluster", "confirm-drives")
    site.wait_until_healthy()
    assert read_block(site) == make_block("new", 0)


def test_restart_of_all_processes_with_one_reboot_needs_no_confirmation(site):
    rebooted_id = site.get_replica_targets("data")[0]
    kill_simultaneously(site, *site.list_process_ids())
    erase_target_counters(site, rebooted_id)
    site.start()
    site.wait_until_healthy()
    assert read_block(site) == make_block("new", 0)

"""The package's prerm on a machine without systemd."""

import subprocess

from frontend_support import Daemon
from harness.machine import BINARY_DIRECTORY, REPOSITORY_DIRECTORY, wait_until
from test_resume_faults import restart_without_a_manager


def run_prerm(state_directory):
    script = f"""
        mount -t tmpfs tmpfs /run
        mount -t tmpfs tmpfs /etc/default
        echo TWINBLOCK_STATE_DIRECTORY={state_directory} >/etc/default/twinblock-node
        PATH={BINARY_DIRECTORY}:$PATH sh {REPOSITORY_DIRECTORY}/packaging/debian/prerm remove
        """
    return subprocess.run(["unshare", "--mount", "sh", "-ec", script], capture_output=True, text=True)


def test_removal_is_refused_during_a_restart_of_the_daemon(cluster):
    daemon = Daemon(cluster)
    # The next process opens its control socket only once a manager answers, or after 10 s.
    restart_without_a_manager(cluster, daemon)
    assert "Cannot remove twinblock" in run_prerm(daemon.state_directory).stderr
    cluster.resume(*cluster.list_process_ids("manager"))
    wait_until(lambda: daemon.run("detach", "stalled", check=False).returncode == 0, "the detach")
    assert daemon.process.terminate() == 0
    assert run_prerm(daemon.state_directory).returncode == 0

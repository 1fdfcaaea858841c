"""The Debian packages, installed with dpkg into a private overlay of this machine's directories."""

import configparser
import os
import subprocess
from pathlib import Path

from frontend_support import run_program
from harness.machine import BINARY_DIRECTORY, REPOSITORY_DIRECTORY
from harness.network import enter_network_namespace

# It runs in new mount and pid namespaces, so its mounts and processes end with it.
SCRIPT_PATH = Path(__file__).with_name("check_packages.sh")


def read_services():
    services = {}
    for path in (REPOSITORY_DIRECTORY / "packaging/systemd").glob("*.service"):
        unit = configparser.ConfigParser(interpolation=None, strict=False)
        unit.read(path)
        services[path.stem] = unit["Service"]
    return services


def test_every_daemon_restarts_after_sighup():
    daemons = [service for service in read_services().values() if "Restart" in service]
    assert [service.get("RestartForceExitStatus") for service in daemons] == ["SIGHUP"] * 3


def test_target_unit_keeps_its_commit_counters_until_a_reboot():
    services = read_services()
    target = services.pop("twinblock-target")
    # With "restart", `systemctl stop` would remove the directory. So could another unit that shared it.
    assert target["RuntimeDirectoryPreserve"] == "yes"
    assert target["RuntimeDirectory"] not in [
        service.get("RuntimeDirectory") for service in services.values()
    ]


def test_main_job_and_library_work_from_the_installed_packages(work_directory):
    package_directory = os.environ.get("TWINBLOCK_PACKAGE_DIRECTORY")
    if not package_directory:
        package_directory = work_directory / "packages"
        run_program(
            "cpack", "--config", BINARY_DIRECTORY.parent / "CPackConfig.cmake", "-B", package_directory
        )
    run_program("lintian", "--fail-on=error,warning", *Path(package_directory).glob("*.deb"))
    with enter_network_namespace():
        subprocess.run(
            ["unshare", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
            + [
                "bash",
                "-c",
                SCRIPT_PATH.read_text(),
                "check_packages",
                package_directory,
                REPOSITORY_DIRECTORY,
            ],
            cwd=work_directory,
            env={"PATH": "/usr/sbin:/usr/bin:/sbin:/bin"},
            check=True,
        )

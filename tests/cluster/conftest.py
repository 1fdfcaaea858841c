"""Fixtures for tests on real processes. Set TWINBLOCK_KEEP_FILES=1 to keep the files of a test."""

import contextlib
import subprocess

import pytest

pytest.register_assert_rewrite("harness")

from harness.cluster import Cluster  # noqa: E402
from harness.machine import PROMISED_STALL_SECONDS, create_work_directory, skipped_stall_goals  # noqa: E402
from harness.media import MEDIA, replace_drives  # noqa: E402
from harness.network import enter_mount_namespace, enter_network_namespace  # noqa: E402
from library_support import LibraryNode  # noqa: E402


def pytest_collection_modifyitems(items):
    """A slow test that starts last would leave the other workers idle."""
    items.sort(key=lambda item: item.get_closest_marker("slow") is None)


@pytest.hookimpl(trylast=True)
def pytest_runtest_call():
    """Runs after the test function, and only if that has passed."""
    if skipped_stall_goals:
        pytest.skip(
            f"the stall goal of {min(skipped_stall_goals):g} s needs 16 cores and no sanitizer; "
            f"the limit of {PROMISED_STALL_SECONDS} s and all other assertions passed"
        )


def pytest_runtest_teardown():
    skipped_stall_goals.clear()


def pytest_generate_tests(metafunc):
    if metafunc.definition.get_closest_marker("all_media"):
        metafunc.parametrize("medium", MEDIA)


@pytest.fixture
def medium():
    return "tmpfs"


@pytest.fixture
def exit_stack():
    """Exits its contexts after the processes of the cluster have ended."""
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.fixture(scope="session", autouse=True)
def mount_namespace():
    enter_mount_namespace()


@pytest.fixture
def work_directory():
    with create_work_directory() as directory:
        yield directory


@pytest.fixture
def hosts_file(work_directory):
    """Replaces /etc/hosts in the test's mount namespace, and makes it the only source of host names."""
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)  # The mounts must not propagate.
    contents = {"hosts": "", "nsswitch.conf": "hosts: files\n"}
    for name, text in contents.items():
        (work_directory / name).write_text(text)
        subprocess.run(["mount", "--bind", work_directory / name, f"/etc/{name}"], check=True)
    yield work_directory / "hosts"
    for name in contents:
        subprocess.run(["umount", "--lazy", f"/etc/{name}"], check=True)


@pytest.fixture
def stopped_cluster(work_directory, exit_stack):
    """The test's one cluster, not yet created, in a network namespace of its own."""
    with enter_network_namespace() as network:
        cluster = Cluster(work_directory, network)
        yield cluster
        # pytest shows this output only if the test failed.
        for path in cluster.list_log_paths()[:24]:
            print(f"==== {path}", *path.read_text(errors="replace").splitlines()[-12:], sep="\n")
        cluster.close()


@pytest.fixture
def start_cluster(stopped_cluster, medium, exit_stack):
    """Returns a function that takes the options of `cluster up`, and returns the running cluster."""

    def start(**options):
        stopped_cluster.start(**options)
        if medium != "tmpfs":
            replace_drives(stopped_cluster, medium, exit_stack)
            stopped_cluster.start()
            stopped_cluster.wait_until_healthy()
        return stopped_cluster

    return start


@pytest.fixture
def cluster(request, start_cluster):
    return start_cluster(**getattr(request, "param", {}))


@pytest.fixture
def open_node(stopped_cluster):
    """Returns a function that opens a LibraryNode, which is closed before the cluster."""
    with contextlib.ExitStack() as stack:
        yield lambda *arguments: stack.enter_context(LibraryNode(stopped_cluster, *arguments))
        stopped_cluster.network.heal()

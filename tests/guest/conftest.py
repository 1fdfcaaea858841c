"""Fixtures for compute nodes that are QEMU guests. The cluster runs on the host."""

import sys
from pathlib import Path

import pytest

TESTS_DIRECTORY = Path(__file__).resolve().parent.parent
sys.path += [str(TESTS_DIRECTORY), str(TESTS_DIRECTORY / "cluster")]

from cluster.conftest import *  # noqa: E402, F401, F403
from guest_image import build_guest_image  # noqa: E402
from guest_node import GuestNode  # noqa: E402
from harness.cluster import CRASH_PATTERN  # noqa: E402
from storage_server import StorageServer  # noqa: E402


def pytest_configure(config):
    config.addinivalue_line("markers", "extended: only scripts/test-guest -m extended runs it")


@pytest.fixture(scope="session")
def image(request, tmp_path_factory):
    """Has a wider scope than `cluster`, so the download runs before the network namespace is entered.

    An indirect parameter selects the kernel version.
    """
    return build_guest_image(tmp_path_factory.mktemp("image"), getattr(request, "param", "6.12"))


@pytest.fixture
def start_nodes(request, image, cluster):
    """Returns a function that boots one or two nodes, each with its daemon running."""
    nodes = []
    previous_failure_count = request.session.testsfailed

    def start(node_count, node_class=GuestNode):
        for index in range(node_count):
            nodes.append(node_class(image, cluster, index))
        for node in nodes:
            node.start()
        return nodes

    yield start
    for node in nodes:
        if request.session.testsfailed > previous_failure_count:
            node.dump_blocked_tasks()
        node.destroy()
        print(f"==== {node.name}", node.read_console(), node.read_daemon_log()[-4000:], sep="\n")
    for node in nodes:
        assert not CRASH_PATTERN.search(node.read_daemon_log())


@pytest.fixture
def node(start_nodes):
    return start_nodes(1)[0]


@pytest.fixture(scope="module")
def server(image, tmp_path_factory):
    """The tests of a module share one boot, so they need an xdist_group. Each calls create_cluster()."""
    machine = StorageServer(image, tmp_path_factory.mktemp("server") / "exchange")
    try:
        machine.start()
        yield machine
    finally:
        machine.destroy()

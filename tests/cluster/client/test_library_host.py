"""The library neither aborts nor blocks the program that loads it."""

import pytest

from library_support import LIBRARY_PATH, run_program, run_scenario


@pytest.mark.parametrize(
    "scenario",
    [
        "ChildrenForkedDuringAHandshakeOpenNodes",
        "ChildrenForkedBesideOpeningThreadsOpenNodes",
        "ForkDoesNotWaitForThePollOfAnotherThread",
        "IoContinuesDuringSuccessiveForks",
        "LogsAfterTheProgramDropsItsLogger",
        "RefusesAThreadWithAReusedId",
    ],
)
def test_scenario(cluster, scenario):
    run_scenario(cluster, scenario)


def test_exit_handler_from_before_dlopen_may_close_a_node(cluster):
    cluster.create_volume("data", size="1M")
    assert run_program(cluster, "plugin_host", LIBRARY_PATH) == "0 0\n"
    assert cluster.show_volume("data")["attachments"] == []

"""The public C and C++ library against real processes. The scenarios are in tests/capi."""

import json
import re
import subprocess

import pytest

from harness.machine import BINARY_DIRECTORY, REPOSITORY_DIRECTORY
from library_support import run_program, run_scenario

SANITIZED_SCENARIOS = [
    "AcceptsStructuresOfLaterReleases",
    "AdditionWrapsAndChangesOnlyItsCounter",
    "AdministersAndListsWithinItsPermissions",
    "BoundsPendingAttachCalls",
    "CallbacksMayUseEveryVolumeDuringClose",
    "CloseCompletesPendingAttachAndDetach",
    "CountsIo",
    "ExitHandlerMayCloseANode",
    "ExitsFromACallback",
    "ExitsWithOpenNodes",
    "FenceEventMayDetachTheVolume",
    "ListsARequestThatItsProgramPollsLate",
    "ForkedChildCannotUseInheritedNode",
    "ForkedChildOpensItsOwnNode",
    "MatchesReference",
    "MiscompareReturnsTheCurrentBytes",
    "OneConditionalPreemptionSucceeds",
    "PassesMessagesToTheLogCallback",
    "PreemptionFencesAllQueues",
    "QueueOutlivesADetachAndServesTheNextAttachment",
    "QueueRunsOnItsDescriptorAndDrainsOnClose",
    "BlockingCallFailsInTheCallbackOfAQueue",
    "QueuesTakingTurnsMatchReference",
    "QueuesUpdateOneBlockConcurrently",
    "RefusesBlockingCallInCallback",
    "RejectsBadAdditions",
    "RejectsBadRequestsAndChangesNothing",
    "ReportsResizeAndFenceWithoutIo",
    "RunsInAnEpollLoop",
    "RunsInAnIoUringLoop",
    "SubmittedAdditionsGetConsecutiveValues",
    "TransfersVectors",
]
OTHER_SCENARIOS = [
    "BoundsPendingRequestsAndDrainsThemOnDetach",
    pytest.param("CounterOf64NodesIsExact", marks=pytest.mark.xdist_group("cpu_bound")),
    "FlushReportsAFenceDuringAPause",
    "NewProcessFencesItsPredecessorByReservation",
    "PreemptionFencesTheHolder",
    "RejectsBadNames",
    "RejectsBadUseOfAQueue",
    "ReservationExcludesOtherNodes",
    "RunsCallbacksOutsideSubmit",
    "ToleratesUnstableBuffer",
    "TransfersMaximumSize",
]


def list_declared_functions(include_directory):
    text = (REPOSITORY_DIRECTORY / include_directory / "twinblock/twinblock.h").read_text()
    return set(re.findall(r"^TWINBLOCK_API [^(]*\b(twinblock_\w+)\(", text, re.MULTILINE))


@pytest.mark.parametrize(
    "scenario",
    [*(pytest.param(name, marks=pytest.mark.sanitizer) for name in SANITIZED_SCENARIOS), *OTHER_SCENARIOS],
)
def test_scenario(cluster, scenario):
    run_scenario(cluster, scenario)


@pytest.mark.sanitizer
def test_program_with_first_header_runs_unchanged(cluster):
    cluster.create_volume("data", size="1M")
    assert run_program(cluster, "abi_program_1_0_0") == "header 1.0.0\n"


@pytest.mark.parametrize("program_name", ["abi_program_1_1_0", "abi_program_current"])
def test_program_with_a_later_header_gets_the_version(cluster, program_name):
    cluster.create_volume("data", size="1M")
    version = cluster.run("--version").stdout.split()[-1]
    assert run_program(cluster, program_name) == f"library {version}\n"


def test_example_appends_to_shared_log(cluster):
    cluster.create_volume("log")
    run_program(cluster, "shared_log", "log", "node-1", "first", "second")
    output = run_program(cluster, "shared_log", "log", "node-2", "third")
    assert output.splitlines() == ["0 node-1: first", "1 node-1: second", "2 node-2: third"]


@pytest.mark.parametrize("operation", ["write", "read"])
def test_queue_benchmark_runs(cluster, operation):
    cluster.create_volume("data", size="16M")
    assert json.loads(run_program(cluster, "queue_benchmark", "data", operation, "2", "8", "0.5"))["iops"] > 0
    cluster.verify_volume("data")


def test_library_exports_only_its_c_functions_with_their_versions():
    library_path = BINARY_DIRECTORY.parent / "lib" / "libtwinblock.so"
    output = subprocess.check_output(["nm", "--dynamic", "--defined-only", library_path], text=True)
    first_functions = list_declared_functions("tests/fixtures/1.0.0-include")
    expected = {f"{name}@@TWINBLOCK_1" for name in first_functions}
    second_functions = list_declared_functions("tests/fixtures/1.1.0-include")
    expected |= {f"{name}@@TWINBLOCK_2" for name in second_functions - first_functions}
    expected |= {f"{name}@@TWINBLOCK_3" for name in list_declared_functions("include") - second_functions}
    assert {line.split()[-1] for line in output.splitlines()} == expected

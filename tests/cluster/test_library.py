"""The public C and C++ library against real processes. The scenarios are in tests/capi."""

import os
import subprocess

import pytest
from harness.machine import BINARY_DIRECTORY

SANITIZED_SCENARIOS = [
    "CallbacksMayUseEveryVolumeDuringClose",
    "ExitHandlerMayCloseANode",
    "ExitsFromACallback",
    "ExitsWithOpenNodes",
    "ForkedChildCannotUseInheritedNode",
    "ForkedChildOpensItsOwnNode",
    "MatchesReference",
    "RefusesBlockingCallInCallback",
    "RejectsBadRequestsAndChangesNothing",
]
OTHER_SCENARIOS = [
    "BoundsPendingRequestsAndDrainsThemOnDetach",
    "CounterOf64NodesIsExact",
    "FlushReportsAFenceDuringAPause",
    "NewProcessFencesItsPredecessorByReservation",
    "PreemptionFencesTheHolder",
    "RejectsBadNames",
    "ReservationExcludesOtherNodes",
    "RunsCallbacksOutsideSubmit",
    "ToleratesUnstableBuffer",
    "TransfersMaximumSize",
]


def run_program(cluster, name, *arguments):
    environment = {**os.environ, **cluster.get_environment()}
    # The default is 1 s for each process that exits with a running thread.
    environment["TSAN_OPTIONS"] = environment.get("TSAN_OPTIONS", "") + " atexit_sleep_ms=50"
    result = subprocess.run(
        [BINARY_DIRECTORY / name, *arguments], capture_output=True, text=True, timeout=300, env=environment
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.mark.parametrize(
    "scenario",
    [*(pytest.param(name, marks=pytest.mark.sanitizer) for name in SANITIZED_SCENARIOS), *OTHER_SCENARIOS],
)
def test_scenario(cluster, scenario):
    cluster.create_volume("data", size="64M")
    output = run_program(cluster, "library_scenarios", f"--gtest_filter=Library.{scenario}")
    assert "[  PASSED  ] 1 test" in output
    cluster.verify_volume("data")


def test_example_appends_to_shared_log(cluster):
    cluster.create_volume("log")
    run_program(cluster, "shared_log", "log", "node-1", "first", "second")
    output = run_program(cluster, "shared_log", "log", "node-2", "third")
    assert output.splitlines() == ["0 node-1: first", "1 node-1: second", "2 node-2: third"]


def test_library_exports_only_its_c_functions():
    library_path = BINARY_DIRECTORY.parent / "lib" / "libtwinblock.so"
    output = subprocess.check_output(["nm", "--dynamic", "--defined-only", library_path], text=True)
    names = [line.split()[-1] for line in output.splitlines()]
    assert "twinblock_submit@@TWINBLOCK_1" in names
    assert [name for name in names if not name.lower().startswith("twinblock_")] == []

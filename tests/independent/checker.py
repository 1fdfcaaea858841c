"""Checks records of recorder.py against docs/guide/consistency.md. Exits with 1 on any violation."""

import argparse
import collections
import dataclasses
import json
import math
import sys

REQUEST_KINDS = ("read", "write", "discard", "compare_and_write")
NODE_FENCE_KINDS = ("fence", "detach", "reconnect")
BLOCK_SECTOR_COUNT = 8
LARGE_READ_SECTOR_COUNT = 256
STALL_LIMIT_SECONDS = 10
MAX_CONFIGURATION_COUNT = 300_000


@dataclasses.dataclass(eq=False)
class Operation:
    """The part of a request that lies in one block. It takes effect between start and deadline."""

    event: dict
    first: int
    tags: tuple
    expected: tuple
    start: float
    deadline: float
    error_time: float  # When an error reply arrived; infinite without one.
    host_deadlines: dict  # Exact, on the clock of each host that saw its reply or a fence.
    is_optional: bool
    is_observer: bool

    def apply_to(self, state):
        """Returns the next state, or None if the recorded result is impossible in `state`."""
        last = self.first + len(self.tags)
        current = state[self.first : last]
        if self.event["kind"] == "read":
            return state if current == self.tags else None
        if self.event["status"] == "miscompare":
            return state if current != self.expected else None
        if self.expected and current != self.expected:
            return None
        return state[: self.first] + self.tags + state[last:]

    def supersedes(self, other):
        """A failed write never overwrites a successful one that began after the error was returned."""
        overlaps = self.first < other.first + len(other.tags) and other.first < self.first + len(self.tags)
        if self.event["host"] == other.event["host"] and other.error_time < math.inf:
            return overlaps and not self.is_optional and self.event["start"] > other.event["end"]
        return overlaps and not self.is_optional and self.start > other.error_time

    def list_predecessors(self, applied, pending):
        """The operations that are pending only because of the clock error, which is zero within a host."""
        host, start = self.event["host"], self.event["start"]
        if start == self.start:
            return []
        return [other for other in pending - applied if other.host_deadlines.get(host, math.inf) < start]


def apply_observers(state, applied, pending):
    """Linearizing a matching read or miscompare at once never removes a solution."""
    return state, applied.union(
        other
        for other in pending
        if other.is_observer and other.apply_to(state) and not other.list_predecessors(applied, pending)
    )


def complete_operation(configurations, pending, operation):
    """Returns every (state, applied operations) that is possible at the deadline of `operation`."""
    stack = [apply_observers(state, applied, pending) for state, applied in configurations]
    visited, results = set(stack), set()
    while stack:
        state, applied = stack.pop()
        if operation in applied or operation.is_optional:
            results.add((state, applied - {operation}))
        if operation in applied:
            continue
        for candidate in pending:
            if candidate in applied or not (next_state := candidate.apply_to(state)):
                continue
            predecessors = candidate.list_predecessors(applied, pending)
            if candidate in predecessors or not all(other.is_optional for other in predecessors):
                continue
            superseded = () if candidate.is_observer else filter(candidate.supersedes, pending)
            successor = apply_observers(
                next_state, applied.union([candidate], predecessors, superseded), pending
            )
            if successor not in visited:
                visited.add(successor)
                stack.append(successor)
        if len(visited) > MAX_CONFIGURATION_COUNT:
            raise OverflowError(f"over {MAX_CONFIGURATION_COUNT} configurations at {operation.event}")
    return results


def find_nonlinearizable_operation(operations):
    """Searches all orders of one block's operations. Returns the first operation that fits in none."""
    observed_tags = {tag for operation in operations if operation.is_observer for tag in operation.tags}
    miscompares = [operation for operation in operations if operation.event["status"] == "miscompare"]
    timeline = []
    for operation in operations:
        # A failed write that no read returned can explain only a miscompare.
        if operation.is_optional and operation.tags[0] not in observed_tags:
            if not any(other.deadline >= operation.start for other in miscompares):
                continue
        timeline += [(operation.start, False, operation), (operation.deadline, True, operation)]
    configurations, pending = {((0,) * BLOCK_SECTOR_COUNT, frozenset())}, set()
    for _, is_deadline, operation in sorted(timeline, key=lambda entry: entry[:2]):
        if not is_deadline:
            pending.add(operation)
        elif operation in pending:
            if not (configurations := complete_operation(configurations, pending, operation)):
                return operation
            finished = frozenset.intersection(*(applied for _, applied in configurations)) | {operation}
            pending -= finished
            configurations = {(state, applied - finished) for state, applied in configurations}
    return None


def is_fenced_by(attach, event):
    """Whether `event` reports that no write of the attachment can take effect any more."""
    if event["volume"] != attach["volume"] or event["start"] <= attach["end"]:
        return False
    if event["kind"] in NODE_FENCE_KINDS:
        return event["node"] == attach["node"]
    # The recorder never releases a reservation, and devices of one node share an attachment.
    modes = {attach["mode"], event.get("mode")}
    is_conflict = event["kind"] == "reservation" or ("exclusive" in modes and "read-only" not in modes)
    return is_conflict and event["node"] != attach["node"]


def get_fence_times(events):
    """Maps each attachment to the time at which each host first saw a report of its fence."""
    reports = [event for event in events if event["kind"] in (*NODE_FENCE_KINDS, "attach", "reservation")]
    reports.sort(key=lambda report: report["end"], reverse=True)
    return {
        attach["attachment"]: {
            report["host"]: report["end"] for report in reports if is_fenced_by(attach, report)
        }
        for attach in reports
        if attach["kind"] == "attach"
    }


def split_request(event, fence_times, margin_seconds):
    """Yields (block, Operation). Yields nothing for a request that must have had no effect."""
    is_observer = event["kind"] == "read" or event["status"] == "miscompare"
    is_failed = event["status"] not in ("ok", "miscompare")
    is_final = not is_failed or event["status"] == "fenced"
    start, end = event["start"] - margin_seconds, event["end"] + margin_seconds
    fence_time = min(fence_times.values(), default=math.inf)
    deadline = end if is_observer else min(end if is_final else math.inf, fence_time + margin_seconds)
    if (is_failed and is_observer) or deadline < start:
        return
    error_time = end if is_failed and event["status"] != "disconnected" else math.inf
    host_deadlines = {} if is_observer else dict(fence_times)
    if is_final:
        host_deadlines[event["host"]] = min(event["end"], host_deadlines.get(event["host"], math.inf))
    index = 0
    while index < len(event["tags"]):
        block, first = divmod(event["sector"] + index, BLOCK_SECTOR_COUNT)
        tags = tuple(event["tags"][index : index + BLOCK_SECTOR_COUNT - first])
        expected = tuple(event["expected"] or ())
        yield block, Operation(
            event, first, tags, expected, start, deadline, error_time, host_deadlines, is_failed, is_observer
        )
        index += len(tags)


def get_stall_seconds(event, pauses):
    """`pauses` are sorted by their start, and may overlap."""
    stall_seconds, position = event["end"] - event["start"], event["start"]
    for pause in pauses:
        start, end = max(position, pause["start"]), min(event["end"], pause["end"])
        if pause["node"] == event["node"] and start < end:
            stall_seconds, position = stall_seconds - (end - start), end
    return stall_seconds


def check_events(events, clock_error_seconds=0.0):
    """Returns (violations, totals). A violation is (rule, list of events)."""
    fence_times, violations = get_fence_times(events), []
    pauses = sorted((event for event in events if event["kind"] == "pause"), key=lambda event: event["start"])
    attaches = {event["attachment"]: event for event in events if event["kind"] == "attach"}
    hosts, blocks, totals = collections.defaultdict(set), collections.defaultdict(list), collections.Counter()
    for event in events:
        hosts[event.get("volume")].add(event["host"])
        totals[event["kind"]] += 1
        if event["kind"] == "verify" and event["status"] != 0:
            violations.append(("copies differ", [event]))
    for event in (event for event in events if event["kind"] in REQUEST_KINDS):
        attach, reports = attaches[event["attachment"]], fence_times[event["attachment"]]
        margin_seconds = clock_error_seconds / 2 if len(hosts[event["volume"]]) > 1 else 0
        stall_seconds = get_stall_seconds(event, pauses)
        is_after_fence = event["kind"] != "read" and any(
            event["start"] > time + (0 if host == event["host"] else 2 * margin_seconds)
            for host, time in reports.items()
        )
        totals[f"{attach['interface']} {event['status']}"] += 1
        totals["large reads"] += event["kind"] == "read" and len(event["tags"]) >= LARGE_READ_SECTOR_COUNT
        totals["writes sent after a fence"] += is_after_fence
        totals["longest stall seconds"] = max(totals["longest stall seconds"], round(stall_seconds, 3))
        rules = {
            "stall": stall_seconds > STALL_LIMIT_SECONDS,
            "wrong data": -1 in event["tags"],
            "write acknowledged after fence": is_after_fence and event["status"] == "ok",
        }
        violations += [(rule, [event]) for rule, is_violated in rules.items() if is_violated]
        for block, operation in split_request(event, reports, margin_seconds):
            blocks[event["volume"], block].append(operation)
    totals["blocks"] = len(blocks)
    for key, operations in blocks.items():
        if operation := find_nonlinearizable_operation(operations):
            excerpt = [other.event for other in operations if other.start <= operation.deadline]
            excerpt = sorted(excerpt, key=lambda event: event["start"])[-12:]
            violations.append((f"not linearizable: {key}", [operation.event, *excerpt]))
    return violations, totals


def load_events(paths):
    events = []
    for path in paths:
        with open(path) as record_file:
            events += map(json.loads, record_file)
    return events


def report_violations(events, clock_error_seconds=0.0):
    """Prints the totals and the first 10 violations, and returns the number of violations."""
    violations, totals = check_events(events, clock_error_seconds)
    for rule, excerpt in violations[:10]:
        print(f"VIOLATION: {rule}", *map(json.dumps, excerpt), sep="\n  ")
    print(json.dumps({**dict(sorted(totals.items())), "violations": len(violations)}), flush=True)
    return len(violations)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", nargs="+")
    parser.add_argument(
        "--clock-error-seconds", type=float, default=0.0, help="between two hosts, after the offsets"
    )
    parser.add_argument(
        "--clock-offsets", type=json.loads, default={}, help='{"HOST": measured seconds ahead}'
    )
    options = parser.parse_args()
    recorded_events = load_events(options.records)
    for recorded_event in recorded_events:
        for key in ("start", "end"):
            recorded_event[key] -= options.clock_offsets.get(recorded_event["host"], 0)
    sys.exit(1 if report_violations(recorded_events, options.clock_error_seconds) else 0)

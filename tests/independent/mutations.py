"""Tests the checker: it must reject each falsified copy of a valid record."""

from checker import REQUEST_KINDS, check_events


def check_mutations(events, volume_name):
    """Appends requests to the recorded history of one block. Each case has a valid control."""
    events = [event for event in events if event.get("volume") == volume_name or event["kind"] == "pause"]
    requests = [event for event in events if event["kind"] in REQUEST_KINDS]
    first_write = next(e for e in requests if (e["kind"], e["status"], len(e["tags"])) == ("write", "ok", 8))
    sector = first_write["sector"] // 8 * 8
    history = [
        event
        for event in events
        if event["kind"] not in REQUEST_KINDS or sector - len(event["tags"]) < event["sector"] < sector + 8
    ]
    end_time = max(event["end"] for event in events)
    identity = {"volume": volume_name, "node": "mutation", "host": first_write["host"], "attachment": 1}

    def make_event(kind, index, tag=0, status="ok", expected=None, duration=0.5, **fields):
        times = {"start": end_time + index, "end": end_time + index + duration}
        request = {"sector": sector, "tags": [tag] * 8, "expected": expected and [expected] * 8}
        return {"kind": kind, "status": status, **identity, **times, **request, **fields}

    def get_violations(suffix, clock_error_seconds):
        prefix = [make_event("attach", 1, interface="library", mode="shared"), make_event("write", 2, 1)]
        other_host = make_event("attach", 1, node="remote", host="remote", attachment=3, mode="read-only")
        earlier_events = [other_host] if clock_error_seconds else history
        violations, _ = check_events(earlier_events + prefix + suffix, clock_error_seconds)
        # The other blocks of a multi-block request have incomplete histories here.
        block_rule = f"not linearizable: {(volume_name, sector // 8)}"
        return [rule for rule, _ in violations if rule == block_rule or "linearizable" not in rule]

    failed_write, fence = make_event("write", 3, 2, "timeout"), make_event("fence", 4)
    swap = make_event("compare_and_write", 3, 2, expected=1)
    other_node = {"node": "other", "attachment": 2, "interface": "library"}
    # name: (common events, valid last event, invalid last event)
    cases = {
        "stale read": ([], make_event("read", 3, 1), make_event("read", 3, first_write["tags"][0])),
        "lost write": ([], make_event("read", 3, 1), make_event("read", 3, 0)),
        "lost discard": ([make_event("discard", 3)], make_event("read", 4, 0), make_event("read", 4, 1)),
        "corrupt sector": ([], make_event("read", 3, 1), make_event("read", 3, -1)),
        "torn block": ([failed_write], make_event("read", 4, 2), make_event("read", 4, tags=[1] + [2] * 7)),
        "reverted read": (
            [failed_write, make_event("read", 4, 2)],
            make_event("read", 5, 2),
            make_event("read", 5, 1),
        ),
        "failed write over a later write": (
            [failed_write, make_event("write", 4, 3)],
            make_event("read", 5, 3),
            make_event("read", 5, 2),
        ),
        "effect after a fence": (
            [failed_write, make_event("read", 5, 1), make_event("read", 6, 2)],
            make_event("fence", 7),
            fence,
        ),
        "effect after the status fenced": (
            [make_event("read", 5, 1), make_event("read", 6, 2)],
            failed_write,
            {**failed_write, "status": "fenced"},
        ),
        "resend applied twice": (
            [make_event("write", 3, 2, duration=5), make_event("read", 4, 2), make_event("write", 5, 3)],
            make_event("read", 9, 3),
            make_event("read", 9, 2),
        ),
        "acknowledgement after a fence": (
            [fence],
            make_event("write", 5, 2, "fenced"),
            make_event("write", 5, 2),
        ),
        "acknowledgement after a conflicting attach": (
            [make_event("write", 5, 2)],
            make_event("attach", 4, mode="shared", **other_node),
            make_event("attach", 4, mode="exclusive", **other_node),
        ),
        "acknowledgement against a reservation": (
            [make_event("write", 5, 2)],
            make_event("reservation", 4),
            make_event("reservation", 4, **other_node),
        ),
        "two compare-and-write winners": (
            [swap],
            make_event("compare_and_write", 3, 3, "miscompare", 1),
            make_event("compare_and_write", 3, 3, "ok", 1),
        ),
        "false miscompare": ([], swap, {**swap, "status": "miscompare"}),
        "stall": ([], make_event("read", 3, 1, duration=9.99), make_event("read", 3, 1, duration=10.01)),
        "different copies": ([], make_event("verify", 3, status=0), make_event("verify", 3, status=1)),
    }
    for name, (common_events, valid_event, invalid_event) in cases.items():
        # An error between the clocks of two hosts hides nothing that happens on one of them.
        for error_seconds in (0, 60):
            assert not get_violations(
                [*common_events, valid_event], error_seconds
            ), f"rejected control: {name}"
            assert get_violations(
                [*common_events, invalid_event], error_seconds
            ), f"accepted mutation: {name}"
    print(f"The checker rejected {len(cases)} falsified records and accepted their controls.")

# Equal resends timed out behind each other

**Found by** a tester, which is a model.

**Symptom.** A client had 200 equal writes of one block in flight, and lost its connection. With 100 ms for each write, half of the resends got `EIO`.

**Cause.** Each resend runs alone in its range, so their latencies added up.

**Fix.** Equal resends of one session run together on an exclusive export. None of them reads or overwrites an original of another, so the facts that each has checked stay true.

**Rejected.** Sharing across sessions: on a half-open connection two of them can be transmissions of one write. Sharing on a shared export: one would fail the compare-and-write of another.

**Not fixed.** Overlapping resends with different data. Each may overwrite the original of the next, and a reader on another node can attach at any time, so their order must be fixed
before the next one is checked. That needs the client to report when a write of several chunks has its versions. It was not built. A file system has no such writes in flight.

**Cost.** None.

**Tests.** `OverlappingResendTest.EqualWritesSucceedAsTheirOriginalsDid` was the expected failure. `KnownIssueOfOverlappingResends` now has different data.

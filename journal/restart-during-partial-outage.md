# A daemon restart during a partial outage fails the IO of available groups

**Found by** a tester (a model). Both mirrors of one group were paused, or three of five targets that held nothing of the volume. IO to an
available group worked until `daemon restart`, and then failed with EIO after 10 s.

**Cause.** A resumed writable attachment starts no IO until the fence of its predecessor is reported (F1). That needs every group of the
volume and a majority of the voters (M1). Since [that wait has a timeout](io-timeout-while-resuming.md), `Io::wait_for_limits` fails all
IO. Before, it waited for the end of the outage, so the error is a regression.

**Not fixed.** No fix has been tried. The small ones were rejected:

| Change | Objection |
|---|---|
| Wait without a timeout | IO to an unavailable volume hangs again. |
| Refuse the restart | One volume blocks the restart of the node. It covers neither a crash nor an outage that starts after the check. |
| Skip the wait, even only for reads | A write of the old attachment can still take effect after the new one has read the block. |

**Proposed fix.** Hand the attachment over in a planned restart. The old process stops its IO for good, and saves the groups in which it
has a write with an unknown outcome, or for which it still awaited a fence. The new process holds only the IO of those groups. If the
list is absent, as after a crash or an older release, it holds all IO. The list must be consumed before the first IO, so that a later crash
cannot reuse it. This needs no fence report, so it would cover both triggers. It changes F1, the model and the simulator. Still to be
shown: that the old attachment's locks and unsettled versions are harmless, and that metadata restored from before the resume is safe.

A crash needs the manager to report the fence for each group instead. That still needs the majority.

**Test.** `test_planned_restart_fails_no_io_of_an_available_group`, an expected failure, has the first trigger.

# A resend fails after the last other attachment has ended

**Found by** the simulator, seed 10400215388. Commit b494ea7 fails it too. The bug is open.

**Symptom.** The only attachment of a shared export lost a connection. Three resends got `EIO`, although nobody had read their first transmissions.

**Cause.** A node is not told when another attachment ends. Its state counts that attachment until the manager next sends it, and the export
marks each write in that time as read and overwritten (F5). The query for the first resend corrects the count, but not the marks.
In the seed, the other attachment was the one that the manager assumes until the fence after a metadata recovery is complete.
A peer that was attached when the node last got the state has the same effect, for any time after its detach.

In seed 21500041797 (`--destroy-data`), the count was still stale 25 s after the recovery, and a new discard was refused as a resend.

Seed 10600123303 shows it on an exclusive export. The managers restarted during the fence of a resumed attachment, and the new leader
counted its predecessor as a peer. Six seconds later that still counted as a read of a write that another one had overlapped.

**No fix was tried.** The error is on the safe side. The manager would have to send the state when such a fence completes.

**Test.** `KnownIssueOfSharedExports.ResendSucceedsIfThePeerDetachedBeforeTheWrite`, which is expected to fail.
`SharedExportTest.ResendSucceedsIfThePeerDetachedBeforeTheAttach` is the same without the trigger.
For an exclusive export, they are `KnownIssueOfResumedExports.ResendSucceedsIfTheManagerRestartedDuringTheResume` and `SharedExportTest.ResendSucceedsAfterAResume`.
A restart alone did not show it, because a node ignores a state whose version it has. Both tests therefore change a limit during the fence. How the state reached the node in the seed was not traced.

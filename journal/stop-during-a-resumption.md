# A stop during a resumption left the export's name unrestricted

**Found by** a tester, which is a model, on real processes.

**Symptom.** SIGTERM arrived as an export resumed after a planned restart, and the daemon closed a connection with a write unanswered.
The next export had the same name, so the client's resend replaced a write that another node had made in between.

**Cause.** The export existed, but its connections were still held. The detach closed those without recording a loss, and took the export for one without clients.
[Sharing the saves](restart-with-hundreds-of-exports.md) had made every resumption pass through that state. Before, it took a failing save or a kernel device.

**Fix.** Closing a held NBD connection counts as an interruption of its client.

**Test.** `ExportResumptionTest.StopBeforeAConnectionResumesRestrictsTheExportName`.

**Cost.** None: a stop just before or after that state also gives the next export a new name.

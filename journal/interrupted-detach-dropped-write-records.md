# An interrupted detach dropped the write records of an export that then resumed

**Found by** a tester, which is a model, on real processes.

**Symptom.** A stop or detach waited for the manager, and the daemon was killed. The export resumed, and a resend replaced newer data: reads returned A, B, A.

**Cause.** The detach removed the records from their mapped file at once, but saved the end of the export only after the manager had answered.

**Fix.** If the export has records of lost connections, the daemon first saves it as failed. If that save fails, it keeps the records.

**Test.** `ExportResumptionTest.DetachKeepsTheWriteRecordsUntilTheFailureIsSaved`.

**Cost.** One more save. After such a crash, the export needs a new attach.

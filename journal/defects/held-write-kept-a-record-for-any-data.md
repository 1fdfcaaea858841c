# A write that a planned restart had held kept a record for any data

**Found by** a tester, which is a model.

**Symptom.** An NVMe write arrived during a drain, and succeeded in the next process. After a reconnect and a later preemption, every write of its range got a reservation conflict.

**Cause.** A held command gets a record that matches any data. The next process added the real record, and kept that one too.

**Fix.** A session's new record replaces one held record of the same kind and range.

**Cost.** None.

**Test.** `ResendTest.AbortCoversOtherDataOfAHeldWriteOnlyUntilTheNextProcessStartsIt` failed before the fix.

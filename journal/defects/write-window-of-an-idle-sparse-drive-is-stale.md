# The write window of an idle sparse drive ignored other files

**Found by** a tester, which is a model, on real processes. It was a gap in [C7](refused-write-stays-on-one-mirror.md).

**Symptom.** Another file filled the file system under one drive. 20 s later, refused writes still reached only the mirrors.

**Cause.** A drive asked its file system for the free space only when it grew.

**Fix.** It also asks once a second. No allocation waits for the answer any more, because that needs a thread. A first version queried the drive's own descriptor, whose lock then
outlasted the drive, so that a test could not open it again.

**Cost.** One `fstatfs` per second for each sparse drive, on a thread unless it is on tmpfs. A file system that fills within about a second of a write still goes unnoticed.

**Test.** `RefusedWriteTest.IdleWriterLearnsThatAnotherFileHasFilledTheFileSystem`. I did not run it without the fix.

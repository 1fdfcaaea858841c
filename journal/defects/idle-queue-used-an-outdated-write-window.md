# An idle queue used an outdated write window

**Found by** a tester, which is a model, on real processes.

**Symptom.** A library queue was not polled while another writer filled a drive. Its next 4,000 writes reached only the mirrors. With three copies, reads then failed; during a rebuild, a salvage lost 3,730 blocks.

**Cause.** The notice of a smaller window (C7) stayed unread in the queue's socket, and a submitted request starts before the next poll.

**Fix.** A window ends with each pause that the event loop's clock detects, which is a gap of over 0.5 s. That covers a paused daemon and a node that polls rarely too. An age for every window was rejected, because a loop that runs does read its notices.

**Cost.** The first write to a drive after such a gap waits for one probe of each replica.

**Test.** `RefusedWriteTest.WriterThatHasNotPolledDoesNotUseItsEarlierWindow`, which failed before.

# A refused update kept the space of its resize

**Found by** a tester, which is a model, on real processes.

**Symptom.** A declaration with a larger size and three copies was refused, but the provisioned space grew by the size of the resize, and no
command freed it. Growth with fewer copies was refused although it fitted.

**Cause.** The extent was allocated with the old copy count, and the copies were checked for it only after the targets had it.

**Fix.** One step sets the copy count and allocates the extent with it, so the allocation counts the pending copies. A refusal restores the
count before anything is committed.

**Rejected.** A distributed extent cannot be withdrawn, because a metadata recovery would restore it. The first fix always allocated with
the new count. A second tester, also a model, showed that this refuses growth with fewer copies on three targets, where only two copies need
a rebuild reserve. A falling count therefore tries the old one too.

**Cost.** If such an update times out, or a concurrent command makes it fail while it waits for the targets, the new copy count stays, as
the extent always did.

**Test.** `ResizeTest.FinalSizeMustFitWithTheFinalCopyCount` and `GrowsWithFewerCopiesWhileTheSurplusOnesFillTheReserve`.

# NBD_CMD_DISC during the drain of a planned restart counted as an interruption

**Found by** a tester, which is a model, on real processes.

**Symptom.** An idle `qemu-io` exited properly during the drain. After a detach, the next export had a new name.

**Cause.** A draining connection read no request, so it ended with unread input.

**Fix.** It still handles `NBD_CMD_DISC`, if that is its next request.

**Test.** `NbdTest.DisconnectDuringADrainIsNoLossOfTheClient`.

**Cost.** None.

# An nbdkit that exited during a planned restart confirmed a lost reply

**Found by** a tester, which is a model, on real processes.

**Symptom.** A client behind nbdkit missed a reply, and nbdkit was stopped during the restart. The client's resend through a new nbdkit replaced a newer write.

**Cause.** The next process saw only that the peer had exited, and the `NBD_CMD_DISC` of any peer other than nbdkit confirms all replies.

**Fix.** A peer that has exited, and that the previous process saved as a possible proxy, counts as nbdkit.

**Test.** `ResendTest.DisconnectOfAnNbdkitThatExitedDuringARestartConfirmsNoReply`.

**Cost.** The `NBD_CMD_DISC` of another proxy that exits during the restart confirms nothing either, so a repeated write can get `EIO`.
By reading, the same holds after two restarts for a device of `nbd-client` that has reused a cookie in between. Saving the kind of the peer would avoid both, but changes the saved state.

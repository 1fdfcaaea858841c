# No lock was revoked for 10 s after a pause of the manager

**Found by** a tester, which is a model, on real processes.

**Symptom.** A lock holder was paused, and the manager was paused for 2.5 s. The other writers timed out, and the revocation came 10 s after
the manager's return.

**Cause.** A revocation waited for the end of the suspicion that follows a pause or a mass silence, which lasts as long as the IO timeout.

**Fix.** The holder's silence counts from the last cause of a suspicion. A target must still report the lock as stalled.

**Cost.** After an isolation of the manager, a running holder whose lock is over 1 s old and whose connection recovers slowly can lose that
lock. It stays attached.

**Test.** `SilentHolderTest.LockIsRevokedSoonAfterAPauseOfTheManager`.

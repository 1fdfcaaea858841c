# A rolling restart blamed a manager for an expired credential

**Symptom.** A tester, which is a model, found this on real processes.
The credential expired during `cluster restart`. After its whole timeout, the command reported that a running manager "did not return".

**Cause.** `probe_managers` opens new connections, which the managers refuse. Only [status requests](credential-expires-during-a-wait.md) checked the expiry.

**Fix.** The command checks the expiry whenever a manager does not answer a probe, and ends with that error.

**Cost.** None.

**Test.** `test_restart_reports_a_credential_that_has_expired_since_its_start`.

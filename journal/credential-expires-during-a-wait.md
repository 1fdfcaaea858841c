# A wait outlived its credential

**Symptom.** A tester, which is a model, found this on real processes.
The credential expired during `cluster wait`, and the manager restarted. The command kept printing that no leading manager is reachable.

**Cause.** Only `AdminSession::open` checks the expiry, and `wait_for_status` retries without a limit.

**Fix.** Each failed status request checks the expiry too, and the wait ends with that error. An open connection still outlives the credential.

**Cost.** None.

**Test.** `test_wait_reports_a_credential_that_has_expired_since_its_start`.

A second tester found the same mistake in [`cluster restart`](credential-expires-during-a-restart.md).

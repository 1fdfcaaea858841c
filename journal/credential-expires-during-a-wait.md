# A wait outlived its credential

**Symptom.** A tester, which is a model, found this on real processes.
The credential expired during `cluster wait`, and the manager restarted. The command kept printing that no leading manager is reachable.

**Cause**, from reading. Only `AdminSession::open` checks the expiry, and `wait_for_status` retries without a limit.

**State.** Open, with no attempt and no test.

# A forced metadata recovery failed and hid its reply

**Found by** a tester, which is a model, on real processes.

**Symptom.** After a reboot of all hosts, `recover-metadata --allow-missing-targets` replaced the metadata, but exited with 1 and did not
name the volumes that may be outdated.

**Cause.** The command repeats the revocations of the cluster directory before it prints the reply, and a leader with unverified metadata
refuses them.

**Fix.** The request carries those serials, and the recovery stores them with the other records. The refusal of the repetition is then
harmless. After any other failure of that step, the command still prints the reply, and its error says that the recovery took effect.

**Rejected.** Only printing the reply first would leave a revoked credential valid once the metadata is confirmed.

**Cost.** None.

**Test.** `test_forced_recovery_after_a_reboot_keeps_the_recorded_revocations`.

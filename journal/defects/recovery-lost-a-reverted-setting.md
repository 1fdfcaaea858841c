# A metadata recovery lost a setting that equalled an earlier value

**Found by** a tester, which is a model, on real processes.

**Symptom.** `--no-protect` reached one group of a volume, and the following `--protect` only the other. A complete recovery left the volume
unprotected.

**Cause.** A drive skips a descriptor with equal content, so it kept its old state version but confirmed the new one as stored.

**Fix.** Every change sets the [content version](recovery-undid-an-undelete.md) in the record, so the descriptors differ, also for targets
of earlier releases. Reservation commands set it too: a release and a second reserve restore equal content.

**Rejected.** Storing every state version would write the descriptors at each attach. The first version also set the content version for a
command that changes no value. `MissedReplicasWithWitnessesNeedNoOperator` then failed, because drives that had missed only such a command
proved the metadata stale. Such a command now sets it only if it precedes the last recovery.

**Cost.** None beyond the field.

**Test.** `test_recovery_keeps_a_setting_that_equals_an_earlier_value`.

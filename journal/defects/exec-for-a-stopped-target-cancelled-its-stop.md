# `--exec` for a stopped target cancelled its planned stop

**Found by** a tester, which is a model, on real processes.

**Symptom.** A second `target stop --exec`, or `target restart --exec`, failed with "the address is unknown". It also ended the deferral, which started a
rebuild.

**Cause.** The status had addresses only for connected shards. Each failure cancelled the stop, whoever had begun it.

**Fix.** The metadata keeps the last host of each target. A failure cancels only the stop of this command or of a restart. `target stop` runs no command for a
target that has left in a planned stop, because its server may be off.

**Cost.** One host name for each target in the metadata. Under an earlier leader, and after a metadata recovery, the host of an absent target is still unknown;
the command then fails, and the stop stays.

**Test.** `test_repeated_stop_of_a_stopped_target_keeps_its_deferral`, the former expected failure.
`test_stopped_target_keeps_its_deferral_until_its_restart_succeeds` failed without the fix too.

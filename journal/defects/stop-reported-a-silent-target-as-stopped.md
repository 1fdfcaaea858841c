# `target stop --exec` reported a silent target as stopped

**Found by** a tester, which is a model, on real processes. It is a regression of the repeated stop.

**Symptom.** A target in a planned stop was cut from the manager, and still ran. The command printed "has stopped", and did not run `--exec`.

**Cause.** It took a target without sessions for one that has exited.

**Fix.** It skips `--exec` only if the leader knows that the target is not merely silent.

**Cost.** None.

**Test.** `test_successful_stop_has_ended_the_process`, by the tester. It failed without the fix.

# `target restart` ended the last copy on a silent target

**Found by** a tester, which is a model, on real processes.

**Symptom.** A target that was cut from the manager still served the last complete copy of a group. `target stop` refused it, but `target restart` ended it.

**Cause.** The restart skipped the planned stop, and so its check, for each target that is down. That includes a silent one.

**Fix.** The status says whether a target is silent, and the restart then requests the stop. Only the refusal of a last copy ends the command, because the
restart may be what restores a majority. A target that has exited is started as before.

**Cost.** A hung target with a last copy needs its service manager. Under an earlier leader the check is still skipped.

**Test.** `test_last_copy_is_restarted_after_its_exit_but_not_while_it_is_silent`, which failed without the fix.

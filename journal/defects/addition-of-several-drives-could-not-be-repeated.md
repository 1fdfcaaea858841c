# `drive add A B` could not be repeated after B had failed

**Found by** a developer, which is a model, by reading.

**Symptom.** The repetition failed with "already lists A".

**Cause.** The command commits each path by itself, but refused each listed path.

**Fix.** It skips, and names, the paths that are listed and formatted for this cluster, unless all are. `drive format` names the paths that it has formatted
before a failure. The error of a failed `--reload-exec` command no longer names `--exec`.

**Cost.** None.

**Test.** `test_addition_of_drives_can_be_repeated_after_one_has_failed`, which failed without the fix.

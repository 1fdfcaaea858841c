# A `drive replace --size` that is killed during its format cannot be repeated as typed

**Found by** a tester, which is a model, on real processes.

**Symptom.** The repetition fails with "already exists". The old drive keeps serving, and the command succeeds once the new file is deleted.

**Cause.** The command creates the file, formats it and then lists it in `drives`. It deletes the file after an error of the format, but not after a signal,
and a repetition recognizes only a listed drive.

**Fix.** None yet. Reusing an existing file needs a proof that this command has created it and that no target has used it; without one, a mistyped path could destroy a drive.

**Test.** `test_replacement_can_be_repeated_after_a_kill_during_the_creation_of_its_file`, an expected failure.

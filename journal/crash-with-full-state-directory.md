# After a crash with a full state directory, IO waited without a timeout

**Found by** a model, as what remained of an earlier fix, which waited for space instead of failing the export.

**Cause.** An export may use its new attachment only once the id is saved (F3), and each save needed space for a new file.

**Fix.** The daemon keeps `exports.reserve`, with the space for one more state. On a full file system it overwrites that file and exchanges
the two, so the export resumes. Deleting the reserve to make room was rejected, because the program that filled the file system could take the space.

**Test.** `test_start_with_a_full_state_directory_fails_no_export`, through three crashes.

**Cost.** One more file, and two `fallocate` calls per save. A copy-on-write file system can still refuse the overwrite, and IO then waits as before.

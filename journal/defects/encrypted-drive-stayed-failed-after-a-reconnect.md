# An encrypted drive stayed failed after it had reconnected

**Found by** three testers, which are models.

**Symptom.** A drive that left the bus and returned was `failed` after every restart of its target, and `drive unlock` reported that nothing was locked.

**Cause.** The command took the existence of the mapping for success. It still referred to the removed device.

**Fix.** If the link of the LUKS UUID leads to a device that the mapping is not on, the command reads the superblock through the mapping, with a timeout. Only
if that fails does it remove the mapping and create it again. An open mapping is reported instead.

**Rejected.** Following the link whenever it differs would move a working drive to a snapshot that has just appeared. Reloading the table of an open mapping
could put a copy under a running target, without the checks of a start.

**Cost.** Up to 5 s at the start of a target, for each drive that is hung and has another path.

**Test.** `test_packaged_target_opens_a_drive_that_returns_or_appears_late` in `tests/guest/test_encrypted_drive_faults.py`.

One tester's script needed an adapted copy on a loaded machine. It waits for the state `failed`, but a drive that fails every read of its lease is `hung` if the
lease ends before the first write. The copy accepts both states, and passes.

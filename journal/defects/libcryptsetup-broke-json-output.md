# libcryptsetup broke the JSON output

**Found by** a tester, which is a model.

**Symptom.** `drive remove --json` printed a line of the library before its document if the device was gone.

**Cause.** The library's default log callback prints to standard output.

**Fix.** A callback keeps the last error, which the command adds to its own message, and drops the rest.

**Cost.** None.

**Test.** `test_disk_is_replaced_at_its_path` in `tests/guest/test_encrypted_drive_faults.py`.

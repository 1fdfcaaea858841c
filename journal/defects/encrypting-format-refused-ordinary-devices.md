# An encrypting format refused ordinary devices

**Found by** a tester, which is a model.

**Symptom.** `--encrypt` failed after the discard for the last partition of a drive with 4,096-byte physical sectors, and for a long link name.

**Cause.** LUKS2 needs a size that is a multiple of its sector, and a mapping's name has at most 127 characters. The new test also found that a path with a
space failed, because libcryptsetup puts it into the mapping's table.

**Fix.** Such a partition gets 512-byte encryption sectors; the store still writes whole physical sectors. The name is truncated, characters that libdevmapper
would escape are replaced, and the library gets the resolved path.

**Cost.** Encryption in 512-byte sectors takes more CPU time, which was not measured.

**Test.** `test_format_accepts_any_name_and_size` in `tests/guest/test_encrypted_drive_faults.py`.

# An encrypting format left the old plain text

**Found by** a tester, which is a model, by reading. The test confirmed it.

**Symptom.** `drive format --encrypt --force` left the previous content readable on a device that ignores discards, although that is how a drive in use gets
encrypted.

**Cause.** The format relied on a discard, which is a hint, and whose lack of support is not even reported.

**Fix.** With `--force`, the device is zeroed: by its own command if it has one, and otherwise by writes.

**Cost.** Without such a command, the format takes as long as writing the whole device, and says so. Without `--force` nothing is zeroed, because the drive
counts as blank.

**Test.** `test_format_leaves_no_plain_text` in `tests/guest/test_encrypted_drive_faults.py`.

# A forced format missed an encrypted drive whose header it misread

**Found by** a tester, which is a model, by reading.

**Symptom.** `drive format --force` through a second path erased an encrypted drive that was serving, if a transient fault hid both LUKS2 headers.

**Cause.** Without a header, the device counted as a foreign disk. The last-copy check passed, because every drive of the cluster was up at another path, and the lease was
read at the offset of a plain drive.

**Fix.** If neither a superblock nor a header is readable, the command tries each key of its server on the payload at 16 MiB, the default offset. A key that decrypts a
superblock identifies the drive, and all checks of an encrypted drive apply. Without one, the last check writes a takeover request at that offset, which a running owner erases.

**Cost.** A forced format of a foreign disk takes 3 s longer, unless that block has zeros.

**Remainder.** Without the key, a paused owner is not detected; the last-copy check still protects its data. Neither check finds a payload that libcryptsetup has moved for
a device whose optimal IO size does not divide 16 MiB.

**Test.** `tests/cluster/operations/test_misread_luks_header.py`. Both tests failed without the fix. They use files and a loop device, not dm-crypt.
`tests/guest/test_damaged_luks_header.py`, by a tester that showed the bug in a guest, uses dm-crypt.

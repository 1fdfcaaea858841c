# Copies of encrypted drives were not detected as clones

**Found by** a tester, which is a model.

**Symptom.** After a power loss, block copies of both mirrors became `in_sync` with health `ok`, and returned overwritten data. Plain copies wait for `cluster
confirm-drives`.

**Cause.** The medium id of a mapping came from its `dm/uuid`, which has the UUID of the LUKS2 header. A copy has the same header.

**Fix.** The drive's history also stores the id of the device below the encryption. A change of either id is a change of the medium, so managers of every
release act on it.

**Rejected.** Computing the medium id from the lower device would change it for every existing encrypted drive. An upgrade with a power loss would then make
both mirrors clones.

**Cost.** One field in the history. A copy that was made before the drive's first start with release 1.3.0 has no such id, and is exposed only by the other
evidence, such as its missing epochs.

**Test.** `test_copies_of_both_mirrors_wait_for_a_confirmation` in `tests/guest/test_encrypted_drive_guards.py`;
`CopyOfAnEncryptedDriveDiffersOnlyInItsBackingId` and `FirstBackingValueIsAdoptedAndALaterOneIsAChange`.

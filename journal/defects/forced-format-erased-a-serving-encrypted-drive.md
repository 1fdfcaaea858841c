# A forced format erased a serving encrypted drive

**Found by** three testers, which are models.

**Symptom.** `drive format --force` on a second path, from a server without the key, erased both mirrors of a volume in one command. The drives stayed `up`.

**Cause.** The lease is inside the encryption, so the device looked like one without a superblock or a lease. The last-copy check skips drives that serve
elsewhere, because it relies on the lease. With the key, `--skip-last-copy-check` also skipped the lease and the second-path check.

**Fix.** With the key, the command decrypts the few sectors that the guards need, and runs the checks of a plain drive on them. Without it, a LUKS2 header
without key slots counts as leased until `drive release-lease`, or until this server's audit log has the destruction of its key. That release is written
unencrypted over the lease, so the next owner ends it. A running owner is detected without a key too, because it overwrites any takeover request. The manager's
list of LUKS UUIDs refuses a drive that is in service.

**Rejected.** A label in the header misses existing drives. Asking only the manager misses another cluster's drive, and `--skip-last-copy-check`. The existing
mapping may be on another copy, and a temporary one needs the exclusive claim that the command holds. A release in the header would outlive the next lease. A
wrong guess: that zeroed superblocks skip the lease check of a plain drive too. Its test passed without a fix, because a drive counts as blank only if its lease
reads as zeros as well.

**Cost.** Reusing an encrypted drive on a server that never had its key, or has lost it, needs `drive release-lease`. A release without the key cannot forge a
nonce, so after a false statement a paused owner does not notice the format.

**Test.** The two tests `test_format_*` in `tests/guest/test_encrypted_drive_guards.py`, which also check the decryption against dm-crypt with both sector
sizes.

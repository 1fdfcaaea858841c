# `drive unlock` opened a copy of an encrypted drive

**Found by** a tester, which is a model, in a guest.

**Symptom.** A block-level backup was attached beside its original. After a reboot, the mapping was created on the backup, and the target overwrote it.

**Cause.** The key recorded only the LUKS UUID, and udev links that to the device that it has seen last.

**Fix.** The key also records the path of its device, in `/dev/disk/by-id` if it has one. The unlock prefers that device if it has the UUID. A key of an earlier release gets
the path at the first unlock that finds its mapping open.

**Rejected.** Refusing every other device would lock a drive that has moved to another server or enclosure.

**Cost.** One more file for each key.

**Remainder.** If the original is absent or hung, or has no id and another device name, an attached copy is still opened.

**Test.** `test_unlock_does_not_prefer_a_copy_to_the_original`, which the tester saw fail.

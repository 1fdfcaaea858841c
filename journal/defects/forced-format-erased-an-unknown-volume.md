# A forced format erased the last copy of an unknown volume

**Found by** a tester, which is a model.

**Symptom.** After a metadata recovery without both targets of a volume, `drive format --force` erased one of their drives, whose superblocks read as zeros.
With readable superblocks it was refused.

**Cause.** A drive without an identity was compared only with the drives that the metadata lists.

**Fix.** The command also asks the manager whether an unreadable drive can have anything that the metadata lacks. The manager refuses while a recovery's missed
drives are unresolved or volumes are unknown. The destruction of a key asks the same question.

**Rejected.** Refusing while any missed drive is listed would never end for a drive that is gone. Refusing the drives of every unlisted target would refuse each
new server with used disks.

**Cost.** In that state, formatting a drive with other content needs `cluster confirm-metadata` or `--skip-last-copy-check`.

**Test.** `test_unreadable_drive_is_not_formatted_while_the_metadata_may_lack_volumes` in `tests/cluster/operations/test_drive_command_guards.py`.

**A regression.** A tester of this fix found that every forced format of a used disk then failed under a manager of release 1.1.0, which does not know the
request. The command now accepts that answer, so the check takes effect once the leader is upgraded. `test_used_disk_is_formatted_under_an_earlier_release`
shows it.

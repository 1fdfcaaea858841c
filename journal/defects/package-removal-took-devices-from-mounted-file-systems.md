# The package's removal took the devices from under mounted file systems

**Found by** a tester, which is a model, with `apt-get purge`.

**Symptom.** ext4 and XFS aborted their journals, and recent files were missing. The `twinblock-attach@` units stayed active, so they attached nothing after a
reinstallation.

**Cause.** `prerm` stopped the daemon, and nothing that used its exports.

**Fix.** `prerm` refuses, and changes nothing, while the daemon lists an export. Otherwise it also stops and disables the attach units. For a daemon that
`prerm` does not find, [the stop flushes the file systems](poweroff-lost-the-files-of-a-mounted-volume.md).

**Rejected.** Stopping the attach units first: a busy mount would then refuse the removal after other volumes and their services had stopped.

**Cost.** The volumes must be detached before the package is removed.

**Test.** `test_package_is_removed_only_after_its_volumes_are_detached` in `tests/guest/test_shutdown.py`.

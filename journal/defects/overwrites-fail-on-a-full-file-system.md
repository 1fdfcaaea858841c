# Overwrites failed once new data had filled the file system under a sparse drive

**Found by** a tester, which is a model, on real processes.

**Symptom.** After a write to new blocks had got `ENOSPC`, overwrites got it too. The copy of a damaged map page from a mirror did not fit either.

**Cause.** An overwrite takes its slots before a checkpoint frees the old ones. A file of its full size has the log reserve for that, but in a smaller one, new blocks could take
the last slot.

**Fix.** A write that adds blocks leaves slots to overwrites, and the file grows ahead by them. On a full file system every write looks up whether it is an overwrite, and
an overwrite that lacks slots waits for settles, as on a full drive.

**Cost.** A sparse file is larger by a zone, 512 KiB and 1/16 of its data, at most about 17 MiB. A file that an earlier release has filled gets that reserve only once there is space.

**Tests.** `test_full_file_system_accepts_overwrites`, which was an expected failure; `RefusedWriteTest.CopiesAreEqualIfTheFileSystemOfASparseDriveFills`;
`FullFileSystemPageTest.CopyFromAMirrorFitsAndFreesNoKeptBlock`, which required a failure of the copy before.

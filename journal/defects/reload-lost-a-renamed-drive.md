# A reload took a renamed drive for another one

**Found by** a developer, which is a model, as the remainder of [the fix for links](reload-took-a-link-for-another-drive.md).

**Symptom.** A drive's file was renamed, and its entry changed. After a reload the new name was listed as failed, and the drive was closed once it had no replica.

**Cause.** The reload resolved the old path, which no longer existed.

**Fix.** The target remembers the inode and birth time of each file or device node that it opens. A swapped drive can get the same device number, but has a new node.

**Cost.** The status shows the old path until the next start.

**Test.** `test_reload_keeps_a_drive_whose_path_became_a_link[rename]`.

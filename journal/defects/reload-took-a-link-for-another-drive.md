# A reload took a link to an open drive for another drive

**Found by** a developer, which is a model. It was a listed known issue.

**Symptom.** An entry of `drives` was changed to a link to the same drive. After a reload, the link was listed as failed, and the drive was closed once it had
no replica.

**Cause.** A reload compared the paths as text.

**Fix.** A new entry that resolves to the same file as a removed one keeps the old path until the next start.

**Rejected.** Remembering the device number would also cover an old path that has been deleted. But a swapped drive can get the same number, and would then not
be opened.

**Cost.** The status shows the old path until then.

**Test.** `test_reload_keeps_a_drive_whose_path_became_a_link`, the former expected failure.

# A zeroed last log header gave old data

## Symptom

A tester, which is a model, showed it on real processes. After a site power loss one mirror was lost, and the sector with
the other's last log header read as zeros. A truthful `cluster confirm-drives` then served the block's previous content.

## Cause

A record had one header, and a zeroed header looks like an unwritten one.

## Fix

In drive format 2, each record ends with a copy of its header and entries. The copy has its own salt, and counts only at the
offset that its own sizes give. Opening erases the copies of a record that it drops, so that they cannot return.

A tester then zeroed a 4 KiB page that held a whole empty record and the next header. The copy of that header now shows that the log continues.

A drive changes to that format at feature level 2, because until then its target may return to release 1.0.0.

## Tests

`test_truthful_confirmation_after_a_zeroed_commit_returns_no_old_data`, `MetadataCopyTest`, `FormatUpgrade` and
`test_drive_format_upgrade.py`.

## Cost and limits

At least one more write unit for each commit. Releases 1.0.0 and 7ba0b0d refuse the drive.

# A backup that was restored under a running manager passed as current

## Symptom

A tester, which is a model, found it. After `sqlite3 .restore` and a restart, a volume had shrunk and a deleted one was back
without its data.

## Cause

Other SQLite clients ignore the manager's `flock`. Its next commit wrote the current revision over the old records.

## Fix

A commit fails if `PRAGMA data_version` has changed since the load. The next term loads the backup, which the targets prove stale.
A newer volume record on a restarted target now proves that too, whatever the revision says.

## Test

`tests/cluster/test_damaged_metadata.py`, and `NewerDescriptorOnARestartedTargetProvesTheMetadataStale`.

## Cost

Any write by another program ends the term. A backup does not.

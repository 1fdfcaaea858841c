# An attachment refused its intact volume

## Symptom

A tester, which is a model, found it. Both mirrors were restored to images that lacked only another volume's write. The
attachment failed all IO, while a new one read the same data.

## Cause

Each reply carried the commit sequence of the whole drive, so an attachment required commits that had nothing to do with
its volume.

## Fix

The store remembers each volume's last commit, and an `in_sync` replica returns that. A node keeps these sequences
for each volume.

## Rejected

The same sequence for a `syncing` replica: one that had copied nothing yet would count as proof that the group had not
gone backwards.

## Test

`AcceptsMirrorsThatLostOnlyAWriteOfAnotherVolume` in `tests/unit/client/rollback_test.cpp`.

## Cost

A hash table access for each log entry and each reply. A rollback of the volume's own commits is still refused, whoever
made them, and so is one to before the target's last start.

## Not fixed

An attachment still refuses its intact volume in two cases, which `KnownIssueOfRollbackGuard` shows. No fix was tried in code.

- A restored mirror merges with one that has a corrupt, unsettled block of another volume. The group record names the first damaged commit
  and not its volumes, which the targets would have to report.
- It is out of contact for more merges than the group record lists. Its own newest block is no substitute for that list, because a write with a
  lower version can be in a later commit.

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

## Two further cases

| Case | Fix | Test |
|---|---|---|
| A restored mirror merged with one that had a corrupt, unsettled block of another volume. The record named the first damaged commit, and not its volumes. | Targets report the volumes, and the record lists up to 16. With a watermark, the merge also keeps that write. | `EarlierDamageTest`, `AcceptsAMergeWhoseDamageIsInAnotherVolume` |
| The attachment had missed more merges than the record lists. | It needs only the first, because the manager checks each later one against an install record. While a node is out of contact, the record retains the sources of the merges near its last contact. | `AcceptsIntactMirrorsAfterMoreMergesThanTheRecordLists`, `EachAbsentAttachmentIsJudgedByTheFirstMergeThatItHasMissed` |

The attachment's own newest block is no substitute for that list, because a write with a lower version can be in a later commit.

The record retains up to 64 sources of about 45 bytes, which covers about seven absences that begin at different times. A manager of an earlier
release drops them, and a second absence is missed if the node's session ends before its first merge. The attachment then refuses, as before.
`KnownIssueOfAbsentAttachments` shows all three cases.

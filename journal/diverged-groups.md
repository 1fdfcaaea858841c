# Drives that returned after a forced recovery and a salvage replaced newer writes

## Symptom

It was argued from the code, and a tester, which is a model, showed it on real processes. Two targets missed five recoveries, and
were the only ones of a sixth. After a salvage they acknowledged a write. The others returned, and the next recovery chose their
old data.

## Cause

A forced recovery can only guess the epochs of the missing drives, and a recovery takes the highest epoch for the newest.

## Fix

Each group record inherits the epoch of its last salvage. If the record with the highest epoch lacks a salvage after which another
drive has served, the two histories have diverged. The recovery is then refused, and names the drives to take out.

## Rejected

A larger margin, because epochs have 24 bits. Marking the group as unproven, because both ways to end that wait discard the later
writes.

## Test

`MissedDrivesWithHigherEpochsDoNotReplaceTheWritesAfterASalvage`.

## Cost

No manager leads until the operator has acted.

## Still open

If the missing drives had a salvage with a higher epoch, their record looks like a descendant. A random id in each salvage, with a
list of its predecessors, would close that, and was not built. `KnownIssueOfForcedRecovery` shows it. A resize or setting that
only the missing drives stored is still lost while they are absent, since no running process knows of it.

# Drives that returned after a forced recovery and a salvage replaced newer writes

## Symptom

It was argued from the code, and a tester, which is a model, showed it on real processes. Two targets missed five recoveries, and
were the only ones of a sixth. After a salvage they acknowledged a write. The others returned, and the next recovery chose their
old data.

## Cause

A forced recovery can only guess the epochs of the missing drives, and a recovery took the highest epoch for the newest. For the same
reason, two recoveries on separate drives could issue one group id. They always issued the same volume ids.

## Fix

A salvage, an acceptance of an unproven group, and a creation after a recovery add a *branch* to the group record: a random id, its
first epoch and the epoch before it. A record that is newer than that parent and lacks the id has diverged. A recovery with both sides is
refused and names the drives. Volume ids continue at a random offset.

At first a leader that saw such a record stopped leading, so one group stopped the cluster. It now treats that shard as absent, which is the
state that the operator has accepted. If the drive has a branch that the metadata lacks, it may have later writes, and the group's volumes
cannot be attached until an operator decides. A tester found that such a shard could hide the only copies of a volume that the metadata lacks.
That still ends the leadership, and commands that must reach every target fail while a shard is diverged.

Each listed drive owns a part of a generation's group ids, and a recovery starts in the part of a drive that has reported. Two recoveries
with the same target list and no common drive therefore issue distinct ids, for at least 262,144 groups divided by the number of drives.

The first version compared only the epoch of the last salvage. It missed drives with a salvage of their own, later writes in lower epochs,
and acceptances. It remains for records of earlier releases, which list no branches.

## Rejected

A larger margin, because epochs have 24 bits. Marking the group as unproven, because both ways to end that wait discard the later
writes.

## Test

`tests/unit/manager/diverged_group_test.cpp`, and the two tests `MissedDrivesWith...` of `ForcedRecoveryTest`.

## Cost

The other drives of that shard are unused too, because a shard has one revision and one list of volumes. A group record
grows by 3 bytes, and by about 20 for each branch.

## What no rule can do

Two recoveries whose target lists differ have no common division of the 32-bit ids, so equal ids remain possible there, and are detected.

A setting that only the missing drives stored cannot be restored: the reporting drives equal those of a history without that change. The
only other answer is to wait, which `--allow-missing-targets` ends by definition. All replicas of one group
[store each change](../defects/recovery.md#a-metadata-recovery-undid-a-confirmed-volume-change), so it is safe if each group is proven and has a reporting replica. The reply names the other
volumes.

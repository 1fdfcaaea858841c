# Restored metadata and a rolled-back replica undid a value that was read

## Symptom

The simulator found it, and a tester, which is a model, repeated it on real processes. A replica served alone and returned an
unacknowledged write. Its drive and the metadata were restored, and the outdated mirror served.

## Cause

A node reported the later epoch, but the registration of all replicas ended that dispute, although one of them was known to be
rolled back.

## Fix

A rolled-back replica ends no dispute. The group waits for its current image or a salvage.

## Test

`RolledBackReplicaDoesNotDisproveTheEpochThatANodeKnows`.

## Cost

That salvage proves no block.

## Not covered

The fix needs a node that knows the epoch and registers before the group's next one. Otherwise nothing differs from the rollback
of one drive during a restart of the manager.
With two targets, a wait in both cases would be safe, and was not built.

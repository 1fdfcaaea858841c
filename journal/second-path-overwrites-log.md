# A second path to a drive overwrote its log

## Symptom

A tester, which is a model, showed it on real processes. A target listed two device nodes of one medium. The manager
refused one as `duplicate`, but votes and deletions still went through it, and destroyed acknowledged blocks.

## Cause

Kernel locks cover one node, and a store writes as it opens, before any check for clones.

## Fix

Before its store opens, a drive receives a random number in an unused block, under a lock for its UUID that all shards
share. A drive that shows the number of an open one is closed unwritten. Refusing every second drive with one UUID was
rejected: an outdated clone that opens first would lock out the original.

Between processes, the number is a lease, much like ext4's multi-mount protection. A target that finds another target's number
writes a takeover request and waits 3 s. The owner erases such a request within 0.5 s, and writes only within 2 s of a
check. On one host the owner also holds a lock, which protects it while it is paused. A restart with the same
[lock directory](second-process-bypasses-lease.md) does not wait.

## Tests

`test_drive_aliases.py`.

## Cost and limits

Two durable writes for each opening, four reads per second, and 3 s to open a moved drive. Between hosts, a write can still land
after a takeover if its process or its path stalls for over a second after the check. Earlier releases hold no lease.

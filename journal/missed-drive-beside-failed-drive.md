# A missed target that returned with one failed drive needed an operator

## Symptom

The simulator found it, with seed 2215007811 at 226b61c. After a forced recovery, the group on that target's intact drive waited
for `confirm-metadata`.

## Cause

A shard with a failed drive does not report `has_followed_leader`, which the manager took for a reboot.

## Fix

The drive's own commit counter now shows that its host has not rebooted, as it already did during a recovery. Lost commits still
need an operator.

## Test

`MissedReplicaWithAWitnessNeedsNoOperatorBesideAFailedDrive`.

## Cost

None.

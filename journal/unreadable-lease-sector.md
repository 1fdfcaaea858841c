# An unreadable sector of a drive's lease was never rewritten

## Symptom

A tester, which is a model, showed it on real processes.
Each read of the sector failed after 3.5 s. The drive alternated between hung and up, and writes failed.

## Cause

The [lease](second-path-overwrites-log.md) rewrote a slot only after a successful read, and each drive write waited for a renewal.

## Fix

A renewal rewrites an unreadable slot if the other slot shows no other target. If the owner slot is unreadable and another
target has requested a takeover, the drive fails.

## Tests

`test_unreadable_lease_sector_is_rewritten`.

## Cost and limits

Writes wait for the first failed read, so a very slow failure makes the drive hung once. If both slots are unreadable, neither is
rewritten, because that could hide a takeover, and the lease is still extended.

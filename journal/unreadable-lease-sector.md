# An unreadable sector of a drive's lease was never rewritten

## Symptom

A tester, which is a model, showed it on real processes.
Each read of the sector failed after 3.5 s. The drive alternated between hung and up, and writes failed.

## Cause

The [lease](second-path-overwrites-log.md) rewrote a slot only after a successful read, and each drive write waited for a renewal.

## Fix

A renewal rewrites an unreadable slot if the other slot shows no other target. If the owner slot is unreadable and another
target has requested a takeover, the drive fails.

With both slots unreadable, the owner at first extended its lease, and a second target skipped its takeover request, so both wrote. The second
now makes that request, and refuses the drive if it cannot. The owner delays its writes, rewrites the request slot, and gives a new owner 3 s to erase it.

## Tests

`test_unreadable_lease_sector_is_rewritten` and `LeasedDriveTest`.

## Cost and limits

Writes wait for the first failed read, so a very slow failure makes the drive hung once. While both slots stay unreadable, the drive is hung.

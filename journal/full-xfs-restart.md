# A drive that had filled its XFS never opened again

## Symptom

A tester, which is a model, showed it on real processes. After "no space" and a planned restart, both drives were
failed.

## Cause

An opened store allocates each free zone again, and a full XFS refuses that even for an allocated range.

## Fix

After `ENOSPC`, `FIEMAP` shows whether the range has space of its own.

## Tests

`test_drive_that_fills_its_file_system_serves_and_restarts[xfs]`.

## Cost and limits

One query on a helper thread for each refused allocation.

# An export aborted a write long after a release

## Symptom

A tester, which is a model, found it. Seconds after another node had acquired and released a reservation, the next write
of an NVMe host conflicted.

## Cause

One delta covered both changes, so the reservation looked unchanged and the export was not notified. It noticed the new
generation with its next input, and aborted that.

## Fix

Every change of an attachment's access notifies the export, before the node confirms it to the manager.

## Test

`tests/cluster/test_reservations.py`: `test_write_after_a_release_succeeds`.

## Cost

None.

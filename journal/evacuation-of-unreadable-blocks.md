# Evacuation replaced unreadable blocks with zeros

## Symptom

A tester, which is a model, made the reads of a last copy fail for 4 s under writes. About 20 blocks whose sectors were
intact stayed unreadable. The fix for [unreadable areas](unreadable-area.md) had exposed this.

## Cause

Evacuation wrote zeros for a block that five reads could not verify, and the checkpoint freed its zone.

## Fix

The new map page is pointed back at the source before it is installed, and the zone stays allocated with only that block
live. Later checkpoints try again, without counting on the zone's space. A drive that is
[nearly all unreadable](drive-that-cannot-be-repaired.md) fails before it can commit a checkpoint.

## Tests

`TransientFaultTest.EvacuationKeepsABlockThatItCannotRead`.

## Cost and limits

Each such block at first held up to 1 MiB until it was restored or overwritten, which
[exhausted the free zones](corrupt-blocks-exhaust-free-zones.md) even beside an intact mirror.

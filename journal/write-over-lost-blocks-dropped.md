# A write over lost and intact blocks was acknowledged and partly dropped

## Symptom

A tester, which is a model, showed it on real processes. An open exclusive attachment rewrote a volume in which a
damaged map page had lost blocks. Every request succeeded, and 24 blocks stayed lost.

## Cause

The check for lost marks ran only for a write that was superseded in all its blocks.

## Fix

It runs if any block is superseded. An exclusive writer then takes a new token.

## Tests

`TargetTest.RefusesAnOldTokenOverLostAndIntactBlocks`.

## Cost and limits

A shared write that is in flight when one of its blocks becomes lost fails, as a one-block write always did.

# A refused `recover-metadata` disabled a healthy manager

## Symptom

A tester, which is a model, found it. The command was run for an unknown volume while a target was down. It was refused, and the
manager no longer led, also after a restart.

## Cause

The leader marked its metadata as stale before the recovery had checked anything.

## Fix

The request starts one term of recovery without a commit. The mark is written only after all checks have passed. After a refusal
the next term leads on the unchanged metadata.

## Test

`RefusedRecoveryOfUnknownVolumesKeepsTheMetadataInUse`.

## Cost

Failovers wait during that term, as before.

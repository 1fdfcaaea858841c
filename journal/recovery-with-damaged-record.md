# `recover-metadata` succeeded, and the manager refused again

## Symptom

A tester, which is a model, found it. With a damaged target record, each recovery reported success without effect.

## Cause

The recovery replaced only the kinds of record that it rebuilds.

## Fix

It erases every other record that fails its checksum or cannot be parsed, and a damaged record no longer hides the intact ones
after it.

## Test

`tests/cluster/test_damaged_metadata.py`.

## Cost

None.

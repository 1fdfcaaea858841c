# A planned restart let an old process escape a takeover

## Symptom

A tester, which is a model, found it. A daemon that restarted after its successor had attached was not fenced by the
successor's takeover, and could fence the successor.

## Cause

The attachment id served as the age, and a resumed attachment gets a new id. The resume also dropped the lost keys.

## Fix

A resumed attachment keeps the id of the first attachment in its chain, its lost keys and its preemption.

## Test

`tests/cluster/test_reservations.py`: `test_takeover_fences_an_old_process_after_its_planned_restart`.

## Cost

One optional field in the attachment record.

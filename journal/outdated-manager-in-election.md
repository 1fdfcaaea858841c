# A manager of release 1.0.0 held the election without leading

## Symptom

A tester, which is a model, found it. At feature level 2 it won, refused the metadata and took the next term at once, so no
standby took over.

## Cause

Standbys took its heartbeats for those of a leader.

## Fix

Its heartbeats are empty. Standbys ignore those once the key `revision` shows feature level 2.

## Rejected

Raising the key `format`, which would also lock out the later builds that can lead.

## Test

`tests/cluster/test_manager_election.py`.

## Cost

None.

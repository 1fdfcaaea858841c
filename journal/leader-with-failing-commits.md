# A leader whose commits failed won every election

## Symptom

A tester, which is a model, found it. One manager's packets above 1,500 bytes did not reach etcd. Each of its terms ended with a
timeout, and no target failed over.

## Cause

A manager replaces its own previous term at once, while a standby waits for 1 s.

## Fix

After a failed term it stops its heartbeats, and for a minute waits 1 s longer than the others. That also covers a failed load and
the metadata of a later release.

## Rejected

Leaving the election: it may be the only manager.

## Test

`tests/cluster/test_manager_election.py`.

## Cost

If no standby takes over, the next term starts 2 s later.

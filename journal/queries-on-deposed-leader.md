# A deposed leader answered queries

## Symptom

A tester, which is a model, found it. A leader that was cut from etcd answered `/leader` with 200, and denied a volume of its
successor for 4 s.

## Cause

It keeps its term for 5 s without etcd, but a standby takes over after 1 s. Only changes confirmed the term.

## Fix

Once its last acknowledged heartbeat is as old as the takeover delay, `/leader` gives 503 and each query confirms the term first.
Changes still depend on no clock.

## Rejected

A confirmation for every query. With a slow etcd, a dashboard would delay failovers.

## Test

`tests/cluster/test_manager_election.py`.

## Cost

Queries wait for up to 4 s at the start of an etcd outage.

# Dead clients kept their shares of a limit

## Symptom

A tester, which is a model, found it. After three readers were killed, the only writer got a quarter of the volume's
limit.

## Cause

Only a node's own report made its attachment idle.

## Fix

An attachment takes no share once neither the manager nor a target has heard from its node for 2 s, until the node
returns to the manager.

## Rejected

The manager's session alone is no evidence: a node that reaches only the targets keeps using its share.

## Test

`tests/unit/client/silent_node_test.cpp`: `DeadReaderLosesItsShareOfTheLimit` and
`ReaderKeepsItsShareWhileTheTargetsHearIt`.

## Cost

Queries to the targets, only for volumes with a limit.

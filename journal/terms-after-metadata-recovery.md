# A late node ignored the leader after a metadata recovery

## Symptom

A tester, which is a model, found it. A node that reconnected over 10 s after the manager's start never attached again.

## Cause

The new store issued terms from 1, and only the node remembered a higher one. Managers do not trust its claim.

## Fix

Each recovery raises the generation of all ids, which the drives keep. A leader's term now exceeds the generation times
1,000,000,000.

## Rejected

Trusting nodes' terms, with which any node could depose the leader.

## Test

`NodeThatReturnsLateFollowsTheRecoveredLeader`.

## Cost

One more term after a recovery, and long term numbers.

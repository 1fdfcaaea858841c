# A slow commit fenced a writing attachment

## Symptom

A tester, which is a model, found it. While a metadata commit took over 400 ms, an attach without preemption took the
volume from a node that reached no manager but was writing.

## Cause

The manager counted queries to the targets when it queued them. They are sent only after the commit, so three unsent
queries proved silence.

## Fix

Targets return the time of the query that they answer. Silence counts only up to the last query that every running shard
has answered. A reply of an earlier release counts for the queries that were sent before it.

## Rejected

Stopping the manager's clock during commits would also delay failovers.

## Test

`tests/unit/client/silent_node_test.cpp`: `SlowCommitsFenceNoAttachmentThatTheTargetsHear`.

## Cost

An automatic fence starts one poll later: 0.2 s. Two optional fields.

# A second path to a drive overwrote its log

## Symptom

A tester, which is a model, showed it on real processes. A target listed two device nodes of one medium. The manager
refused one as `duplicate`, but votes and deletions still went through it, and destroyed acknowledged blocks.

## Cause

Kernel locks cover one node, and a store writes as it opens, before any check for clones.

## Fix

Before its store opens, a drive receives a random number in an unused block, under a lock for its UUID that all shards
share. A drive that shows the number of an open one is closed unwritten. Refusing every second drive with one UUID was
rejected: an outdated clone that opens first would lock out the original.

## Tests

`test_second_path_of_a_drive_is_not_opened`.

## Cost and limits

One durable write for each opening. Two target processes that reach one medium through different nodes are not detected.

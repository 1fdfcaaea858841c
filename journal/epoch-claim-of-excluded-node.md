# An excluded node could block a failover

## Symptom

A tester, which is a model, found it. A node that `--allow-nodes` excluded claimed later epochs in its registration, and
the volume's groups then waited for a dead target.

## Cause

The manager accepted any node's claim for any group.

## Fix

A claim counts only if the node may attach, or has attached, a volume of the group, or if the metadata lists no volume
in it.

## Rejected

Requiring a known attachment is unsound, because restored metadata lacks it.

## Test

`tests/unit/manager/node_claim_test.cpp`: `EpochClaimOfAnExcludedNodeBlocksNoFailover`.

## Cost

Restored metadata ignores the claim of a node that was allowed only after the backup. A node that may use another volume
of the same group can still dispute its epoch.

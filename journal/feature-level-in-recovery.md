# A recovery lowered the feature level

## Symptom

A tester, which is a model, found it. A removed target returned with release 1.0.0. After a metadata recovery the level was 1, and
that target was up.

## Cause

Any such target set the level to 1. That was meant for a blank target to which a manager without metadata had given level 2.

## Fix

The recovery is refused, and names the outdated target, unless replicas exist and only targets without any have stored level 2. The
first version missed a cluster that had never had a volume.

## Failed attempt

Requiring a replica record that was written at level 2 passed the first test and failed the tester's script, whose groups had had no
epoch since the upgrade.

## Test

`tests/cluster/test_damaged_metadata.py`.

## Cost

The operator has to stop or upgrade that target first.

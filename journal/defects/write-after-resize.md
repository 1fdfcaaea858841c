# A write to a volume that had just grown returned OUT_OF_RANGE and took effect in part

## Symptom

A tester, which is a model, found it in release 1.2.0. A target was cut from the manager during `volume resize`. A write within the new size failed
with `OUT_OF_RANGE`, which promises that nothing was written, and its other chunk was written.

## Cause

The manager counted a silent replica as having the new layout, and published the size before the failover was active. The cut target still served the
old epoch and refused the range. The client took that for final.

## Fix

An attachment has checked the range itself, so it treats that refusal as "not ready" and waits for the layout or the next epoch. For nodes of earlier
releases, the manager also publishes a size only while all new groups serve.

## What failed

The first three versions of the test passed without the fix. With one group per volume, the new extent got a new group, which the manager
does wait for. The defect needs an extent that reuses groups.

## Test

`ResizedVolumeTest.WriteToTheNewRangeSucceedsBesideAReplicaThatIsCutFromTheManager`.

## Cost

None without a fault.

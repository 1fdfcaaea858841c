# The change to drive format 2 took the repair reserve of full drives

## Symptom

A tester, which is a model, filled two drives with scattered discards under 7ba0b0d. After the upgrade the group stayed degraded
for lack of space, in 4 of 10 runs.

## Cause

The second checkpoint copy and the page digests counted as used capacity, by up to 1.2% of a drive. The reserve is 0.8%.

## Fix

For the leaves of map pages, they come out of the log reserve. The check for free slots still counts them.

## Tests

`FormatUpgrade.LeavesTheRepairReserveOfADriveThatIsFullOfDiscards`.

## Cost and limits

Such a drive has up to 2/5 less log space.

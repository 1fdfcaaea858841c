# The test of the shard balance failed in one of 13 runs

## Symptom

`test_shards_are_balanced_until_the_drives_fill` failed in a full run with a ratio of 1.18, against a limit of 1.15.

## Cause

The random UUIDs of the drives break the ties of the placement. Of 40 clusters of release 1.2.0, 4 had a ratio of 1.04, 24 of 1.09, 9 of 1.13 and 3 of 1.18. The
current code gave 7, 21, 9 and 3, so the first guess, a regression from the placement fixes, was wrong.

## Fix

The test applies the same limit to the mean of eight new clusters. Without the weighting by shard, each ratio is 1.5. A reviewer, which is a model,
found that as strict for a shift of the mean, and asked for the limit of 1.3 on each ratio.

## Cost

About 10 s of test time. A single ratio between 1.15 and 1.3 no longer fails the test.

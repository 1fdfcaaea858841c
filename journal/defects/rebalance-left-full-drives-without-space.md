# A rebalance left full drives without space (open)

**Found by** the script of an earlier tester, which is a model. It had passed in its one run at 46de643b, and failed in 2 of 4 runs at dd47b943.

**Symptom.** `cluster rebalance` said that the replicas are balanced, but writes still failed with "no space". Two drives were 99% full, and two 95%.

**Cause.** Not traced. It is unknown whether the earlier commit fails as often.

**Test.** None yet.

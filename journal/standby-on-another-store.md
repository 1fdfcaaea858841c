# A standby on an empty store took all peers from the leader

## Symptom

A tester, which is a model, found it. One of three managers was configured with `database` in place of `[etcd]`. It refused to
lead, and the loss of a target then gave IO errors.

## Cause

Peers followed the highest term, also that of a manager which waited for a recovery, and told the real leader nothing.

## Fix

Such a manager marks its announcement. A peer follows it only while no manager leads, and then reports its term to the others, so
that a leader takes a higher one. The leader's status lists the problem. Peers of earlier releases behave as before.

## Rejected

Withholding terms from that manager. It would then never meet a target, and would answer new commands as the leader of an empty
cluster.

## Test

`tests/cluster/test_manager_election.py`.

## Cost

With several managers, a new process reaches one that waits for a recovery 1 s later.

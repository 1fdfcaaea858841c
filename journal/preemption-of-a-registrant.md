# A plain Preempt missed a registrant's queued write

## Symptom

A tester, which is a model, found it. The queued write of a registrant that did not hold the reservation landed after
its preemption and the release.

## Cause

Only an abort or a loss of write access raised the access generation, and that registrant had no access to lose.

## Fix

Every preemption raises the generation of the nodes that it unregisters.

## Test

`tests/cluster/test_reservations.py`: the cases with `PREEMPT` of
`test_preempted_export_refuses_writes_until_it_registers` and `test_submitted_write_does_not_outlast_a_preemption`.

## Cost

Preempt and Preempt and Abort no longer differ.

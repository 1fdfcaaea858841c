# A submitted write landed after a preemption

## Symptom

A tester, which is a model, found it. `twinblock_submit` accepted a write, the process was paused, and the write
replaced the data of the node that had preempted it.

## Cause

The event loop bound the write to the access generation when it started it, which could be after it had read the
preemption from the manager.

## Fix

The caller's thread records the generation, and the loop refuses the write if it has changed. A write that is accepted
while the node is known to be preempted and excluded fails too, so that it cannot wait for the release.

## Test

`tests/cluster/test_reservations.py`: `test_submitted_write_does_not_outlast_a_preemption`.

## Cost

One atomic load and one comparison for each request.

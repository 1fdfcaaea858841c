# An addition took effect after its node was preempted

## Symptom

A tester, which is a model, found it in release 1.2.0. After `PREEMPT_AND_ABORT` had returned, a third node read the preempted node's sum as 208, and
later as 209.

## Cause

The same as for [the addition after a fence](addition-after-fence.md): another node wrote the addend under its own access.

## Fix

The same. The holder combines only additions of its own access generation.

## Test

`test_addition_of_a_preempted_node_takes_no_effect_after_the_preemption`.

## Cost

None beyond that of the other fix.

# One unavailable group timed out IO to the others

## Symptom

A tester, which is a model, found it. With 32 unaligned writes pending on an unavailable group, such writes to a healthy
group stalled for 10 s and failed.

## Cause

All groups of an attachment shared one window of 16 chunks, and stalled chunks kept their units until their timeout.

## Fix

Each group also has a window. After two ticks without a completed chunk, a group's chunks return their common units and
count only against the group's window.

## Rejected

Windows for each group alone would put eight times as much large IO ahead of small IO.

## Test

`tests/cluster/test_library_outages.py`: `test_unavailable_group_delays_no_io_of_other_groups`.

## Cost

One allocation and one more semaphore for each chunk. Other groups still wait up to 0.5 s when a group stalls.

# A planned layout change made additions add twice

## Symptom

A tester, which is a model, found it in release 1.2.0. With no fault, 33,614 successful `ALLOW_GAPS` additions of 1 beside `volume update --copies`
left the counter at 33,643.

## Cause

A new epoch rejected the queued members of a batch, but the holder kept its lock and wrote their addends. They then added again.

## Fix

The members now [wait in the client](addition-after-fence.md) for the result of the holder's write, which L4 carries across the epoch change.

## Test

`test_planned_layout_change_repeats_no_addition`.

## Cost

None beyond that of the other fix.

# Writes in a host's queue survived a preemption

## Symptom

A tester, which is a model, found it. A paused NVMe host had 100 writes in flight. After Preempt and Abort and the
release, 96 replaced the new holder's data.

## Cause

The daemon aborted only the bytes in its receive buffer. It took the commands behind them for new ones. The simulator
missed this, because its requests begin when the daemon reads them.

## Fix

The manager marks the attachments of a preempted node until that node registers again. An export with the mark refuses
all writes (F7).

## Rejected

No byte count, delay or empty socket separates old commands from new ones, because the host may be paused.

## Test

`tests/cluster/test_reservations.py`: `test_preempted_export_refuses_writes_until_it_registers` and
`test_export_that_reaches_no_manager_learns_its_preemption`. The simulator checks the rule in `check_preempted_export`.

## Cost

It is stricter than NVMe, where an unregistered host may write once no reservation exists. One optional field.

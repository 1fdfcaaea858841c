# One transient bad read lost the last intact copy

## Symptom

A tester, which is a model, showed it on real processes. With the mirror dead, one bit was wrong during one read. The
block stayed unreadable for good.

## Cause

A checksum failure was never read again, and the damage mark replaced the block's address in the map. Evacuation had the
same mistake: it copied whatever one read returned.

## Fix

A failed block is read up to four more times, past the page cache. The mark is kept beside the map, so the address
stays, and later reads try it again. Evacuation verifies each block. More reads alone would not have fixed the tester's
case, whose fault outlasted the request.

## Tests

`TransientFaultTest` and `test_block_returns_after_a_transient_fault_in_its_last_copy`.

The simulator had no such fault. With its new `transient_misread`, the earlier code fails at seed 149. Opening now also
reads a damaged checkpoint page twice.

## Cost and limits

One CRC32C for each evacuated block, and a checkpoint record that earlier releases ignore. The next attempt waits 100
times as long as the last took, so bad sectors use 1% of a drive's time each. A block is still lost if a
salvage runs meanwhile.

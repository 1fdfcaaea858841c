# `NO_HOLE` allocated nothing after an unconfirmed trim

**Found by** a tester, which is a model.

**Symptom.** On a shared volume, a write-zeroes with `NO_HOLE` succeeded and allocated no block.

**Cause.** Both commands had the same record, so the request counted as a resend of the trim, and a compare-and-write of zeros allocates nothing.

**Fix.** The record's checksum tells the two apart; 0, as earlier releases saved it, matches both. The compare-and-write of a repeated `NO_HOLE` allocates.

**Test.** `test_no_hole_allocates_a_range_with_an_unconfirmed_discard` in `tests/cluster/test_shared_export_availability.py`.

**Cost.** None.

# The drive replacement test failed now and then

**Symptom.** A developer, which is a model, saw `test_all_drives_are_replaced_under_load_without_a_restart` fail in 2 of about 70 runs.
The one that was traced had the error "the outcome of the write is unknown: every replica lost its block lock".

**Cause.** The test ends by killing two of three targets under shared partial writes, and allowed no error. If both mirrors lose a
lock and another node then writes the block, L4 specifies that error. It is no regression: 80 kills of both mirrors at 12,000 IOPS
gave it both at 7ba0b0d and at bb9ad01, six times in all.

**Fix.** The test was wrong. It now accepts an IO error only for a write that was in progress between the kill and the restart, at most
one for each of the four request slots. Its load, timing, stall limit and history check are unchanged.

**Rejected.** Repeating the write in the client can apply it twice. Reporting success is sound only for a plain partial write that a full
write has superseded, so a compare-and-write would still fail. Avoiding the error needs locks that survive a restart.

**Cost.** The test accepts up to four errors. The product is unchanged.

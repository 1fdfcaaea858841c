# One discard of a shared volume of 256 TiB timed out

**Found by** a tester, which is a model, on real processes.

**Symptom.** The library call failed after 9.8 s on a loaded machine. An exclusive volume of that size took 2 to 4 s, and a shared one of 16 TiB 0.6 s.

**Cause.** `write_zeroes` runs 131,072 chunks, 16 at a time and each with a token round, under one deadline. The size that fits depends on the round-trip time.

**Not fixed.** A deadline that restarts on progress would break the promise that IO ends within its timeout. A wider window would only move the limit, and delay other IO.
The caller can split the range or raise `io_timeout_ms`.

**Test.** `KnownIssueOfLargeDiscards` is expected to fail. It uses 16 TiB on a slow network.

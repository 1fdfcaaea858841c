# One discard of a shared volume of 256 TiB timed out

**Symptom.** A tester, which is a model, found this on real processes.
The library call failed after 9.8 s on a loaded machine. An exclusive volume of that size took 2 to 4 s, and a shared one of 16 TiB 0.6 s.

**Cause**, from reading. `write_zeroes` runs 131,072 chunks, each with a token round, under one deadline.

**State.** Open, with no attempt and no test.

# A planned restart ended the daemon with over 2 GiB of partly received writes

**Found by** a tester, which is a model.

**Symptom.** With 68 connections inside a write of 32 MiB, the daemon exited after its drain.

**Cause.** All unread input was in one Protocol Buffers message, which has at most 2 GiB.

**Fix.** Above 1 GiB, the input of each connection is a message of its own, in a second memory file.

**Test.** `tests/cluster/test_restart_input.py`.

**Cost.** None.

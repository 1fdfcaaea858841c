# A new request failed early while a manager was late after a planned restart

**Found by** the simulator, in seed 16704. It was a regression of the [timeout for a resuming export](io-had-no-timeout-without-a-manager.md).

**Symptom.** A discard to an unavailable volume failed after 7.75 s.

**Cause.** Each request of the process's first 5 s counted as waiting since its start. After a planned restart, the daemon knows which requests were held.

**Fix.** There, only those count. **Cost.** A request that arrived between the two processes can take 2 s longer than its timeout.

**Test.** That seed, which is among the fixed ones.

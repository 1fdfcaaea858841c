# A write failed after two timeouts across a restart

**Found by** the simulator, in seed 12977 at a commit that is no longer in the repository. **Not reproduced,** so it is no longer a known issue.

**Symptom.** The daemon restarted while a volume was unavailable, and several writes of one block waited. One failed after 19.5 s. The cause was never traced.

**What was run,** at 82ce4d2e. The simulator's check G5 measures each request.

| Run | Result |
|---|---|
| Seed 12977 | Passes |
| `test_writes_of_one_block_end_within_their_timeout_across_a_restart`, for a planned restart and a crash | Passes |
| 2,860 seeds from 222000000000, with `--faults daemon_restart,daemon_crash,partition,isolation,target_pause,target_crash,cluster_stop` | No late request. The last fails a write early, which is the known issue of a timeout that counts from the daemon's start. |
| 2,663 seeds from 222200000000, with `host_cut,export_preempt` in place of `daemon_crash` | Pass |
| 3,000 seeds from 222100000000, with all faults | Pass |

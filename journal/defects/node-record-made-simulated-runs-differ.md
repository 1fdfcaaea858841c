# The bytes of a node's record made simulated runs differ

**Found by** the simulator's determinism check, in seed 100078002815 with `--faults daemon_crash,daemon_restart,host_stall,isolation,manager_crash,manager_pause,partition`.

**Cause.** The record of the NBD name restrictions contains a map, which Protocol Buffers serializes in an order that depends on its address. The content was the same, so no user was affected.

**Fix.** It is serialized in key order. **Cost.** None.

**Test.** The determinism check. Before the fix, that seed gave two different traces in six runs.

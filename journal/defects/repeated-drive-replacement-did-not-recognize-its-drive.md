# A repeated `drive replace` did not recognize its own drive

**Found by** a developer, which is a model. It was a listed known issue.

**Symptom.** A replacement with equal paths was interrupted, and the new drive received a replica. The repetition tried to format it again.

**Cause.** A drive with replicas at that path could be another one that has taken over the device name.

**Fix.** The last 32 bits of the new UUID are the checksum of the replaced one. The other 90 stay random, so that two attempts create no clones.

**Cost.** None. It needs no new field, so it works under an earlier leader.

**Test.** `test_replacement_after_a_swap_can_be_repeated[True]`, the former expected failure.

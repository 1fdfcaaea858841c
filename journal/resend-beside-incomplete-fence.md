# A resend replaced the write of a node whose fence was incomplete

**Found by** a tester, which is a model.

**Symptom.** While the fence of a second node waited, the first wrote A, and the second read it and wrote B. A later resend of A replaced B.

**Cause.** The manager stops counting an attachment when its fence starts, so the first node took itself for the only one.

**Fix.** The state for the only attachment counts one more until the fence of the last removal is complete.

**Test.** `test_resend_does_not_replace_the_write_of_a_node_whose_fence_is_incomplete` in `tests/cluster/test_resend_checks.py`.

**Cost.** A node that receives such a state counts the other attachment until the volume's next change, as it does after any detach.

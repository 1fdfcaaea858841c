# The advice for a revoked reader would have granted write access

**Found by** a tester, which is a model, as a lead. Another model repeated it on real processes.

**Symptom.** For a node with a revoked `reader` credential, the status advised `credential issue client`, whose role may write.

**Cause and fix.** The text was older than that role. It now names the role of the refused credentials, or `ROLE` if they differ.

**Test.** `test_advice_for_a_revoked_reader_grants_no_write_access`. **Cost.** None.

# Revocations were not saved beside a read-only credential

**Found by** a developer, which is a model. It was a listed known issue.

**Symptom.** A node whose credential is on a read-only mount accepted a revoked manager after its restart.

**Cause.** It had one location for its list, and only logged a warning.

**Fix.** It then saves the list in its persistent directory, under the id of the cluster, and reads both at its start.

**Cost.** One more file to look for at the start. A process that can write to neither directory still saves nothing.

**Test.** `test_node_with_an_unwritable_credential_directory_refuses_a_revoked_manager`, which failed without the fix.

# Restored mirrors served old data beside the node that had written

**Found by** a tester, which is a model, on real processes. All drives were restored, and the metadata was a backup from before the attach,
or was recovered. The writer was connected, but a second node read the old block.

**Cause.** Before a merge without a witness (E6), the manager asked only the nodes of the attachments in its metadata. A fenced node also
forgot the commits that it had seen.

**Fix.** The manager also asks each allowed node that has registered an attachment of the volume. A node keeps the last commit sequences
of a group that it no longer uses. A second tester found that a fenced node's claim of a later epoch ended with the leader, so the metadata
now stores it.

**Tests.** `tests/cluster/test_node_witnesses.py`.

**Cost.** About 200 bytes in a node for each group that it has used. A node whose fence an earlier leader has reported is not asked.

# Restored mirrors served old data beside the node that had written

**Found by** a tester, which is a model, on real processes. All drives were restored, and the metadata was a backup from before the attach,
or was recovered. The writer was connected, but a second node read the old block.

**Cause.** Before a merge without a witness (E6), the manager asked only the nodes of the attachments in its metadata. A fenced node also
forgot the commits that it had seen.

**Fix.** The manager also asks each allowed node that has registered an attachment of the volume. A node keeps the last commit sequences
of a group that it no longer uses.

**Test.** `test_restored_mirrors_wait_if_the_metadata_lacks_the_attachment_of_the_witness`.

**Cost.** About 200 bytes in a node for each group that it has used. A node whose fence an earlier leader has reported is not asked.

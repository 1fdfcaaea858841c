# An interrupted rename did not continue

**Found by** a tester, which is a model, on real processes.

**Symptom.** The manager crashed while a rename waited for the replicas. The resend failed with "may have taken effect", although the manual
says that it continues.

**Cause.** Rename, retention, undelete and purge were logged without the id of their volume, so none could resume.

**Fix.** They log the id, and the volume stores the key with the new name. A resend that finds its key only waits for the drives, and any
other acts on the logged volume or on none.

**Cost.** Up to 16 keys in the metadata of a volume.

**Test.** `VolumeIdentityTest.InterruptedNameChangesContinueUnderTheNextLeader`.

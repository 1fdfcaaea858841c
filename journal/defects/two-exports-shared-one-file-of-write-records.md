# Two exports shared one file of write records

**Found by** a tester, which is a model.

**Symptom.** After a fence, a rename and an attach under the new name, a resend replaced newer data: reads returned A, B, A.

**Cause.** The file is named by the volume's UUID, and the registry allowed two exports of one UUID under two names. Each had its own free list for the one
mapping, so a write that the failed export refused erased a record of the working one. The detach of the failed one deleted the file.

**Fix.** A daemon has one export for each UUID. Once the manager has answered an attach, and before the file is opened, the daemon detaches the volume's
failed export under any name. If the other export still works, it asks the manager, because the node may have missed the fence, and otherwise refuses.

**Cost.** An attach under the new name removes the failed export and its device, as one under the same name does.

**Test.** `test_failed_export_removes_no_write_record_of_its_successor` in `tests/cluster/frontend/test_renamed_volumes.py`.

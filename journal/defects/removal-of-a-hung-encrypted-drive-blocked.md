# The removal of a hung encrypted drive blocked

**Found by** a tester, which is a model.

**Symptom.** `drive remove` slept in a read of the hung device. The manager had forgotten the drive, and its key remained.

**Cause.** libcryptsetup reads the LUKS2 header before it removes a mapping, and the key was overwritten only afterwards.

**Fix.** The key is destroyed first. libdevmapper removes the mapping, at its last close if the hung IO keeps it open.

**Rejected.** A libcryptsetup context without a device. By its source, version 2.6.1 still opens the backing device to query the mapping, and tests direct IO
with a read.

**Cost.** The program links libdevmapper itself. The removal of an open mapping takes 3 s.

**Test.** `test_removal_of_a_hung_drive_destroys_its_key` in `tests/guest/test_encrypted_drive_faults.py`.

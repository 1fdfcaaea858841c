# Overwrites fail once new data has filled the file system

**Found by** a tester, which is a model.

**Symptom.** After new blocks had filled a 60 MiB file system under a sparse drive, all 12,643 overwrites failed with "no space". With
76 MiB of data on 90 MiB, and no refused new block, none of 48,640 did.

**Cause.** The log reserve is a part of the drive's size, which the file never reaches. New blocks take all space but the repair
reserve, and reclaim finds no garbage.

**Not fixed.** The store would have to allocate a reserve for overwrites ahead of need, and refuse new blocks earlier.

**Test.** The expected failure `test_full_file_system_accepts_overwrites`

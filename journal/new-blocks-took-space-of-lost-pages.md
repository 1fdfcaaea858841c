# New blocks took the space of damaged map pages

**Found by** a tester, which is a model, on real processes.

**Symptom.** Two equal drives were full, and a client kept writing new blocks. After 30 map pages of one drive were corrupted, two groups kept one complete copy,
and the status listed `rebuild_without_space`.

**Cause**, shown in the store alone. The blocks of a damaged page stop counting as used, and writes that the full mirror refuses take that capacity. The copy then has only the repair reserve.

**Not fixed.** A reservation would have to [survive restarts](full-drive-merges.md), which needs a new stored record.

**Test.** `KnownIssueOfStoreSpace.NewBlocksLeaveTheSpaceOfALostPageToItsCopy`.

# Full mirrors refused each other's discards in a merge

**Found by** a model, by reading, and shown with real targets on the simulated environment.

**Symptom.** Two full drives had used their repair reserves, and each had one discard of an unwritten block that the other lacked. Their merge never ended.
A merging group admits no request that frees space.

**Cause.** When [all replicas are full](full-drive-merges.md), each stores the missing versions without data. A discard has no data to omit, and the limit on
discards, which protects the working space of overwrites, refused it. A serving group is not affected: a discard that covers stored data is exempt from that limit.

**Fix.** Once all replicas that could serve are out of space, the discards of a merge may use twice the reserve. No limit at all was rejected, because
one group could then stop the overwrites of all others on the drive.

**Test.** `FullMirrorsDiscardTest.BothStoreTheMissingDiscardsAfterRepairsHaveUsedTheReserve`.

**Cost.** Up to 0.8% of the drive, out of the log reserve.

**Open.** The merge still waits if each replica lacks more discards than that holds (`KnownIssueOfFullMirrors`).

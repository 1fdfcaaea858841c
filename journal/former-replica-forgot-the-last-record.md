# A salvage lost a group because its former replica had forgotten the last record

- **Found by:** The simulator, in seed 21000161983 at 42fa74f8. It also fails at e9f080d. It was not run on real processes. The bug is open.
- **Symptom:** One replica stopped as planned, and its mirror served alone and was destroyed. The metadata was restored from a backup, and the former replica restarted again.
  After a forced recovery, the status said that a node had seen a later epoch. The salvage marked every block as lost, although the former replica had every acknowledged write.
- **Cause:** A former replica keeps the records of later epochs only in memory, and a node reports only the number of its epoch. Nothing showed that this epoch had one
  member, and therefore no acknowledged write (R5).
- **Attempt:** The former replica stored each later record. The unit test and 14,810 seeds passed. So did the failing seed, but with other faults. The change was not kept: it adds
  a commit for each group and epoch on drives that were evicted as slow or full. By its code, that commit also delays the replica's deletion until a full drive has space.
  It does not help a replica that never receives the record.
- **Test:** `KnownIssueOfFormerRecord`, which is expected to fail, shows the forgotten record. Only the seed shows the salvage.

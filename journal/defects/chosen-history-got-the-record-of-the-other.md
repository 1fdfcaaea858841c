# The chosen history got the volume record of the other

**Found by** a tester, which is a model, on real processes.

**Symptom.** One target held replicas of both histories of a group. `recover-metadata --set-aside` returned to the history with the current
blocks, but with the other's name, settings and deletion. The volume was purged.

**Cause.** A drive stores one descriptor of a volume, and a shard reports one. Only the size and the extents of the other history were kept.

**Fix.** When a descriptor is replaced, the drive keeps the previous record and reservation for each replica that is no member, until that
replica is activated again. The inventory has these entries for every drive. For a forked volume, the recovery takes the settings with the
highest content version among the in_sync replicas of the chosen history. The rule for the layout is unchanged.

**Rejected.** Adding the record to the existing layout entries would have restored an old size: a replica that was merely down during a
resize would then have an entry, and the layout of an entry always wins.

**Cost.** A descriptor is larger while its drive has a replica that missed a change. A target of an earlier release keeps no such entries;
the volume is then [not purged](recovery-undid-an-undelete.md), but may have the other record.

**Test.** `test_chosen_history_keeps_its_record_on_a_target_with_both_histories`.

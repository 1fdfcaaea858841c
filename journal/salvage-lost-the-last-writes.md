# A salvage lost the last acknowledged writes, which a returned replica had

- **Found by:** A tester, which is a model, on real processes. The simulator's oracle excused it.
- **Symptom:** A replica crashed just after a write, and its mirror was destroyed before the rebuild. The salvage marked that block
  as lost although the returned replica had it. It concerned the last 0.5 s of writes, or 1.5 s if their writer had died.
- **Cause:** The version was still unsettled there. The group might as well have dropped it and fenced its writer.
- **Fix:** Rule R11. A failed write may take effect until its fence, so keeping the version is right in both cases if no fence has
  followed. The manager now records in each group the epoch of each volume's last fence. A term of an earlier release, a metadata
  recovery and a restart of all replicas count as a fence. A partial write from a later epoch has a lower version, and must still win.
- **Not fixed:** After a fence or detach of a writer of that volume, the blocks are lost as before. An acknowledged write and one that
  only the crashed replica received then leave the same drives, and a read after the fence may have returned the old value. The fence
  would have to wait until a replacement has every recently settled block, which two targets never allow. That was not built.
  An unsettled resend on a replica that has rejoined is lost too, since it may have replaced a higher, suspect version
  (`KnownIssue.SalvageKeepsAResendThatARejoiningReplicaHasNotSettled`).
- **Tests:** `test_salvage_keeps_the_last_write_of_a_crashed_replica`, `test_salvage_does_not_apply_a_fenced_write`, `UnfencedWriteTest`,
  and the oracle, which now requires these blocks. `test_salvage_keeps_the_last_write_of_a_fenced_writer` is expected to fail.
- **Cost:** Optional fields. The first fence of a volume in each epoch of a group also writes that group's metadata record.

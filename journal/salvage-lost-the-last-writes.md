# A salvage lost the last acknowledged writes, which a returned replica had

- **Found by:** A tester, which is a model, on real processes. The simulator's oracle excused it.
- **Symptom:** A replica crashed just after a write, and its mirror was destroyed before the rebuild. The salvage marked that block
  as lost although the returned replica had it. It concerned the last 0.5 s of writes, or 1.5 s if their writer had died.
- **Cause:** The version was still unsettled there. The group might as well have dropped it and fenced its writer.
- **Fix:** Rule R11. A failed write may take effect until its fence, so keeping the version is right in both cases if no fence has
  followed. The manager now records in each group the epoch of each volume's last fence. A term of an earlier release, a metadata
  recovery and a restart of all replicas count as a fence. A partial write from a later epoch has a lower version, and must still win.
- **After a fence:** An acknowledged write and one that only the crashed replica received leave the same drive there, so the mirror must
  tell them apart beforehand. Each replica remembers its last 128 settled writes, and stores them when a mirror leaves. The survivor of two
  mirrors adds its unsettled ones. It reports them before a fence completes, and after its own restart. The salvage keeps those versions.
- **A bug that the fix caused:** A replica added its unsettled writes at the install of its lone epoch. If the mirror served instead, a
  salvage could apply a fenced write. A tester suspected that, and `HalfWriteIsNotMirroredByAnEpochThatWasNeverActive` shows the false
  report; it was not shown on real processes. Those writes now count from the activation.
- **Rejected:** A fence that waits for a replacement never ends on two targets. A report in every failover would add 5 KiB for each group
  to that commit.
- **Not covered:** After a fence, the older writes are still lost if over 128 were unsettled in one group. So are all after a metadata
  recovery, or if the mirror crashed before it had activated the epoch without the first replica.
- **Tests:** `test_salvage_keeps_the_last_write_*`, `test_salvage_does_not_apply_a_fenced_write`, `UnfencedWriteTest`,
  `RecoveryTest.SalvageAfterAFenceKeepsOnlyTheWritesThatTheMirrorHad`, and the oracle, which requires the unfenced blocks.
- **Cost:** Optional fields. The first fence of a volume in each epoch of a group also writes that group's metadata record. Each settle
  stores 40 bytes in a buffer of 5 KiB for each replica.

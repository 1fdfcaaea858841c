# A restart of the mirror of a full drive left blocks torn

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A full drive refused a large write that its mirror held, and both lost power. After a later planned restart of the
  mirror, all but 256 of those blocks failed reads.
- **Cause:** Without a witness, the full replica lists the write as torn. The mirror's rejoin made the only intact copies suspect, and
  kept 256 of them in memory.
- **Fix:** A drive's rejoins keep up to 65,536 blocks, which is the most that a drive can list as torn. The load ends after 1 s, because
  the group's IO waits for it.
- **Not covered:** The blocks beyond these limits, and a crash before the copy has restored them.
- **Test:** `MissedWriteTest.MirrorKeepsItsContentAmongOver256UnsettledBlocks`.
- **Cost:** 4 KiB of memory and one read for each unsettled block during a rejoin, up to 256 MiB for each drive.
  That limit is checked before each load, so rejoins that start together can each reach it.

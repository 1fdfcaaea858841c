# A damaged, unacknowledged write replaced the block of a returning mirror

- **Found by:** A tester, which is a model, on real processes. The simulator's oracle excused it.
- **Symptom:** A write reached one replica, and its node and the mirror crashed. One bit of that write flipped. The mirror returned
  with the acknowledged block, and its rejoin replaced that with the damaged version.
- **Cause:** Only an `in_sync` replica could disprove a write, because an epoch without the mirror may have acknowledged or read it.
  A replica that served alone also settled the write after a second.
- **Fix:** An epoch with one replica settles nothing. Each replica remembers which unsettled versions of earlier epochs its replies
  have depended on. If none did, a mirror with a witness keeps its block, stays in the group, and the holder drops the write (R4).
  Otherwise the mirror lists the version as torn, which keeps its block for `confirm-drives --accept-torn-blocks`. That is so after a
  read of the write, a restart of the holder or a reboot of the mirror, and if the holder runs an earlier release.
- **Wrong guesses:** The mirror's `complete_through_epoch` does not bound the reads, because it grows over epochs with one replica.
  The first version also lost a block whose last write on the mirror was an unsettled discard, which the simulator found.
  A tester then showed that it needed the original holder, whose restart after a rebuild leaves only copies of the version.
- **Later fixes:** A second rejoin dropped the content under the torn block. It now retains that content, and lists the version as torn
  again before it restores it. The [limit of 256 retained blocks](rejoin-dropped-the-copies-of-omitted-blocks.md) is now 65,536.
  The simulator's seed 9100019798 (`--destroy-data`) lost a block that a lower resend had reached after the rejoin. It is now listed as torn.
- **Not covered:** Retained blocks are in memory, so a crash of the mirror during its rejoin loses those that were unsettled or torn there.
- **Tests:** `test_damaged_half_write_*`, `MissedWriteTest`, and the simulator's fault `half_write_outage` with its rejoin check.
- **Cost:** One test of each run in a read reply, up to 1,024 ranges in memory for each replica, and three optional fields.

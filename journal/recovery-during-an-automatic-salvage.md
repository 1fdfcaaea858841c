# A group waits after a metadata recovery during its automatic salvage

- **Found by:** The simulator, in seed 10400175494 at 4765c420. It was not run on real processes.
- **Symptom:** The mirror of an evicted replica lost power after the handover, with a write in flight. The automatic salvage finished its copy, but the
  metadata was lost before the serving epoch. After `recover-metadata` the group waited for `confirm-drives`, although all drives were intact.
- **Cause:** The salvage had kept a pending version, which needs the fence history (R11). A recovery counts as a fence, so the repeated salvage
  cannot prove that block. The mirror has rebooted and has no witness (R9).
- **Fix:** None was tried. The record of the interrupted salvage has a fence history, but the lost metadata may have completed a later fence.
- **Tests:** `KnownIssueOfRecoveredAutomaticSalvage` is expected to fail. Its stub target reports the unprovable block if the record has no fence history.
  `RecoveredAutomaticSalvageTest` shows that the confirmed mirror joins as a complete source.

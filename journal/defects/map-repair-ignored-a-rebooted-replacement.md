# A map repair lost intact blocks after the reboot of a replacement

**Found by** a tester, which is a model, on real processes.

**Symptom.** The last complete replica had a damaged map page, and a former replacement had rebooted. `confirm-drives` found nothing to confirm, and the repair
marked every block of the page as lost.

**Cause.** No interval needed a proof while a complete replica was reachable, and the damaged one counted as complete. The repair then omitted the unproven interval.

**Fix.** The replica that awaits a map repair covers no epoch when the manager selects the intervals that need a proof.

**Cost.** That repair waits for `confirm-drives`.

**Test.** `test_map_repair_uses_a_replacement_that_has_rebooted`, which was an expected failure. `DamagedMapSourceTest.MapRepairNeedsTheProofOfAnInterval`
expected that wait only after an interruption of the repair, and now expects it before.

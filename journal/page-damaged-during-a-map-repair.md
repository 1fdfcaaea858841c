# A page that was damaged during a map repair was marked as lost

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** A second map page of the last copy was damaged after the repair had passed it. Its blocks became lost, although the
  running former replica had them.
- **Cause:** The repair left its unprovable blocks suspect, and the next activation marked all suspect blocks, also those that it found itself.
- **Fix:** The repair marks the blocks that it cannot prove. The next epoch keeps suspect blocks again, so new damage starts another repair.
- **Test:** `test_page_that_is_damaged_during_a_repair_gets_another_repair`.
- **Cost:** None.

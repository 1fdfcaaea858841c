# A salvage loses blocks whose fault has ended

**Found by** a tester, which is a model. A last copy had a damaged map page of 113 blocks, and other blocks were corrupt until 5 or 30 s before
`volume salvage`. The salvage lost 120 to 145 blocks.

**Cause**, from the code. The salvage reads with `ReadMode::kMetadata`, and rejects runs with `kRunDamaged`. Only a `kData` read checks a marked
block again, and no client can read while the group waits.

**Not fixed.** An untried fix: read each damaged run with `kData` before `plan_window()`.

**Test.** `test_salvage_keeps_a_block_whose_fault_has_ended` is expected to fail.

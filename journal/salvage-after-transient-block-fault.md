# A salvage lost blocks whose fault had ended

**Found by** a tester, which is a model. A last copy had a damaged map page of 113 blocks, and other blocks were corrupt until 5 or 30 s before
`volume salvage`. The salvage lost 120 to 145 blocks.

**Cause**, from the code. The salvage reads with `ReadMode::kMetadata`, and rejects runs with `kRunDamaged`. Only a `kData` read checks a marked
block again, and no client can read while the group waits.

**Fix.** Before it marks a block as lost, the salvage reads its data on each source where it is damaged, and plans again if one is intact. A source
first resets the delay between such reads, and restores its torn blocks that are intact, which had the same defect.

**Cost.** A salvage waits for those reads, which can take seconds for each bad sector.

**Test.** `test_salvage_keeps_a_block_whose_fault_has_ended` and `TransientTornBlockTest.SalvageKeepsATornBlockWhoseFaultHasEnded`.

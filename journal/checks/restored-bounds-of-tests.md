# Bounds of tests that release 1.2.0 had loosened

A model that did not write these replacements [reviewed them](review-of-strict-checks.md).

| Test | Now |
|---|---|
| `OverloadTest.DeliversThePeakFairlyWithoutFenceOrFailover` | It requires the promised 90% of the drives' bandwidth instead of 88.71%. Its two cases deliver 93.8% and 94.6%, so the known issue of 89.7% is gone. Other seeds were not run. |
| `PollingPolicyTest.BacksOffOnlyFromACompetitorThatStays` | Under 15 periods of spinning, of which at most two are migration attempts. |
| `test_page_restores_its_blocks_beside_an_attached_writer` | 3 s instead of 60 s, and the block's content. |
| `test_attachment_reads_after_many_missed_restarts_of_both_mirrors` | Wrong data, or an error without the logged refusal, is no longer its expected failure. |
| `KnownIssueOfStalledStore.PreemptionWhoseOwnCommitStallsHasNoLaterEffect` | Only a fence is its expected failure. |

# Review of the checks that changed with the sector log

The reviewer is a model that wrote none of the changes. It read each edit and deletion in `tests`, `model`, `bench` and `src/tools/history` from
313ed5ca to 109bda0d, and those of 4f0e4a2c, f3a065d5, a888bb4a and 36f11ee4. It built and ran nothing, so it has tested no fix. It
opened new test files only to find moved assertions. `model` did not change. It found no data loss or wrong answer.

## Weaker

| Check | What passes that should not | Proposed fix | State |
|---|---|---|---|
| Log of version 2 (18307ab5) | Most damage tests and the fuzzer now use only the sector log. No test has a watermark above the end of an old log, or needs an old header copy at the first opening. | Damage the 1.1.0 image `two_writes` in both ways. | Tests added in b3287e4a; the old reader is still not fuzzed |
| `can_revert` in the simulator | Zeroing still counts as a return to earlier content, although a zeroed log sector no longer looks unwritten. The exemption is unchanged, but has lost its reason. | Keep it only for a restore. | Fixed |
| `CorruptBlocksLeaveSpaceForOverwrites` (b5c92f07) | Evacuation need not mark a block with a wrong checksum. An unreadable block is still checked. | Assert the mark in `EvacuationKeepsABlockThatItCannotRead`. | Fixed in b3287e4a |
| `FullDriveCorruptionTest` | No write has to wait for a repair, but converted drives keep that wait. | Test it on the image `small_records`. | Fixed in b3287e4a |
| `BacksOffOnlyFromACompetitorThatStays` (8c67c1ce) | The assertion of the first backoff could not fail. | Restore it. | Fixed in 2ab585a1 |
| The operator of `forked_group` (45786afc) | It passes `--accept-mixed-volumes` whenever asked, so a false refusal passes. | Require a named volume with several groups. | Open |
| The same (f3a065d5) | It obeys every request to fence, and restarts targets after any failed fence. | Require a failed attach or detach, and for the restart a pending metadata recovery. | Open |
| `RecoveryRefusesTwoVolumesWithOneId` (45786afc) | It replaces a cluster test that also recovered one of the volumes. | Recover with one side stopped. | Open |
| `simulator.iops_limit_removal` | New faults have changed its seed's run, and nothing asserts that it reaches the refused removal. | Require a coverage mark. | Open |
| `test_discard_of_an_empty_thin_volume_fits` (9410f1aa) | It now sets 19 groups. The default layout has grown to 24, whose discards exceed the drive of 32 MiB. | Keep the default as an expected failure, or restore its group count. | Open |

## Accepted, although they admit more

| Change | Reason |
|---|---|
| One damaged sector of the last commit may tear four blocks, not one. | Entries in a page of 16 KiB are joined. The test still requires the other three to be recoverable. |
| A set-aside recovery may mix two histories. | Only with `--accept-mixed-volumes`; the test asserts the refusal without it. |
| A map repair waits for the upgrade of 1.1.0 targets. | They free the versions under a lost mark. The same data check follows the upgrade. |
| A polling loop may spin 26 times beside a competitor, not 14. | It now waits for a migration every 5 s. |
| A frozen lock holder is fenced within 10 s, not before the next write; a manager restarts after 900 ms, not 1,500. | Lock revocation now precedes the fence. |
| Some simulated reads take a hole in the block status as zeros. | That checks the block status against the history. It affects at most 30% of reads, and only while faults are active. |
| The simulator counts a block as corrupted if a fault hit its data before its record was written. | The block must be damaged on that drive, and have the checksum of a page that the fault hit. |
| The check for foreign data skips unreadable blocks. | It reads their neighbors one by one. |
| B9's ballast is not inherited by the exit sentinel. | A target allocates its memory after that fork. |
| A restored mirror undoes a corrupt last commit without a watermark (36f11ee4). | It is within the first excluded case of `docs/guide/consistency.md`. The test asserts the exact result. |

## As strict, or stricter

- The three `TlsSessionTest` cases are in `TlsRecordCipherTest`, and the four `LogWatermarkTest` cases in `InterruptedCommitTest`.
- The injector no longer damages the watermark, which version 3 lacks. It still damages both copies of a record, and the last data.
- T3's switch now removes the order of data and record. It remains in `--check-rules core`.
- Cluster tests wait for the log record of a write, which now follows its data.
- Expected failures of relays, forks, false confirmations and full drives became assertions. That includes the one of 4f0e4a2c and three of a888bb4a.
- The limit of write amplification at 80% fell from 3 to 2.
- In the 1.1.0 drive fixture, `full_file_system` was regenerated and two images were added. All have version 2.

## Two later changes

- **Descriptor shortage.** The test failed in about one run of 16, because a healthy target was evicted. A reviewer rejected a wider assertion, and found the cause:
  a local `EMFILE` counted against the peer. With that fixed, 96 of 96 runs pass. The fix recognizes the error by its message, and should get an error code.
- **Throttled restart in the guest.** It failed in every run after the work on the transport. Handshakes on the loop and OpenSSL's cipher did not cure it. A reviewer
  accepted a cluster without encryption only if a control failed too. It does: with no limit and no restart, the write of 48 MiB takes 27.5 s with encryption and 8 s without,
  and fails with the default timeout. The earlier code probably passed because its long loop iterations counted as pauses; that was not traced. Neither were the
  handshake timeouts of a run on a loaded machine.

# Two commit options returned old data where the defaults did not

**Found by** a tester, which is a model, on real processes. The manual had described both cases.

**Symptom.** Both mirrors lost power after an acknowledged write, and one was restored from an image. On the other, one unit of the last record was damaged
(`single_unit_records = true`), or the completed data write was lost (`ordered_commits = false`). A read returned the previous content, with health `ok`. With the defaults the
same faults give the new content or an error.

**Cause.** One damaged unit erased both copies of the last record, and the restored mirror resolved the unknown tail. A lost data write of an unordered commit looks the
same as an interrupted one, so opening dropped the commit.

**Fix.** Both options are retired. Their keys still load, with a warning. The store reads both forms, writes neither, and clears the superblock's flag with its first checkpoint. The
writer's code is in `experiments/small-commits`.

**Rejected.** Requiring `confirm_site_reboot` beside an option would stop upgrades, and make each power loss need an operator. No record can tell a lost data write from an
interrupted one without the order that the option removes.

**The tests had the same gap.** `StoreOptions` defaulted to unordered commits, and a target to ordered ones. So nearly every unit test, both property tests and 95% of the simulator's
seeds ran a mode that was not the default. Now there is one mode. The two draws came from a copy of the random generator, so every seed keeps all its other settings.

**Cost.** For those who had set them: a depth-1 write on the modelled NVMe drive takes 44 instead of 29 µs, and the write amplification with 4,096-byte units is 3.3 instead of 2.3.
Until the first checkpoint after the upgrade, a damaged unit of the last single-unit record stops the drive from opening, because its successor does not repeat it.

**Tests.** `SmallCommit.LostDataWriteIsTorn`, `EarlierCommitFormTest` on an image of 1.2.0, and `test_small_commits_survive_a_site_reboot` with both keys set.

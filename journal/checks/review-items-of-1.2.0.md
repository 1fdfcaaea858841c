# The 34 findings about the checks of release 1.2.0

A model had listed them by reading the changes between 1.1.0 and 1.2.0. Another compared each with the code at 5d95eaae. For work of others it read the test or the entry, and ran nothing.
"Settings" is [the shipped settings](shipped-settings-and-strict-checks.md), and "bounds" [the restored bounds](restored-bounds-of-tests.md).

| | Finding | State |
|---|---|---|
| 1 | The recorder overwrote unreadable blocks. | Fixed: `test_recorder_exclusion.py` |
| 2 | Seed 12977 failed a write after 19.5 s. | A directed test exists. [Not reproduced](../defects/write-failed-after-two-timeouts-across-a-restart.md), and never traced. |
| 3 | A guest test ran without encryption. | **Partly fixed.** `test_device_connections.py` has an encrypted variant again, but it keeps a bandwidth limit and is outside CI. |
| 4 | A test required that a copy from a mirror fails. | Fixed: `FullFileSystemPageTest`. Many damaged pages on a full drive stay a known issue. |
| 5 | The status hid a node's later epoch. | [Fixed](../defects/status-hid-later-epoch-of-node.md) |
| 6 | The simulated operator added a target without a proof. | Fixed: the drive images must lack the space, unless a drive is missing. In seed 31071111 two of three groups would have fitted, so that wait is [a product's limit](suspected-losses-of-the-store.md#waits-that-remain). Its total loss is [traced](suspected-losses.md#old-seeds). |
| 7, 8 | Few tests used the default commits. | Fixed: [the other modes are gone](../defects/commit-options-returned-old-data.md). |
| 9, 10, 12 | No default sectors or stripe width; the earlier log was not fuzzed. | Fixed: settings |
| 11 | No leases, formatted drives or converted drives | Fixed: settings. Converted blocks are now overwritten too, on copies of drives. They still belong to no volume, so none is mirrored. |
| 13 to 21, 27 | Weakened checks of the simulator, a test that depended on timing, and lost files | Fixed: settings. The excuses of 15 and 18 were narrowed again there. The old run of 27 stays untraced. |
| 22 to 24 | Loosened bounds | Fixed: bounds |
| 25 | Seed 7979 waited for space. | **Open:** it [cannot be replayed](suspected-losses.md#old-seeds). |
| 26 | A test doubled its drive. | Fixed: `UnsettledVersionsTest` |
| 28, 29 | Expected failures accepted wrong data, or any error. | Fixed: each that remains asserts its own symptom. |
| 30 | Nine expected failures were not strict. | Fixed: no marker has `is_strict=False`. |
| 31 | Five guest tests are outside CI. | **Open:** `scripts/test-guest -m extended` must be run for each release. |
| 32 | Known issues without a test | Fixed: no row says "no test". The rows were not matched with their tests one by one. |
| 33 | Expected failures without a row | Fixed: `FormerRecordTest` passes, and the site reboot has a row. |
| 34 | Seed 7200034997 failed a resend. | [Traced and fixed](../defects/incomplete-fence-failed-a-resend.md) |

The last marker of item 30 was that of an etcd whose syncs outlast its election timeout. The test now also kills etcd's leader, and waits for five IO timeouts instead of 35 s. It then failed as expected in
10 of 10 runs, and passed 3 of 3 with an election timeout of 5 s, so it would show a fix.

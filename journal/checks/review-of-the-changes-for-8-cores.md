# Review of the test and CI changes for 8 cores

A model that wrote none of these changes read dcf3ccb1 to def773db, the set-ups of 0d0bb36a, and one log of the cluster tests. It built nothing and ran no test.

| Change | Verdict | Reason |
|---|---|---|
| `hidden_pause_support.py` | As strict | The assertions and the pause's length are unchanged. |
| A new NVMe host id for each refused connect | As strict | A retry's acceptance is documented, and `HostThatRetriesARefusedReconnectGetsErrorsAndCannotWrite` tests it. |
| `shards=2` for the duplicate drive | As strict | 32 cores chose that count. Within one shard a clone is `failed`, although the manual says `duplicate`. |
| The `xdist_group` marks | As strict, but insufficient | Seven other workers still run. The 10 s stall of the 40 TB rebuild and the 120 s restart with 2 GiB occurred beside builds, and are not traced. |
| `EndedExclusionTest`, `WitnessTest` | Stricter | They require the correct result, and add an assertion each. |
| `HalfWriteTest`, `ReceivedIntervalsTest` | As strict | The former cases are now tests. The stub limits its history as a real target does. |
| `EarlierLeaderTest` | Weaker in one assertion | It now runs recoveries, but no longer compares the descriptors in both orders. |
| `test_omitted_data.py` | As strict | It repeats only the set-up, verifies the copies first, and still asserts the precondition. |
| `test_full_drive_map_repair.py` | As strict | The throttle forces the trigger. |
| Lint | As strict | Every source has its own compile command. |
| Unity builds | As strict today | A textual search of 76 batches found no file-local name or macro that changes a later file's lookup. The simulator orders its extensions by name. A later overload could go unnoticed. |
| Packages, demo, g++, no preset | Unaffected | The release build batches only the unit tests. |
| `.ci/run` | Weaker | It omits `model`, `sanitizers`, `fuzz` and `guest`, and no page says where they run. Below 16 cores, stall goals are skipped, scaled loads are a quarter, and 8,000 fixed seeds replace 32,000. |
| Eight pytest workers | A risk | That is four times as many per core. The slow tests start together, and some loads, such as `CounterOf64NodesIsExact`, are not scaled. |
| Default shard counts | Less coverage | Most tests with two drives now have one shard. No further assertion was found to depend on that. |
| `test_resends_to_an_unavailable_group_delay_no_resend_to_another` | A risk | This strict expected failure relies on a sleep of 3 s. |

## Changed after this review

- The manual says which steps CI omits, and where they run. [Their results](release-1.3.0.md) are recorded.
- The 40 TB rebuild and the restart with 2 GiB run alone. They had failed at a load average of 50 on 8 cores, beside a build with a higher priority.
- The counter of 64 nodes and the two floods are in the group `cpu_bound`.
- `EarlierLeaderTest` has both orders again, and `test_restart_with_changed_drives` two shards.
- The manual has both states of a clone. The sleep of 3 s stays: the daemon shows no condition to wait for.

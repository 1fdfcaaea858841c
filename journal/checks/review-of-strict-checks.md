# Review of the checks that were made strict

A model that wrote none of these changes reviewed them by reading, at a3f750fd. It ran no test and repeated no mutation. It asked whether each check is as strict as
the one that it replaces, and as the review of release 1.2.0's checks had required. None is weaker than its predecessor, except for one correction of an oracle.

## Not yet strict enough

| Check | Gap | Change |
|---|---|---|
| `test_other_pages_are_readable_after_an_interrupted_map_repair`, `test_cleanly_stopped_site_serves_after_a_reboot_without_one_target` | Unchanged: wrong data counts as the expected failure. | Assert the correct block or the documented error outside `expect_defect()`. |
| The expected failures in `test_resend_evidence.py` (two), `test_repeated_discards.py`, `test_etcd_failures.py` (two), `test_drive_selection.py`, `test_drive_reload.py`, `test_transient_map_fault.py` and `test_unknown_tail.py` | Unchanged: any error counts. | Assert the documented code or state outside it. |
| Those in `evacuation_damage_test.cpp`, `held_input_test.cpp`, `deep_queue_test.cpp` (two), `resend_test.cpp` (two) and `full_drive_merge_test.cpp` | Unchanged: any error or duration counts. | Assert the documented code or the maximum duration. |
| The operator's deletion of diverged replicas | Any group on a named drive explains it, so a false divergence passes beside a group that has missed an event. `record_statement()` marks the groups of all problems. A forced recovery counts for every group. | Check the diverged group's own id, and mark only the groups whose wait the command ends. |
| Partial writes of a block that was corrupted with the log | The excuse has no start. Later damage anywhere can restart it, and so covers the time after the repair again. No mutation has failed it. | Keep one interval for each corruption of that block, and show a mutation. |
| `stopped_lock_holder` | It ignores the result of its wait for the holder's write, so it can pass without a held lock. | Fail if that wait times out. |
| Converted drives | The converted blocks belong to no volume, so none is overwritten, repaired or mirrored. | Overwrite some, or map them into a volume. |

## As strict as required

| Check | Finding |
|---|---|
| Overload | It asserts 90% of the peak instead of 88.71%. The ratio 0.9322 is the former one, rounded up. |
| Polling policy | Under 15 periods, at most two migration attempts, and at most seven preemptions in each. That implies the former total. |
| A restored map page beside a writer | 3 s again, and the block's content. |
| An attachment that misses many restarts | Wrong data fails, and the error needs its log message. |
| A preemption whose commit stalls | Only success or a fence passes. |
| Large discards | The expected failure is a test, and a second one bounds the failure after an outage. |
| Short cuts of nodes | Both expected failures are tests with their former timing, and a skip is gone. The idle attachment's test also gains from the 3 s that an extended fence timeout now adds. `SocketConnectorTest` shows the earlier reconnect separately, and `SilentHolderTest` bounds those 3 s. |
| Sector size, stripe width, affinity, leases and formatted drives | Drawn from seed 100,000,000,000 on, so earlier seeds keep their runs. CI runs 2,000 such seeds, without `--destroy-data` or `--require-coverage`. |
| The log of earlier releases | It is fuzzed with the same invariants. Their checkpoints are not edited. |
| A failed fork | Each failed step is a violation. |
| Refusals in a forked group | A fence, a restart, `--accept-mixed-volumes` and `--accept-data-loss` each need their cause. |
| The removal of an IOPS limit | It needs a retry and its effect, so it cannot pass without its case. |
| The wait after a client's stop | 2 s, and only after a lock on the wire. |
| A failed resend beside another attachment | That attachment must have existed after the write began. |
| The two rules that keep an acknowledged write in a salvage | A seed must fail with both disabled. |
| The wait `recovering` | It is limited to 20 s in each epoch, and excuses no command. |
| `StoreSpaceProperty` | It resends only an unsettled foreground write, for 2 s. |
| A failed independent run | Its records are kept, and the rebuild step is limited to 45 s. |

## One correction of an oracle

The sources of a salvage now omit an epoch that neither the metadata nor any replica has. That epoch has acknowledged no write, so its members need not be complete, and the correction is right.

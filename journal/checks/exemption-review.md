# Review of the checks' exemptions

A model that wrote none of these checks read `tests/sim`, `tests/independent` and `src/tools/history/checker.cpp`. For each case that a
check accepts or the injector avoids, it asked whether a promise excludes the case, or an open bug needs it. Quotations are from
`docs/guide/consistency.md` unless another page is named.

## Excluded by a promise

| Exemption | Promise |
|---|---|
| Both history checkers treat a failed write as optional until its fence. | "A write that fails, or whose process dies, is indeterminate." |
| G2 does not compare the version of a range-locked write with a second token. | Only linearizability is promised, and the history check applies. |
| A block is unreadable once all its copies are damaged, also those of a salvage's sources. G1 and G3 skip a copy that a fault has damaged. | "If all targets that hold a block's copies are lost before a rebuild finishes, that block is lost." |
| A partial write or compare-and-write fails on such a block, or G3 finds it torn everywhere. | "A write of the whole block or a discard replaces it." (`recovery.md`) |
| A group without a witness waits if a replica is missing or damaged. | "the others cannot prove that they are current. They wait" |
| The manager waits for a majority. | "Without a majority of the targets, failovers, fences and volume changes wait." |
| The operator removes restored drives and clones before it confirms. | "Old data, if the statement is false" |
| It does not confirm a drive on which zeroing hides a write. | "or if a commit was zeroed with the drive's watermark and no reachable mirror has it" |
| It accepts no torn block that may have been acknowledged. | "The last write of each torn block is undone." |
| G5 omits a client's pauses and slow clock. | "Time in which the client itself was paused or waited for a volume's limit does not count" |
| G7 does not run beside a damaged log or map. | "Groups that need no change keep serving" (`protocol.md`) |
| The final bursts accept fences, reservation conflicts, and timeouts that an attachment has set below 10 s. | "A fenced attachment fails every queued and future request." "IO stalls until its 10 s timeout at most" |
| A group whose members all have undetected damage of one block may delete its former replicas. | Each current copy was damaged separately, which is the loss of all copies. A copy reads no block whose version it has (R2). |
| A shared write fails after every replica has lost its lock. | "During a failure, IO stalls until its 10 s timeout at most, and then fails." (L4, L8) |
| A salvage proves no block if recovered metadata lacks the last epoch. | "Blocks that it cannot prove current are lost, and listed." R5 also requires that a node knows that epoch, which the oracle does not check. |
| The independent `damage` scenario waits for the scrub before the next fault. | Damage to the mirror before that repair is the loss of all copies. |

## Needed for an open bug

[testing.md](../../docs/internals/testing.md#destroyed-data-and-the-operator) lists each with its expected-failure test. The manual excludes the withdrawn
faults in words, but they return old data, so they count as open bugs.

## Which ones a seed needs

A temporary build at fb018e0 disabled 23 exemptions, and ran 15,000 seeds with `--destroy-data` and 4,300 with selected faults.

| Exemption | First seed that fails without it |
|---|---|
| A restored drive beside a damaged `in_sync` copy is withdrawn. | 1569: old data, after both mirrors were restored and one corrupted |
| G3 skips a volume that a full drive has left unrepaired. | 4475 |
| A merge without a witness may list an omitted or corrupt write as torn. | 9206 |
| G5 omits a planned restart of the daemon. | 12838: a read waited 9.7 s for the drain and then for its own timeout, 19.8 s in all. That is [fixed](../defects/front-end.md#a-request-during-a-planned-restart-took-two-timeouts), and the exemption is narrower. |
| An overwritten copy need repair nothing. | 1717, with eight damage and crash faults |

No seed needed the others. That does not show that their cases are gone, because many came from one seed in a million. Only two were removed:

- A drive that had only lost power could have an unknown tail. The watermark has ended that.
- The fault `resend_attach` omitted twice its host's stall from G5, and so also the stall of the targets.

## Narrowed by a second reader

A second model, which also wrote none of the checks, removed or narrowed these.

| Exemption | Now | What it had hidden |
|---|---|---|
| After replaced metadata, a former replica proves nothing. | Removed. A recovery with [over 256 unmirrored ranges](../defects/recovery.md#after-a-metadata-recovery-a-salvage-lost-blocks-that-a-former-replica-had) would fail the check. | [A recovery forgot a source](../defects/metadata.md#a-metadata-recovery-forgot-a-former-replica-that-disconnected-during-its-commit). |
| No replica need prove a block after an interrupted salvage. | Its successor has the same sources. | [It omitted a source](../defects/recovery.md#a-salvage-after-an-interrupted-map-repair-omitted-a-sources-history). |
| Several replicas have lost one map page; an unsettled resend proves nothing. | Removed with their bugs. | |
| Damage to any drive with an intact copy excuses the block. | All of them must be damaged. | |
| An erased mirror counts as restarted. | Removed. | The check of R11 never ran after an erasure: 1 of 1,230 seeds failed without the rule, and now 236 of 962. |
| Map damage under a torn block relaxes the checks of lost blocks, pending writes and the excluded case. | It explains only a wait, until the drive has caught up. | |
| `continuity` accepts every error of a shared export, an overlapping write or a closed connection, and every one after 9 s. | Each needs a cause, and the limit is 9.75 s. | |
| The final bursts accept any failure on an unreadable block. | A whole-block write must succeed. | [A discard failed](../defects/recovery.md#a-discard-of-lost-blocks-failed-with-data-loss) beside an overlapping write. |
| Overlapping or unanswered reservation commands end the check. | The commits order them. | |
| G5 omits the time before a resend for all requests of its node. | Only for that request. | |

The stricter oracle was wrong in four cases, which it now accepts. A fence had committed its start, and a crash prevented its repair requests. Recovered metadata
lacked the last epoch. A resend failed after a metadata recovery, whose skipped attachment ids count as another attachment. Another node's attach was still in progress.

Neither R11 nor F8 was found by the existing faults once it had a switch: no seed of 1,796 failed without R11's fence condition, and 1 of 2,000 reached F8 at all.
Each now has a timed fault.

## Wider than their promise

These gaps remain. None accepts wrong data.

| Check | Gap |
|---|---|
| G5 under an IOPS limit | It is off for the whole run, although only the wait for the limit is excluded. |
| G5 for a host | It omits the start of the next process in a planned restart, and the time before a resend. The promise names neither. The independent check counts both. |
| `continuity` | It checks no read. Any other attachment of the run counts as a read of a resent write. On a shared export, so does any other node's attach request, even an earlier or refused one. |
| Final bursts | The first may fail. No check asks whether a fence was needed, except while the managers are down. |
| Waits | Seals, voters and damaged maps come from the manager, and failures count over the whole run. A needless wait can pass. |
| Lost blocks | The activated epochs and the started fences come from the metadata, so a needless one can excuse a loss. Replaced metadata counts as a fence of later writes too. Any corruption in a group excuses its blocks that had a failed write. |
| Refusals (C5) | Corruption in any volume of the group explains a refusal after lost commits, although the product now needs it in the attachment's own. |
| Full pool | It starts only on a healed pool. |
| Independent `resend` | It counts more discards as unconfirmed than the daemon does, so its bound of one error for each is loose. QEMU's error outside a window needs no earlier successful discard, which a second reader found weaker. |

## Tests that were changed around the product

| Change | Verdict |
|---|---|
| The ublk recovery test reads outside the written range. | Its writes overlap, and F5 requires an error for a resend that was read and overwritten. |
| The filling-drive test writes 14% of a drive per second. | No promise names a rate. A faster writer can get "no space" while other drives have some. |
| The fairness bound is 85% of an equal share. | Its fixed seed passes, but 3 of 12 others gave 84.5%. They were not run again. |
| The overload test allows for the redundancy of drive format 2. | Weaker: 88.7% of the peak instead of 90%. |
| The independent `resend` scenario let one unconfirmed discard explain any number of errors. | Now one, outside a resend window. The scenario had no request outside one, and now has 3 s. An expected failure shows the unbounded errors. |
| The quota test refilled etcd until the status reported it. | Restored: one excess over the quota must be reported. |
| The drive reload test accepts four errors of shared writes when both mirrors are killed. | Its earlier form was wrong, since L4 gives that error. An exclusive writer beside them must now have none. |
| The expected failure of the repair reserve test was allowed to pass. | Its bug is fixed, and ordinary tests have replaced it. |
| The test of a resend behind nbdkit became an expected failure. | Weaker: its fix was undone, because it failed writes in plain use. |
| The systemd tests write at a tenth of the rate. | They assert the same, with fewer requests in flight at a crash. |

Two old G2 failures are now [traced](failing-seeds.md) at their own commits. Seeds 3355 and 1602004083D, and about 180 failures of three old
batches, only pass at later commits. Seeds 824 and 20567 cannot be replayed.

## Arguments that no fix exists

A proof needs two histories that no process can tell apart, and a reason why no error, wait or earlier record serves.

| Entry | Verdict |
|---|---|
| [Split writes](../defects/front-end.md#linux-can-split-a-direct-write-inside-a-block) | Proved for 512-byte sectors. That default is a choice. |
| [A new write that equals an unconfirmed one](../decisions/resend-evidence.md) | Proved for a remote client, and for a local one if all processes of the daemon are killed. The case of a single crash could be narrowed. |
| [Settings on missing drives](../decisions/diverged-groups.md) | Proved, because the operator has ended the wait. Wider, random group ids would prevent equal ones. |
| [Late preemption](../defects/client.md#a-preempting-attach-ignored-its-timeout) | Proved: the call is unbounded, or its outcome uncertain. |
| [A failed attach that remains](../defects/client.md#a-failed-attach-and-a-close-left-an-attachment) | Proved for the lost reply. Not proved for restarted replicas: a durable contact record would serve. |
| [Restores](../decisions/indistinguishable-restores.md) | Proved, given that a plain power loss needs no operator. Not proved for the late former replica: a wait for it serves, and its absence is a second fault. The wait after a clean stop is proved necessary. |
| [Unknown proxies](../defects/front-end.md#a-write-from-before-a-detach-landed-in-the-next-export), [NBD servers](../defects/front-end.md#an-nbd-server-in-front-of-an-export-was-taken-for-the-client) | Proved, given that use with no fault gets no error. |
| [Delayed FIN](../defects/front-end.md#writes-of-a-closed-nvme-queue-replaced-later-ones) | Proved behind a proxy. For a direct host it names a fix, and rejects it for its cost. |
| [IO without a manager](../defects/front-end.md#after-a-daemon-restart-io-had-no-timeout) | Not proved: it names a fix, and rejects it for its cost. |
| [Reads on full drives](../decisions/full-drive-fences.md) | Not proved: it does not rule out an earlier record or reserve. |
| A killed device helper during a resize | Not proved: a second holder of the socket, or a size that changes only at the next attach, could serve. |

## Missing evidence

| Area | State |
|---|---|
| History checker | An undecided search fails. Partial discards are off by default in `history record`; the simulator uses them. A clock tolerance can hide a violation between machines, and none applies on one. |
| Long runs | The endurance test has run only at 1%. The soak result is from release 1.0.0. No run on separate machines has used drive format 2. |
| Simulator | It lacks TLS, io_uring, ublk, etcd, drive reload, peer identification through `/proc` and earlier releases. No batch of a million seeds has been clean. |
| Model | It lacks salvage, M5, E7, R11, block locks, the watermark, and F8's condition on other writers. |
| CI | It omits four slow rule checks and the `extended` guest tests, one of which is an expected failure. |
| SQLite | Its durability has had no power cut. |
| Skips | Stall goals under 10 s need 16 cores and no sanitizer. Upgrade tests need the builds of the earlier releases, one restart test 24 GiB of memory, and one unit test root. One memory bound is skipped under sanitizers. |
| Expected failures | Those with `is_strict=False` also pass if their bug does not show. |

## Two checks of resends

A model reviewed two later changes.

- The simulator accepted a failed resend on a shared export after any attach request of another node, even a refused one. It now needs an attachment of that node in the metadata.
- The independent check counted the dropped connections of other clients as disconnections of QEMU, and one discard as a new original at each disconnection.
  It now counts only the daemon's crashes and restarts for QEMU, and each of its discards once.

# Keeping old metadata from leading

## Problem

Release 1.0.0 stored the metadata revision only with a target's own changes. Three histories returned old
data: managers on a backup with 5 of 7 targets up, a revoked manager with one target that had missed the
revocation, and `recover-metadata --allow-missing-targets` with only a former replica present.

## Options

| Question | Options | Choice |
|---|---|---|
| Which revision does a failover wait for? | The activation's, which adds a round; or the proposal's, which travels with the installs | The proposal's. A backup between the two commits then passes the vote, so a proposal stores its members (M4). |
| Who writes a vote? | All 1,600 drives; or one shard of each target, on two drives | The second: 160 messages and 320 records. |
| Is half enough for an even count? | It intersects every majority, and would let 2 of 4 targets continue | Not built. It tolerates fewer restored targets. |
| Do dead targets keep their votes? | Until removed; or until rebuilt | Until rebuilt, down to three. With the first rule, a test that replaces 30 targets without removing them lost its majority. |
| How does the leader know the standbys' versions? | A key in etcd; or the targets, which connect to every manager | The targets. Standbys of release 1.0.0 would write no key. |
| What does a forced recovery trust? | An epoch table on every target, about 100 KB each per failover; or a list of drives | The list. A later epoch's writes are on two targets, so one missing target hides nothing. The price: with two missing, every group with a replica there waits. |

## Wrong guesses

| Guess | Counterexample | Found by | Rule now |
|---|---|---|---|
| One extra voter covers restarted targets. | Two restored targets of five | Model | All targets after a reboot. |
| A crash needs the extra voter too. | Restored voters counted although their hosts' counters were ahead: 1 in 1,200 destructive seeds | Simulator | The host keeps the revision too. A crash then needs no extra voter. |
| Revision numbers can be compared. | A restored leader legitimately reissues a number that a minority has. | Review, then the model | Each revision carries a random term id. |
| One checksum of a target's drive set is enough. | A list from before the second shard registered refused every recovery. | Simulator | One checksum per drive; only missing ones count. |
| Empty metadata meets a target with a revision. | Blank targets registered first, and volume 1 was issued twice. | Simulator | A history id; recovery refuses to mix two. |
| A replica that reports its record rules out a later epoch. | It was restored after a power loss, and its partner was missing or restored too: 28 of 10,530 seeds with metadata faults | Simulator | A rebooted target is doubted if commits are known to be missing, or if it lacks the last vote. |
| Each recovery stands alone. | A second one forgot the drives that the first had missed. | Simulator | The list carries the doubts. |
| A rollback stays visible. | Only the manager had witnessed it, and the metadata was lost. | Simulator | The list names the groups with a rolled-back replica. |
| That doubt can be permanent. | Targets that were only late left groups waiting: 36 of 2,968 seeds did not heal. | Simulator | It ends when the missed drives register, unless two reporting drives are in doubt. |
| A missed drive that registers later proves the record. | It had been restored during a reboot: seed 510011926D at 46588aa | Simulator | Without a witness it proves nothing, and the groups that await it need an operator. That is stored at once, because the target has followed a leader by its next registration. |
| That rule is needed only in the leader. | The missed target reports first to a second recovery, when the other doubted target has followed a leader. | Review | The second recovery keeps the doubt. So it does for the groups that a full list omits. |
| A drive with the current group record has the current volume record. | A former replica gets only the group record, so a reservation change was undone: seed 410206112 at 3344fbf | Simulator | A registration carries the version and checksum of each stored volume record, and a newer, different one proves the metadata stale. Treating every returning replica as that proof would stop the leader for unchanged volumes too. |
| A second recovery then finds the current volume record. | A former replica that stayed up had received the old record under the new version. | Review | An unproven group gets no volume state. |
| An extent beyond the volume's size has no data. | The record came from a former replica, and the resize had completed. The group had no replicas to doubt, so it started empty. | Review | It waits unless another group of the volume is proven, and a salvage marks its blocks as lost. |
| No target list means that no drive is missing. | Only a failed drive reported. The recovery needed no flag, dropped all volumes and set feature level 1: seed 502011692D at 46588aa | Simulator | Without a revision on any drive it needs `--allow-missing-targets`, and keeps the level. |
| A listed rollback matters only while drives are missing. | A second restore erased the drive's own trace, and a merge with it proved its rebooted mirror: seed 7810310D at 46588aa | Simulator | Without a proven replica, the listed group needs an operator. |
| One margin exceeds every unreported epoch. | Only the missing drives had the epochs of an earlier recovery: 4 of 1,040,000 seeds at 74ae06a | Simulator | An unproven group skips the margins of all earlier recoveries, and of one more. |
| A shard's revision dates all its drives. | One of two was restored: seed 613019932D at 74ae06a | Simulator | Only for a shard with one drive. |
| A target that restarts without one drive may have been restored. | After a mere crash, the groups on its other drive needed an operator: seed 728010639 at 2a55612 | Simulator | A recovery trusts a drive whose host has the counter of an incarnation in one of its group records. |
| A target knows only the revisions sent to it or to its registered drives. | A rejected clone carried one to another target, and current metadata counted as stale: seed 731031359 at 2a55612 | Simulator | A revision with the current term id is known. |
| One missing target hides nothing. | It alone stored a volume change, in an epoch with one replica. | Review | The group waits if its reporting replicas lack the last vote, or have installed an epoch beyond the next. |
| An epoch with one replica leaves a vote on a third target. | A forced recovery had left two voters among three targets. One served alone and was rolled back, and the next recovery undid a read: seed 809022235D at 6d93495 | Simulator | The group waits if a replica has lost commits, or if only one reliable target has the last vote. The target list names no voters, so this also waits with three voters of which one lags. |
| Every fence needs a majority. | With one of two targets dead, no detach completed. | Cluster test | Every later leader hears from both, so one vote is enough for a detach. |
| One vote of two is enough for any fence. | A backup and a restore of the survivor undid a reservation. | Simulator | Only for a detach. |
| Epoch numbers continue after a cold start. | A backup and restored drives erased an epoch, and its number was issued again. | Simulator | A leader that counted rebooted voters skips 64 to 319 epochs. |
| Two targets need an operator only after a failure. | A detach failed during a planned stop. | Cluster test | The stopping target gives up its vote first. |
| Seals let a rebooted cluster start with one voter more than a majority. | A backup from the same stop has the seals that the restored drives match. | Review | Seals prove replicas, never the metadata. From five targets on, a clean start without one target now needs `confirm-drives` too. |
| All voters are enough. | A target had lost its vote before the backup, returned, and had the only current copy: seed 528041237 | Simulator | All targets that the metadata lists. |
| A registered target has reported its revision. | The drive with the vote fails to open, or has left the configuration. | Review | A rebooted target must bring all its drives. One that restarted without a drive counts as rebooted. |
| Any unregistered drive may hide a vote. | It had failed before the recorded incarnation, or was a clone that had registered in this term and was then removed: 65 of 1,040,000 seeds did not heal. | Simulator | Neither makes a target count as restarted. |
| Only a group with a restarted replica must skip epochs. | The only replica never opened again, and a salvage reissued its epoch: seed 502006517 with `--destroy-data` | Simulator | Every group skips. |
| The history id keeps two histories apart. | Data requests do not carry it. Both issued volume 1, epoch 1 and attachment 1, so a partitioned client of the first could pass admission in the second. | Review of the simulator's E1 limit | The first attachment id of a history is random too, out of 2^24. |
| A replica with the last vote knows of its eviction. | A backup had only the proposal, so its leader had no eviction to send. With the survivor lost and the replacement restored, a forced recovery served the former replica: seed 1107024351 at 2091dfe with `--destroy-data` | Simulator | The target list names each group that waits by M4 or M5, and a recovery needs all its replicas. |
| The newest reported target list shows which drives are missing. | Only one shard of each target stores the current list. With those drives erased, an old list hid a missing replica that had served alone: seed 1706014191 with `--destroy-data` | Simulator | A list that lacks a replica's drive is older than the record, so the recovery needs all its replicas. |
| A salvage may ignore a node that knows a later epoch. | The replica that a backup listed as `in_sync` served old data, and no block was listed as lost. | Review | The salvage marks every block. Its epoch exceeds the node's, skipping at most 65,536, because the claim may be false. |
| The request for a salvage can end the wait. | A registration before the activation reset `is_rolled_back`, so the old replica served. | Review | Only the activation ends it. |
| An epoch that a node knows has served. | Its activation reached no replica, and the salvage marked intact blocks after the operator had accepted the group: seed 2009021563 at ba18524 with `--destroy-data` | Simulator | Accepting an unproven group also ends the dispute, which the status shows first. A disputed group that is not unproven still needs its replicas or a salvage. |

## Cost

`TWINBLOCK_SCALE=1 manager_test --gtest_filter='*Scale*'`, with 160 stub targets and 30,000 volumes, on a busy machine:
a target failover takes 30 ms of virtual time and 49 ms of CPU, and 10 s at rest take 5 transactions. Release 1.0.0 was not
measured beside it.

## Not covered

- The metadata and a majority of its voters are restored, no target that the backup lists has a later revision, and every target
  added since is absent. Every message then equals that of a site power loss from which all targets return, which must need no
  operator. The first added target that registers ends the term.
- 4,000 seeds did not expose `m4` or `m1_revision_last` when disabled. The model does expose both.
- A volume change that only the missed target stored, in an epoch with one replica, can still be lost without a wait: at feature level 1,
  which has no votes, or if the evicted replica crashed between receiving the last revision and storing the group record.
  A wait for every group of the missed target would close that, but would invite a salvage of intact data.
  `--allow-missing-targets` names the risk instead. Argued from the code.
- At feature level 1, revisions have no term id, so a rejected clone that carries one to a third target still ends the term.
- Epochs can still fall if no reporting drive has any trace of an earlier recovery that itself skipped margins, or of two earlier
  recoveries. If a drive with those epochs returns after a salvage, the next recovery prefers it. Argued from the code.
  The forced recovery has no evidence that bounds those epochs, so `--allow-missing-targets` states that the drive will not return.
- The model has no rule M5.

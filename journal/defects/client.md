# Defects: the client and the library

## Failed partial writes grew the client's memory

### Symptom

A tester, which is a model, found it. While one target was unreachable, each timed-out shared partial write kept 2 KiB.

### Cause

Each attempt started an unlock without a deadline, and all of them waited for that target.

### Fix

A new attempt waits while its group has 256 unanswered unlocks of the attachment.

### Rejected

An unlock with a deadline could leave a lock held, which gets the attachment fenced.

### Test

`tests/unit/client/pending_unlock_test.cpp`.

### Cost

None while the group serves.

## A new limit did not apply to queued IO

### Symptom

A tester, which is a model, found it. After a bandwidth limit was raised a thousandfold, queued writes still waited for
minutes.

### Cause

A request computed its start time once. Only a new share or the removal of both limits woke it.

### Fix

Any change of a limit clears both limiters, and the waiting requests reserve their units again in order.

### Test

`tests/unit/client/queued_io_test.cpp`: `NewLimitAppliesToWaitingIo`.

### Cost

None.

## A client with a timeout below 250 ms resent for ever

**Found by** a tester, which is a model.

**Symptom.** An NBD client that closed and resent every 200 ms got no error from an unavailable volume in 35 s.

**Cause.** The [last attempt](client.md#a-client-with-a-short-timeout-resent-for-ever) gets half of the client's timeout, but the export always waited for a whole tick of 250 ms.

**Fix.** The first tick ends no later than the request's timeout. That client now gets its error after 10.2 s.

**Test.** `NbdTest.ClientWithATimeoutBelowOneTickGetsItsError`.

**Cost.** None.

## A write that the network corrupted failed with "data loss"

**Found by** a tester, which is a model, with `--no-encrypt`.

**Cause.** The target refused the write with the code that a node takes for a lost block.

**Fix.** It answers "IO error", after which nodes of every release send the write again.

**Test.** `CorruptMessageTest.CorruptWriteIsSentAgain`.

**Cost.** A link that corrupts every transmission now gives a timeout in place of an immediate error.

## One discard of a shared volume of 256 TiB timed out

**Found by** a tester, which is a model, on real processes.

**Symptom.** The library call failed after 9.8 s on a loaded machine. An exclusive volume of that size took 2 to 4 s, and a shared one of 16 TiB 0.6 s.

**Cause.** `write_zeroes` runs 131,072 chunks, 16 at a time and each with a token round, under one deadline. The size that fits depends on the round-trip time.

**Not fixed.** A deadline that restarts on progress would break the promise that IO ends within its timeout. A wider window would only move the limit, and delay other IO.
The caller can split the range or raise `io_timeout_ms`.

**Test.** `KnownIssueOfLargeDiscards` is expected to fail. It uses 16 TiB on a slow network.

## Exit handlers could not use a library that was loaded later

### Symptom

A tester, which is a model, found it. An exit handler that was registered before `dlopen` could neither write nor
detach.

### Cause

The library halted its event loops in an exit handler of its own, which ran first.

### Fix

It halts them in an ELF destructor, after all exit handlers, or when OpenSSL is cleaned up. Its exit handler only stops
using spdlog's registry.

### Test

`tests/cluster/test_library_host.py`: `test_exit_handler_from_before_dlopen_may_close_a_node`.

### Cost

A handler still cannot use the library after OpenSSL's own cleanup, which exists if the program initialized OpenSSL
first.

## A failed attach and a close left an attachment

### Symptom

A tester, which is a model, found it. An attach timed out, `twinblock_close_node` succeeded, and the volume kept an
exclusive attachment that prevented its deletion.

### Cause

The cancellation was a background task that the close dropped. The manager kept an attachment whose reply it could not
send.

### Fix

The close waits for the cancellations, and fails if no manager answers. An attachment that is granted after its node's
session has ended is fenced after 8 s of silence, unless it resumes another.

A later leader cannot know whether the reply arrived, so it asks the replicas. An exclusive attach now succeeds only once the node has
contacted every replica, or has confirmed the receipt to the manager. If the node is silent for 8 s, and a replica that has run as a member ever since the
attach has never seen the attachment, it is fenced. At first any change of an epoch disabled that; the attachment now stores the incarnations and join epochs of up to eight replicas.
A confirmation to the manager alone was rejected: its reply can be lost too.

### Test

`test_failed_attach_leaves_no_attachment_after_its_node_is_closed` in `tests/cluster/test_library_outages.py`, and
`AttachmentWhoseReplyWasLostEnds`. `tests/unit/client/failed_attach_test.cpp` has the crash of the manager, and the attachments that must survive.

### Cost

Such a close takes up to the attach timeout. An attach that takes over 4 s, or reaches not every replica, needs a second manager call.

### Not fixed

The attachment remains if the reply to that second call is lost, and the node closes before a manager returns (`KnownIssueOfLostAttachReply`). The manager and the
replicas then see the same as if the reply had arrived and the node were cut off, in which case F2 keeps the attachment for any time. A wait therefore has no end, and
a further confirmation only moves the last message. The node is the only process that knows, and its close reports the error. The next attach removes the attachment.

It also remains if all stored replicas restart or leave within those 8 s, because a replica keeps its contacts only in memory.

## A failed thread creation aborted the process

### Symptom

A tester, which is a model, found it. A program at its thread limit aborted when the library reconnected to a manager by
name.

### Cause

`run_on_thread` did not handle the exception of `std::jthread`.

### Fix

It repeats the creation every 100 ms until its deadline. A lookup of a known host then uses the cached address.

### Test

`tests/unit/platform/uring/thread_limit_test.cpp`.

### Cost

None.

## A failed write replaced a later compare-and-write of zeros

- **Found by:** A model, by reading rule R11. It then reproduced on real processes, with both writable modes.
- **Symptom:** A write timed out after it had reached one replica, which crashed and was replaced. A compare-and-write of zeros over
  the zeros of that block succeeded. After a power loss of the members, the block had the failed write.
- **Cause:** That operation wrote nothing, so no version from a later epoch stopped R11. The confirmation of a repeated discard (F5)
  uses the same path. Reads and miscompares are not affected, because a failed write may take effect after them.
- **Fix:** It writes a range of zeros, unless the block's version is from the current epoch or an exclusive attachment has had no failed
  write in the group. Adjacent blocks get the same version, because the confirmation of a large discard would otherwise fill the map.
- **The same mistake elsewhere:** An exclusive partial write kept its base over an automatic salvage or a merge, which may have applied
  a failed write. It now reads the block again in each new epoch if a write has failed, and fails if the base has changed.
- **Tests:** `test_failed_write_does_not_replace_a_later_compare_and_write_of_zeros`, `ZeroUpdateTest` and `PendingWriteTest`.
- **Cost:** One write without data for each such block. Like a discard, it can fail on a drive whose map is full.

## A child deadlocked if another thread was opening a node during the fork

A tester, a model, forked children while two threads opened and closed nodes. About one child in 200 hung in `twinblock_open_node`, on
a lock of OpenSSL.

**Cause.** `fork` paused only the running loops of the library's own threads. A node uses OpenSSL before its loop starts and after it ends,
and a node with `TWINBLOCK_THREADING_CALLER` was never paused.

**Fix.** `fork` waits for every open and close in progress, and pauses a node of either kind. The tester showed only the first case; the second is from
reading.

**What failed.** The first test had two threads and one child at a time, and passed without the fix. With six threads and four children it
fails 3 of 3 runs. The first fix rebuilt a locked mutex in the child, which ThreadSanitizer reported; the child now gets a new state.

**Cost.** A node on the caller's thread takes an uncontended mutex for each submit, poll and callback. A fork can wait a few milliseconds for an open.

**Tests.** `ChildrenForkedBesideOpeningThreadsOpenNodes`. `ForkDoesNotWaitForThePollOfAnotherThread` guards the new pause.

## Two nodes each used a volume's whole limit

**Found by** a tester, which is a model. One node was cut from the manager, and paused for 4 s. It was a regression from the rule that dead nodes lose their share.

**Cause.** Only the manager's own contact with the node restored its share. The silent node was also sent the larger share of the others.

**Fix.** A target's contact restores it too, and the silent node gets the share of an idle one.

**Test.** `ReaderThatOnlyTargetsHearRegainsItsShareAfterAPause`.

**Cost.** The manager keeps asking the targets about a dead node's attachment of a limited volume.

## Dead clients kept their shares of a limit

### Symptom

A tester, which is a model, found it. After three readers were killed, the only writer got a quarter of the volume's
limit.

### Cause

Only a node's own report made its attachment idle.

### Fix

An attachment takes no share once neither the manager nor a target has heard from its node for 2 s, until the node
returns to the manager.

### Rejected

The manager's session alone is no evidence: a node that reaches only the targets keeps using its share.

### Test

`tests/unit/client/silent_node_test.cpp`: `DeadReaderLosesItsShareOfTheLimit` and
`ReaderKeepsItsShareWhileTheTargetsHearIt`.

### Cost

Queries to the targets, only for volumes with a limit.

## An idle node that was cut from the manager exceeded a volume's limit

A tester, a model, cut an idle attachment's node from the manager and let it write. A volume with a limit of 200 IOPS got 300.

**Cause.** Only the node's own report ended its idle state, so its peer kept the whole limit.

**Fix.** The manager also asks the targets about a silent node's idle attachments, and counts those that they hear as active.

**Cost.** Such an attachment takes a share even if it stays idle, until its node reaches the manager again. The excess lasts for the first 3 s of the cut.

**Test.** `SilentNodeTest.IdleReaderThatResumesWithoutAManagerTakesItsShare`.

## A preempting attach ignored its timeout

### Symptom

A tester, which is a model, found it. The manager died during the fence, and `attach --preempt` was still running after
66 s.

### Cause

A failed attach must preempt nobody afterwards, so the node waited without a deadline until a manager had cancelled the
request.

### Fix

The manager replies as soon as the preemption is committed, and the node then waits for the fence under its ordinary
timeout. The confirming request also expires after 5 s on the leader's clock. If it gets no reply, the node waits for a
cancellation only until 25 s after sending it.

A second tester, also a model, froze the manager's file system for 32 s. The attach failed, and the stalled commit then fenced the holder.
The first request had been answered without a write. It now waits for one, so a stalled store never gets the second. That one also expires
at the attach's timeout, if that is earlier.

### Not fixed

If the manager becomes unreachable, or its store stalls, within the one round trip of the second request, the call outlasts its timeout by
up to 20 s, and a longer stall is followed by the fence. The error says so. The node cannot tell a leader that never got the request from one
that has decided and is still committing, and no store can withdraw a commit at a deadline. An error at the timeout is wrong in the second
history, and a wait has no bound in the first. A further round trip only moves the last message.

A fence that the targets refuse after a deadline, and that the manager then undoes, does not serve either, and was not built. Whatever the protocol, take the
node's last message before the fence becomes irrevocable at a target, and cut the node off after it. In one history that message is lost, and the holder stays. In the
other it arrives, and the holder is fenced although the attach cannot succeed. The node has the same records in both, so at a deadline it can only report an unknown
outcome, as it does. With deadlines at the targets, one replica can also accept the fence and its mirror refuse it. An undo would then revive a holder that has been
told of its fence, and a completion fences it after the error.

So a bounded call and a certain outcome exclude each other. The extra wait makes the outcome certain for every stall below 20 s.

### Test

`tests/unit/client/preemption_timeout_test.cpp`, `StalledStoreTest`, and `ExpiredPreemptionFencesNobody` in
`tests/unit/manager/node_claim_test.cpp`. `tests/unit/client/failed_attach_test.cpp` has the two expected failures.

### Cost

One more round trip and commit. The audit entry now records the preemption, and not the result of the attach.

## An attachment refused its intact volume

### Symptom

A tester, which is a model, found it. Both mirrors were restored to images that lacked only another volume's write. The
attachment failed all IO, while a new one read the same data.

### Cause

Each reply carried the commit sequence of the whole drive, so an attachment required commits that had nothing to do with
its volume.

### Fix

The store remembers each volume's last commit, and an `in_sync` replica returns that. A node keeps these sequences
for each volume.

### Rejected

The same sequence for a `syncing` replica: one that had copied nothing yet would count as proof that the group had not
gone backwards.

### Test

`AcceptsMirrorsThatLostOnlyAWriteOfAnotherVolume` in `tests/unit/client/rollback_test.cpp`.

### Cost

A hash table access for each log entry and each reply. A rollback of the volume's own commits is still refused, whoever
made them, and so is one to before the target's last start.

### Two further cases

| Case | Fix | Test |
|---|---|---|
| A restored mirror merged with one that had a corrupt, unsettled block of another volume. The record named the first damaged commit, and not its volumes. | Targets report the volumes, and the record lists up to 16. With a watermark, the merge also keeps that write. | `EarlierDamageTest`, `AcceptsAMergeWhoseDamageIsInAnotherVolume` |
| The attachment had missed more merges than the record lists. | It needs only the first, because the manager checks each later one against an install record. While a node is out of contact, the record retains the sources of the merges near its last contact. | `AcceptsIntactMirrorsAfterMoreMergesThanTheRecordLists`, `EachAbsentAttachmentIsJudgedByTheFirstMergeThatItHasMissed` |

The attachment's own newest block is no substitute for that list, because a write with a lower version can be in a later commit.

The record retains up to 64 sources of about 45 bytes, which covers about seven absences that begin at different times. A manager of an earlier
release drops them, and a second absence is missed if the node's session ends before its first merge. The attachment then refuses, as before.
`KnownIssueOfAbsentAttachments` shows all three cases.

## A reused thread id aborted the process

### Symptom

A tester, which is a model, found it. After the thread that had opened a node ended, a call from a later thread aborted
instead of failing.

### Cause

The guard compared `std::thread::id`, which glibc reuses, and the kernel then refused the ring's second issuer.

### Fix

Each thread takes an id from a counter.

### Test

`tests/cluster/test_library_host.py`: `RefusesAThreadWithAReusedId`.

### Cost

None.

## One short attempt failed a request after the outage

**Found by** a tester, which is a model, on real processes.

**Symptom.** In an outage, equal NBD reads were cancelled after 5 s, 5 s and 2 ms. When the volume was healthy again, the next one got `EIO` within 8 ms.

**Cause.** A regression from [the shorter first tick](client.md#a-client-with-a-timeout-below-250-ms-resent-for-ever). A request gets half of the last attempt's duration, which was no longer rounded up to 250 ms.

**Fix.** It gets half of the longer of the last two. Two short attempts in a row still count as the client's timeout, or such a client would never get its error.

**Test.** `NbdTest.OneShortAttemptDoesNotFailTheRequestAfterTheOutage`.

**Cost.** A client whose timeout has just become shorter can get its error one attempt later.

## A client with a short timeout resent for ever

**Found by** a tester, which is a model.

**Symptom.** An NBD client that closed and resent after less than 10 s never got the error of an unavailable volume. The simulator had found it first, and its
hosts' timeouts had been raised.

**Cause.** Each resend had a new timeout.

**Fix.** The export adds up the time of the cancelled attempts at each range, unless IO was waiting for a limit. After 9.75 s, the next attempt gets half of the
client's timeout. Failing it at once would also fail it after the volume has returned.

**Test.** `test_client_with_a_short_timeout_gets_the_error_of_an_unavailable_volume` in `tests/cluster/test_request_timeouts.py`.

**Cost.** None.

## One unavailable group timed out IO to the others

### Symptom

A tester, which is a model, found it. With 32 unaligned writes pending on an unavailable group, such writes to a healthy
group stalled for 10 s and failed.

### Cause

All groups of an attachment shared one window of 16 chunks, and stalled chunks kept their units until their timeout.

### Fix

Each group also has a window. After two ticks without a completed chunk, a group's chunks return their common units and
count only against the group's window.

### Rejected

Windows for each group alone would put eight times as much large IO ahead of small IO.

### Test

`tests/cluster/test_library_outages.py`: `test_unavailable_group_delays_no_io_of_other_groups`.

### Cost

One allocation and one more semaphore for each chunk. Other groups still wait up to 0.5 s when a group stalls.

## A limit that was never reached turned the front end's timeout off

**Found by** a tester, which is a model.

**Symptom.** With `--iops-limit 1000k` and paused targets, a read behind a resend failed after 18.5 s.

**Cause.** The timeout counted no time if the volume had any limit.

**Fix.** It stops only while IO of the attachment waits for a limit.

**Test.** `test_limit_that_is_not_reached_leaves_the_timeout_behind_a_resend` in `tests/cluster/test_request_timeouts.py`.

**Cost.** None.

## `volume update` succeeded although no drive had the change

### Symptom

A tester, which is a model, found it. With both targets of a volume down, `--protect` and `--allow-nodes` succeeded. An unforced
metadata recovery dropped them.

### Cause

The command waited for all running replicas, of which there were none.

### Fix

It also waits until at least one replica has confirmed the state.

### Test

`UpdateIsAcknowledgedOnlyOnceAReplicaHasIt`.

### Cost

Without a running replica the command times out after 25 s. The change stays committed.

## Restored mirrors served old data beside the node that had written

**Found by** a tester, which is a model, on real processes. All drives were restored, and the metadata was a backup from before the attach,
or was recovered. The writer was connected, but a second node read the old block.

**Cause.** Before a merge without a witness (E6), the manager asked only the nodes of the attachments in its metadata. A fenced node also
forgot the commits that it had seen.

**Fix.** The manager also asks each allowed node that has registered an attachment of the volume. A node keeps the last commit sequences
of a group that it no longer uses. A second tester found that a fenced node's claim of a later epoch ended with the leader, so the metadata
now stores it.

**Tests.** `tests/cluster/test_node_witnesses.py`.

**Cost.** About 200 bytes in a node for each group that it has used. A node whose fence an earlier leader has reported is not asked.

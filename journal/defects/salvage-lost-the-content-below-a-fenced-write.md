# A salvage marked a block as lost that was intact below a fenced write

**Found by** a tester, which is a model, on real processes.

**Symptom.** A write W reached one mirror, which crashed, and its writer was fenced. The other mirror was lost during the rebuild. The salvage
marked the block as lost, although the returned mirror had the acknowledged content P below W.

**Cause.** Nothing proved that P was current. The mirror's report of received writes lacked W, but that left two histories open:

| History | Why P is outdated | Evidence now |
|---|---|---|
| A repair brought W to the mirror, and a read returned it. | The report omits repairs and incomplete writes. | The mirror reports the highest such version of the epoch, from memory. |
| A lower write U was superseded by W on the holder, stored on the mirror, and acknowledged. | The holder never stored U. | The holder stores the range before it replies to U, and erases it once the range is settled. |

**Fix.** At the activation of a salvage, a source with a proof returns each block whose write both records exclude to its previous version. The
salvage's own rules are unchanged. `model/fenced_writes.m` checks the rule, and finds a counterexample without either record.

**Wrong guess.** The first version freed W at once. The simulator's check of R12 failed in seed 530001290, where the block was lost for another reason. The source
now preserves its versions first.

**Rejected, by argument.** Storing U under W changes the drive format. A repair by the client after each superseded write needs new nodes. Delaying the
reply to U until W is settled never ends if a full drive has refused W.

**Cost.** A write that an unsettled version supersedes waits for one more commit, if its range is new: at most 65 times in 5 s for each replica. Three optional
fields. The proof needs feature level 4.

**Tests.** `HalfWriteTest.SalvageKeepsTheContentBelowAFencedWrite`, which was an expected failure, and `FencedWriteTest`.
`test_content_before_a_fenced_half_write_needs_no_acceptance` asserted the loss before.

## What remains lost until an acceptance

| Case | Why | Could a record serve? |
|---|---|---|
| W has superseded a write, or a repair has brought it to the mirror. | The only copy of an acknowledged or read version may have been on the lost mirror. | Not needed for U, whose data is gone. Exact repairs could prove W itself. |
| The mirror has had repairs of [over 256 higher versions](one-repair-lost-the-content-below-other-fenced-writes.md), or a full drive has refused a repair. | The report then has only a bound. | Yes, a longer list. |
| Over 64 ranges were superseded within 5 s, and the group has had unsettled blocks at each check since. | The holder's list has collapsed. | Yes, for a commit per superseded write. |
| W is a discard. | The store does not keep zeros under a discard of several blocks, so the version below W is unknown. | Yes, in the store. |
| The holder was not the first replica to leave, has rejoined since, or had unreadable blocks. Or the mirror has restarted, or remembers 256 intervals or more. | The records cover one epoch, and the mirror's is in memory. | Yes, for more records. |

These fail reads, and return no wrong data. Nothing was built for them.

## Designs for a fenced discard

These were examined by reading the store, and none was built. The version list can have the data P below a discard W and lack an acknowledged discard between them, because
an overlap of two discards over several blocks is not listed. A return to P would then be a wrong answer.

| Design | Obstacle |
|---|---|
| Return only from discards of one block, which list everything | A later write can split a longer discard into runs of one block. |
| List the replaced zeros for each block | The list then grows with the size of a discard, also for blocks without data, and its space is bounded. |
| Record the overlap among the superseded writes | It must be durable before the discard is, which puts a read and a commit before each discard. |
| Mark an unsettled discard whose range had no zeros in the overlays and no listed version | It seems sound. It changes the checkpoint, and the mark must come out equal in every replay. It covers only blocks with data. |
| List one block of each overlap of two discards, and return only in a segment without listed zeros | A settled write of that block frees the entry, while the others still need it. |
| Return only if the range had no unsettled block at the discard | A settled discard in the overlay hides P in its map page, and W then replaces that discard without a trace. |

Each design also needs a return of whole ranges. The present one takes two commits for each block within the activation of the salvage, which the manager awaits for 5 s, and one discard
can cover a million blocks.

The mark is the one to try. `KnownIssueOfFencedWrites` shows the discard, the repairs of other blocks, and the collapsed list.

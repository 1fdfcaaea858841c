# A restart made a corrupt, unread write tear its block

**Found by** a tester, which is a model, on real processes.

**Symptom.** A write reached one mirror while the other crashed. The holder served alone, restarted, and the write's data became corrupt. The other mirror
returned with the acknowledged content, and the block was listed as torn. Without the restart it returned to that content.

**Cause.** The returned mirror disproves the write only if no reply of the holder has depended on it since (R8). The holder kept those ranges in memory,
and assumed all blocks after a restart.

**Fix.** The replica's record has up to 64 of the ranges, and a reply waits until it is durable. Two things were missing from the first design:

- An image of the holder lacks the later ranges, and an epoch with one replica needs no witness otherwise. The manager now names the witnessed incarnation
  in the install, and without it the holder assumes all blocks as before.
- Reads of a settled version are not recorded, but a crash can lose the settle. A settle of a version from an earlier epoch therefore counts too.

**Rejected.** One epoch number for each group covers only a group in which no such block was read.

**Cost.** After an epoch change, up to 65 more commits for each replica, each of which delays its reads and superseded writes. Two optional fields.

**Tests.** `HalfWriteTest.ReturnedMirrorDisprovesACorruptWriteAfterARestartOfItsHolder`, which was an expected failure, and the two tests
`CorruptWriteThatWasRead...IsTorn` beside it.

## One large write filled the list

**Found by** a model, by reading. Each data block is a run of its own, so one read of 65 half-written blocks, 260 KiB, made the holder assume all blocks.

**Fix.** The adjacent blocks of one read or settle form one range, and a range within a listed one adds nothing. That is exact, and needs no further commit.

**Rejected, by argument.** Joining across requests costs a commit for each extension, without a bound. Wider ranges on an overflow still tear the blocks between scattered reads.

**Tests.** `HalfWriteTest.ReturnedMirrorDisprovesACorruptWriteAfterReadsOfALargeOtherOne`, which was an expected failure, and `CorruptBlockAtTheEndOfALargeReadIsTorn`.

## What remains torn

- **The holder has no witness.** In one history it loses power with the write unread. In the other an image is taken, a read returns the write, its node
  ends, and the image is restored. The drives, the metadata and the counters are equal. A record on the holder is restored with it, the group has no other
  member, and a record at the manager would make reads need a manager (G7). The previous content is wrong in the second history, so both get the error.
- **Over 64 ranges were revealed in one epoch,** by separate requests or with gaps. A longer list would serve, for a commit per range.

`KnownIssueOfCorruptHalfWrites` shows both.

# Blocks that no replica can prove current

## Problem

Three situations leave a replica without the current version of a block: salvage, a source block that is
damaged during a rebuild, and damaged metadata on the only complete replica. A read must fail, a later write must
succeed, and a stale retry must not make old data readable.

## Which version a lost block gets

| Situation | Version | Reason |
|---|---|---|
| Salvage | The highest that any replica has | An exclusive attachment keeps its old token. With a version above all old tokens its writes would be superseded, which counts as success. |
| Damaged source block | That of the damaged block | Skipping the block, the first idea, leaves the destination's older version readable. It has since stopped being a lost block: see [torn-blocks.md](torn-blocks.md). |
| Damaged metadata | Above every token of an earlier epoch | The true version is unknown, so any old write might be stale. |

The last row has the flaw that the first avoids. The target therefore answers "data loss" to a write with an old
token that a lost block supersedes, and the client takes a new token. The check runs only for superseded writes.

Leaving the blocks suspect on an `in_sync` replica was the alternative. Every reader, the digest and the copy
would then need a second meaning of "suspect", and T2 would have to refuse some writes to it.

## When a damaged replica may declare blocks lost

The manager may plan an epoch before it hears of the damage, and name the replica `in_sync` beside an intact one.
Marking blocks lost then would overwrite the intact copy through repair. So the replica keeps a durable damage
flag and serves nothing until it rejoins, has merged, or is the only `in_sync` replica.

## A replica that missed the salvage

It can hold a settled version above the lost one. Copying only from source to destination would leave the copies
different; repair would make possibly stale data readable. The copy raises the lost block to that version.

## Proof in salvage

Merging first and judging afterwards was rejected: a merged block gets the salvage epoch as its applied epoch, so
an interrupted salvage would find everything proven on its second run. Each window is judged from all replicas'
lists before anything is written.

"Highest version first" was wrong as a rule. A version that is unsettled on a former replica only may be a write
that the group dropped. If a replica that received every write has the block, that copy wins even with a lower
version. Otherwise the block is lost, although the write was more likely acknowledged than dropped.

## The list of lost ranges

Only the leader that ran a salvage had the list. After a failover the command reported no loss, or only that of the
groups that finished later.

| Option | Result |
|---|---|
| Store the ranges | Up to 65,536 per group exceed the 512 KiB of a metadata value, and they go stale as blocks are overwritten. |
| Derive them from the targets only | Exact, but groups are shared, so the operator would not know which volumes to ask for. |
| Store the ids of the affected volumes, and derive the ranges in `volume verify` (chosen) | A few bytes per group. `verify` reads all data, so it is slower than the salvage's own list. |

`verify` counted a block as lost only if every copy had the mark, which hid it until the rebuild after the salvage had
finished. One `in_sync` copy now suffices.

## A resent write on a syncing replica

A write that an `in_sync` replica supersedes must repair its block if a `syncing` replica applied it, or salvage takes the
lower version for current. The check trusted "superseded" from the `syncing` replica, which also answers that to a resend of
the version that it has just applied. A review found it. The write now repairs whenever a replica is `syncing`.

## An exclusive write with an old token

The first whole-block write to a block with damaged metadata failed, because its token was older than the mark. The oracle
briefly allowed that. The write now takes a new token and version, unless an overlapping write of its attachment has a higher
one. No other attachment writes, so no version lies between the two. With such a write, a reader may have seen both in order,
and a new version would bring the first back. A shared writer cannot rule that out, so it still fails.

Renewing the token in every epoch was tried too. It misses writes in flight, and adds a round trip after each merge.

# A salvage that destroys nothing

## Problem

A salvage wrote a lost mark over every block that it could not prove current. The mark freed the destination's data, and the other sources were
overwritten by the rebuild or deleted after it. An unproven block is often intact and current, so a doubt became a loss.

Three cases have no proof at all:

- A write reaches only replica A, A crashes, the writer is fenced, and the mirror is destroyed. A's previous content is unproven, because A
  may have answered a lower, acknowledged write as superseded without storing it.
- A failed write is corrupt on its only holder, and the `syncing` replica has missed a writable epoch.
- A map page is readable again after a salvage, or after a merge without a witness.

## Options

| Option | Result |
|---|---|
| Keep the sources unchanged, and salvage to another drive | The first plan. The destination is a source itself, and a cluster of two targets has no other drive. A kept source can never rejoin, so such a group would never accept the overwrite that releases it. The versions would have one copy, and block drains for as long as one block is lost. |
| Let the store keep the versions under a mark, as it does under an unsettled write | Those lists are in memory and sized for one second of writes. A salvage can lose a whole group. |
| Replicate extra layers like volume data | Every copy would compare them, and T2 keeps only one version of a block in a layer. |
| **Extra layers that each replica fills for itself** | Chosen. They need no change of the store, and any number of drives suffices. |

The invariant is local: a replica stores a mark only after the versions under it. A repair can bring a mark before the copy does, so the
request path checks it too. A copy exchanges the versions at its end, because equal digests hide the marks from its pass.

## Acceptance

| Version of an accepted block | Result |
|---|---|
| Its original one | Below the mark, so T2 refuses it. |
| A token of a new epoch | It would replace an overwrite that is acknowledged between the check and the write, unless the group stops serving all its volumes. |
| **Directly above the mark** | Chosen. Every write that can replace the mark also replaces this, and older tokens are refused as before. |

A damaged write has the major version of a real token, whose exclusive writer may have a later write in flight. Such a block waits until the writers
have detached.

"Known to be dropped" uses the survivor's [received versions](received-versions.md). That set omits repairs and very old intervals, so the
command can choose the content before an acknowledged write. Without any report it chooses the unsettled write. Both versions are kept until then.

## What failed

- The first version stored one mark for each preserved block. On a full 64 MiB drive the salvage ran out of space, although the data only moves.
  Adjacent marks are now joined, and batches of 64 blocks fit in the repair reserve.
- The first version waited for feature level 3. A target that is destroyed during an upgrade keeps the level at 2, which is when a salvage is needed.
  The record now says which members have the layers, and a requested salvage is refused while a source lacks them.
- Data that failed its checksum could not be copied, so its mark freed it, although the fault may be transient. The store now retains it under the mark,
  and the manager keeps that replica in the group.
- A mark still erased a torn version, whose data is in no map. The torn list now retains it, and a further layer kind reads it.
- With more such replicas than copies, the manager only preferred them, and deleted the surplus one. It also deleted one whose marks were not counted yet after a
  start or a copy. They now stay `in_sync`. Keeping them as former replicas was rejected: each acceptance would need a rejoin, whose promotion removes them again.
- An automatic map repair still ran on targets of release 1.1.0. It now waits for their upgrade, as a requested salvage does.
- An independent test erased a returned replica in three ways: a restarted member reported its pending count as zero, recovered metadata took a rejoin
  for a completed copy, and a target of release 1.1.0 rejoined without the layers.
- Any earlier unsettled version that the set lacked counted as dropped. In 2 of 18,000 simulator runs that was an acknowledged write on a rolled-back source,
  which the later reporters had never received. Only writes of the epoch just before the first report count now.

## Cost

A write pays one test of its layer id. A replica with preserved versions pauses 50 times as long as its scan of them takes, up to 100 s.
A salvage moves the data of its lost blocks once, where it used to write only marks. For a wholly lost group of 32 GiB with 256 MiB of data, the salvage took 1.5 s, the rebuild 1.6 s and the
acceptance 2.9 s: one run on tmpfs, on a loaded machine.

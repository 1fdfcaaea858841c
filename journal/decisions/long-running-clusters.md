# Limits that a cluster reaches with time

Each section is one reproduced failure of release 1.0.0. The rejected options were argued from the code, not built. Times are
from a shared, loaded machine.

## Attachment ids

A range-locked version had 30 bits for the attachment id, and each manager term skips 2^23 ids on average. After about 128
terms, every shared write took two round trips.

| Option | Verdict |
|---|---|
| Smaller gaps | Does nothing for a cluster that is already past 2^30. |
| The full id in the request header, for which a field is reserved | Repairs and copies carry only the stored version, and L8 must attribute those too. |
| A short holder number from the manager | Needs new stored and wire fields, and its own rules for a metadata recovery. |
| Fold the id into 39 bits; the manager skips colliding ids | An old manager does not skip, so uniqueness would not hold across an upgrade. |
| Fold the id; the lock owner grants nothing while two attachments share the tag | Chosen. Old ids keep their encoding. |

A shared tag cannot make a replica report a version that it never received, because tokens are unique. It could displace the
other holder's 128 remembered versions, which is why no lock is granted. After 160 restarts, id 1,477,169,112 writes in one
round trip.

The list of counters showed that a recovery just below a multiple of 2^40 had almost no margin, and that group ids wrapped.

## Starvation by T6

With 32 nodes' partial writes and a 5 ms round trip, a 128 KiB write was refused until its timeout. Now it takes 40 ms.

There were two causes: a grant inside the range in each round trip, and over 256 grants anywhere in the volume. A longer grant
history helps only with the second. Splitting the write into blocks still starves on one hot block. Taking the block locks
needs a lock order, does not scale to a discard, and makes full writes wait for paused holders. So the replica remembers the
refused write, tracks its range exactly, and from the second refusal on defers new lock requests there. The deferral lasts two
measured round trips, since a fixed time is too short under overload and too long after a writer's death. Nodes need no change.

## Resizes

Each resize appended an extent, and the 512th failed. Growing the last extent changes segment sizes, which targets cache, and
piles all growth on eight groups. A higher limit alone makes each attach carry a larger record. From the 65th extent on, one
adds at least 1/16 of the volume, or less if that does not fit. 5,000 resizes then leave under 150 extents.

## Discards

Format 1 keeps an extent for each discard. On 256 MiB drives that were 88% full, about 216,000 of them took the working space of
overwrites. Once metadata exceeds its allowance, a discard now needs capacity unless it replaces a whole extent. The same run
accepts 136,180 and refuses 94,220; overwrites, large discards and a rejoin work afterwards.

Skipping a discard of never-written blocks would let an older write land later. A limit of exactly the capacity would fail a
large discard that frees data in one segment and nothing in the next, so small discards may use a quarter of the repair reserve,
and large ones half. A drive that release 1.0.0 has already filled in this way is not helped.

## Returning nodes

Each conflicting attachment needed its own three queries of the targets, 0.8 s. Trusting a closed manager connection would
fence a live holder that only the targets still hear. Now the first conflict queries all attachments of that node name, every
200 ms. Answers expire sooner than the silence limit: before, a request 1 to 3 s after a `BUSY` could be decided on old ones.

Dead readers are evicted only while an attach waits at the limit. A shorter limit for all readers would fence paused ones that
block nobody, and replacing only a node's own reader would not admit a writer.

## Forgotten connections

Each dead connection took 5 s to fail, and two per second were replaced. Replacing all sooner is what caused the congestion in
[client-connections.md](client-connections.md). Closing one early would lengthen the stall after a short cut, because of SYN
backoff. A separate trial connection costs one handshake per node in 4 s. Only if it completes in 500 ms are all connections
probed, and those that stay silent for 500 to 750 ms are replaced.

# Stripe width and affinity

## Problem

A client batches its writes per shard. A group holds 1/32 of a drive, so a large volume spread over many drives whatever `groups_per_volume`
said. In a prototype, sends then cost 12.7 µs per write and not 3.9, and keeping a volume on one pair of drives raised 471k IOPS to 686k.

## Choice

Column *i* takes the drives of column *i* − width. Only the width and the affinity's name are stored, in the volume's record. Which groups belong
together, and which targets an affinity has, follow from the current replicas, so a failover or metadata recovery has nothing to restore.

Larger groups were not built: data moves in whole groups. One connection per target, with a lock per drive, raised a prototype's striped
rate from 379k to 443k, but its p99 at the deployment's load from 295 to 704 µs.

## The default width

`bench/run --quick widths` on an idle machine, tmpfs, median and range of three runs. The hot volume is shared by six clients, on modelled NVMe.
The last two columns are computed from one layout of 30,000 volumes on 1,600 drives, as in [bounded pairing](bounded-pairing.md).

| Width | k IOPS with p99 at most 300 µs | Sends per write | One hot volume, k IOPS | Drives per node | Busiest drive, writes/s |
|---|---|---|---|---|---|
| 1 | 528 (426 to 598) | 0.54 | 136 (120 to 141) | 49 | 739k |
| 2 | 286 (267 to 390) | 2.14 | 131 (131 to 134) | 97 | 372k |
| 4 | 239 (222 to 258) | 2.76 | 187 (164 to 193) | 188 | 190k |
| 8 (default) | 233 (230 to 247) | 3.02 | 235 (216 to 238) | 355 | 98k |

A modelled drive takes 200k writes/s, which excludes 1 and 2. The guess was that 4 would win, and it was built as the default. Its gain is
within the noise, it costs the hot volume a fifth, and it leaves the busiest drive 5% of headroom. So the default stays 8, and default
placement is no faster than before. Why the hot volume gains nothing from 1 to 2 was not traced.

## Affinity

With 25 skewed volumes of width 2 per client on 12 drives, an affinity gives 264k (251k to 270k) against 230k (229k to 256k), and 2.2 sends per
write against 3.0. In the large layout at width 4 it cuts a node's drives from 188 to 10; that gain is not timed. It costs 20% more groups, targets
that are 77 to 84% provisioned instead of 79 to 80%, and a modelled rebuild of 39 minutes instead of 23.

## What failed

- Keeping the width left the last free space on too few targets, and 5 GiB no longer fitted on four 4 GiB drives. An extent that fails is now placed again without it.
- An affinity's targets were read only from existing volumes, so its first volume took 16 or more.
- The limit on copies per target sent an affinity's replacements to three further targets. Its own targets are now exempt.
- The group count was rounded up to a multiple of the width, also of the default one. A discard leaves an extent in each group, so 24 groups instead of 19 made the discards of
  a very thin volume fail with "no space". Only a width that the user sets rounds the count now.

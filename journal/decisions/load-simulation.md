# A simulation of skewed load

## Problem

Every benchmark loads all shards about equally, and no machine here holds 160 targets at 8 million writes/s. A throwaway simulation gave 2.4 million for the default
settings, with an assumed shard: an M/M/1 queue with a p99 of 300 µs at 20,000 writes/s that saturates at 35,000. Nobody had checked that against a hot shard.

The question for the 32-core VM: what fraction of writes exceeds 300 µs at each load of a shard with a hot drive, and does that curve predict a skewed cluster?

## Choices

| | Chosen | Not chosen |
|---|---|---|
| Layout | The real manager on stub targets: 30 CPU seconds and under 1 GiB | Real processes need 13 GiB of files. Calling `Placement` alone was no faster, and omits failovers. |
| Shard | A table of measured fractions | A formula, which batching breaks |
| A write's two shards | The busier one decides | Independent shards. Both mirrors of the calibration see the same arrivals, so that would count twice. |
| Fraction over 300 µs | A power law between the reported p50, p99 and p99.9 | A histogram in `twinblock bench`, which release 1.3.0 lacks |

## Results

Millions of writes/s under 300 µs, for Zipf 1.0: as placed; with the hottest volume shared; after 10% more targets and hot new volumes. One layout of each build.

| Shard model | Shards | Placement of 1.3.0 | With new-hardware.md and balanced-pairing.md |
|---|---|---|---|
| Assumed | 4 | 2.0; 1.6; 2.0 | 2.2; 1.6; 2.1 |
| tmpfs, median run | 4 | 7.2; 3.5; 4.4 | 7.5; 3.7; 7.1 |
| | 10 | 17.6; 4.3; 10.9 | 17.2; 4.3; 19.1 |
| Modelled NVMe, best run | 4 | 5.2; 2.9; 3.6 | 5.7; 3.0; 5.5 |
| | 10 | 13.5; 3.6; 8.5 | 12.9; 3.5; 14.1 |
| Modelled NVMe, median run | any | 0 | 0 |

**The step from 2 to 7 million is a change of the model, and no gain.** The assumption was wrong by a factor of two: a real shard on tmpfs passes 1% near 42,000 writes/s.
The only gain is in the third case. The first two differ within the noise of a layout.

The VM drifted: its third calibration run had a p99 of 2.6 ms at 40,000 writes/s, and the first two 0.28 and 0.25 ms. Steal time was 1.4% of the busy time in the
calibration, and 2.2% in the check.

The check found the model optimistic: 1% of slow writes at 105,000 writes/s, against 140,000. The real cluster had 0.4 to 0.7% even at its lowest loads, where
the calibration had 0.06%. It keeps 21 threads polling, and the calibration 11, so the host probably disturbs it more. That is not shown. The best of the three runs stayed at or below 0.52% at every rate.

A hot shared volume is now the worst case, and shards hardly help it: its 8 columns decide. It needs a wider stripe.

The model has one resource, the shard. Threads that several shards share will need a second table.

# Space with overcommit

## Problem

Placement and recovery followed provisioned bytes. In a pool of three targets that was 75% full, a rebuild filled both
survivors, and then overwrites failed: a `syncing` replica needs new space for each block that it has not copied yet. In
another pool one drive reached 100% beside drives at 29%, and `cluster rebalance` called that balanced.

## Options

| Option | Result |
|---|---|
| The target stops copying at a fixed fraction | Not built. All copies would stop halfway, so no group regains its redundancy, and a rebuild that fits at 96% would stop too. The store's used count is an upper bound that only a checkpoint corrects, and a limit outside the store triggers none. |
| The manager permits whole copies that fit (chosen) | Needs the size of each group, which moves need anyway. It works with targets of release 1.0.0, through an estimate. |
| Limit groups to 1/32 of the physical drive | Not built: sparse 2 TB volumes on small drives would need millions of groups. A drive now gets 32 groups before any outgrows that share. |
| Drop a replacement that has no space | Not built: it holds the second copy of the writes acknowledged while degraded. A further replica is added when any drive has space. |

## Wrong guesses

- The first version summed only the copies of active epochs. The groups of a lost target are activated one by one, so each
  copy saw a total that still fitted, and the drive went to 99%. Seed 54 of the new `full_pool` check found it.
- "All copies fit" first meant 100%. Their map pages added 2% on the simulator's drives, so it means 98%.
- Only drives provisioned beyond their capacity gave up data at first. One stayed at 96% beside drives at 55%, as soon as
  enough groups had left it.
- `volume verify` counted a move's destination as a copy. That was harmless while only an operator started moves.

## Results

With 8 targets whose volumes are written one target after another, no drive is full at 91% of the pool
(`SpaceTest.NoDriveFillsBelowNinetyPercentOfThePool`).

On real processes with drives 95 to 100% full, a killed target and random overwrites of 240 MiB, the free space lasts about a
second or less. Then 14,500 to 16,300 overwrites failed in 15 s, and no read. With a target that returned after 3 s, release 1.0.0
failed 6 reads and the new code none (one run each).

## Known weakness

An original that returns to a 100% full drive cannot store the blocks that were first written during its absence. Its group
stays degraded, and listed as blocked, until space is freed. In the run above that left one group degraded, where release 1.0.0
became healthy.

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

## A returned original that stayed degraded

One of three restarts of a target with a full drive left a group degraded. The first guess was blocks first written during the
absence, but that run only overwrote. A rejoin marks the unsettled blocks suspect, which gives up their space. Repairs of the last
writes before "no space" can leave a drive above its capacity, and the copy was then refused the space for the same blocks. A copy over
suspect blocks now counts as a repair (`StoreSpace.CopyRestoresSuspectBlocksFromTheReserve`). Eight of ten restarts then healed.

In the other two, the load also wrote new blocks during the absence. Release 1.0.0 probably refuses more of these, because its copies
fill the survivors at once. One of the two runs also failed 288 reads. The likely cause: a node asked the original before a full
replacement, and the repairs of the half-accepted overwrites used up the replacement's reserve. Replacements are now asked first, and a
returned original may use half of the reserve. Seven of seven restarts without new blocks then healed, and three of four with a load
that was widened to write many. No read failed. These runs are too few to show the gain of either change by itself.

Overwrites still fail while the target is away, in release 1.0.0 too (1,692 in one run), and no system that acknowledges only two
copies can avoid that. With four drives at 96%, the survivors have 23 MiB free, and the load overwrites about 120 MiB of blocks that
have one copy left. The requirement is that such writes fail, reads continue, and freed space restores the service.
A later run of that case failed 11,954 overwrites and no read, and ended with all three survivors at 100%, so no placement could have
accepted more. The expected failure `test_nearly_full_pool_accepts_overwrites_after_the_loss_of_a_target` needs two copies of 132 MiB
on two drives of 128 MiB.

## Tests that were changed after they failed

- The blocked drain's bound is 95% again, and passes without a change to the product.
- The test of a filling drive first wrote at about 100 MiB/s, which takes its 64 MiB drive from 60% to full in about one heartbeat.
  Moves yield to foreground writes, so they cannot outrun that, and a real drive takes minutes. Its next version waited for reports
  and moves, so that slow moves could hardly fail it. It now writes 14% of a drive per second, without feedback from the cluster.

## Known weakness

An original that returns to a 100% full drive has 0.4% of the drive for the blocks that were first written during its absence.
Beyond that its groups stay degraded, and listed as blocked, until space is freed.

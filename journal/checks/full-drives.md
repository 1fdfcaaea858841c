# Full drives: corrupt mirrors, concurrent writers and the loss of a target

A model ran these on real processes on one loaded machine.

## Both full mirrors are corrupt in disjoint blocks

Release 1.1.0 had left unreadable blocks here, and the run had not been repeated since the fix of the rejoin. Two 32 MiB drives were filled with 7,448 blocks. Then 25% of them (one run)
or 45% (two runs) were corrupted on each drive. Half of the blocks were read between four kills of alternating targets, and all of them afterwards. Every read returned the right data, both replicas
were `in_sync`, and `volume verify` found no difference.

## Six writers on full drives

Six shared attachments of a three-copy volume wrote, read and discarded 4 MiB ranges for 30 s on 128 MiB drives, where about 90% of the writes to new ranges got "no space". One run each:

| | Before C7 | With C7 |
|---|---|---|
| Overwrites | 736 | 842 |
| Failed overwrites, reads and discards | 0 | 0 |
| Longest overwrite | 0.56 s | 0.27 s |
| Longest write to a new range | 0.2 s | 1.48 s |

## Overwrites after the loss of a target in a nearly full pool

`test_nearly_full_pool_accepts_overwrites_after_the_loss_of_a_target` stays an expected failure. It writes 132 MiB to three drives of 128 MiB, kills one target, and overwrites
everything. Two copies take 264 MiB, and the remaining drives have 256 MiB before any reserve. No implementation passes it while each confirmed write keeps two copies:

| Option | Why not |
|---|---|
| Confirm an overwrite on one copy | Breaks G1. |
| Drop the second copy of other blocks | Takes a promised copy from an earlier confirmed write. |
| Refuse the first writes, to keep a target's capacity free | Fails valid IO with no fault. Without overcommit, the manager already keeps that reserve when it creates a volume. |

Nobody else has checked this argument.

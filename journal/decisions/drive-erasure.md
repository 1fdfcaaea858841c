# The target erases a drained drive before its removal

## Problem

A [removed drive kept users' data](../defects/removed-drive-kept-its-data.md). An erasure by default is a new way to destroy a copy, in the commands that have had the most defects.

## Options

These were argued, and only the chosen ones were built.

| Question | Option | Result |
|---|---|---|
| Who writes | The command, by path | Paths get reused and renumbered, and `target remove` runs on another machine. |
| | The target, through the descriptor and the lease of its store, after it has read the UUID again | Chosen. |
| When it may | If no group needs the drive, as for a removal | A removed drive can return, and an erased one cannot. The manager also keeps some former replicas that no group needs. |
| | Only if the drive also holds no replica of any volume, which the target checks itself | Chosen. The erasure then destroys only blocks whose deletion a majority has stored, so it adds no rule to the protocol. |
| How | Discard | A device may ignore it. |
| | Read, and overwrite what is not zero | It saves writes, but trusts a read of zeros, which is the fault that `drive format` has to allow for. |
| | Write Zeroes, or sanitize | Faster where they exist, but a second path to test, and sanitize covers all namespaces of a controller. |
| | Overwrite, sync, discard, read back | Chosen. The discard keeps a thin device thin. If the range is not zero after it, the step is repeated without discards. |
| Progress | In the manager's metadata | It needs a feature level, and a store could open on half-erased data. |
| | In a marker that replaces the superblocks first | Chosen. A restarted target continues, and release 1.3.0 sees a drive without a superblock. |
| At the end | Zero the marker too | `format_blank_drives` would put the drive back into service, and a paused owner would not find the nonce that displaces it. |
| | Keep the marker and the lease | Chosen. `drive format` accepts a complete marker without `--force`. |

The drives of a target also store its vote (M1). So `target remove` prepares the stop first, which hands the vote over, and the manager refuses the last working drive outside a planned stop.

An encrypted drive is not overwritten. Where its key is destroyed that is needless, and wherever the key is kept, the data is meant to stay readable.

## Cost

One more virtual call for each write of the store. An erasure of 4 TB at 2 GB/s takes about 70 minutes; that is computed, and was not measured on a real drive.

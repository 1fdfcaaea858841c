# Clones of a whole target, and what a metadata loss forgot

## A clone looks like a reboot

A clone has the name, credential and drive UUIDs of its original, and no counter. It cannot supply old data beside a mirror
that stayed up. Two cases remained, both found by reading the code. Clones of all members of an epoch, or of its only member,
could start another epoch while the partitioned originals still answered reads. And a clone that had taken the name of a silent
original kept it, even if the original had the last current copy.

| Option | Result |
|---|---|
| Treat every new address without a witness as a moved drive | Two rebooted targets that exchange addresses would need an operator. |
| A machine id | A clone copies it. |
| Wait only if nothing shows that any member of the epoch has stopped | Chosen. The evidence is a witness, a confirmation, or another process at the address in the record, which is where clients read. |
| The older process keeps the name | Needs a clock, and discards a clone that has become the only copy. |
| A process takes its name back if a group depends on it and none on the other | Chosen. The condition cannot hold in both directions. |

## Clones at the addresses of their originals

With the originals behind a partition, the manager sees a site power loss and merges the clones. A client beside the originals sees
only that the managers are down, and keeps reading (G7). Both sides must continue unaided, so only a property that a clone does not
inherit can separate the cases.

| Option | Result |
|---|---|
| A client accepts only incarnations that the manager has activated | No effect: the originals' incarnations were activated. |
| A lease for reads | Needs a clock (G6), and stops IO without managers (G7). |
| Always wait if no member has a witness | Every site power loss would need an operator. |
| The DMI UUID | Only root can read it. |
| The medium's WWID, serial number or inode, and the host's permanent MAC address | Chosen (E7). A false alarm costs one `confirm-drives`, and only if no witness survives. |
| The same, but a changed drive never counts in a merge | An image that is renamed over one drive would need an operator although the mirror is intact. Used only for another host, where the original may still exist. |

Clones that also copy every one of these ids remain indistinguishable. So do copies of a container's file system image, if the
container sees no physical network interface and the device has no identifier. The model does not cover E7.

The injector used to withdraw damage to a mirror while the other copy had a lagging clone. Without that exception and without E7, 10,060
seeds with clone and damage faults returned no old data, so the fault `lagging_clone` aims at the case. Its first version found nothing,
because the original opened despite one read error. With a write error, 40 of 188 seeds fail without E7, and none of 3,000 with it.

## Unknown volumes

A rebuild skips a volume that the metadata lacks. After the loss of all metadata, nothing said that it had been unknown, and a
recovery restored it with a replica of zeros. Leaving every volume unknown that a replica lacks was rejected: a crash just after
a creation gives the same state. The ids are now in the target list, which a majority stores before the rebuild's epoch begins.
They are never removed, and a list of 1,024 stands for every volume. Feature level 1 has no target list.

## Other decisions

| Problem | Choice |
|---|---|
| The record of a start needs space, and delayed its shard by 60 s | The shard registers without that drive. Opening it without the record would gain nothing, because an install needs the same space. The store keeps a reserve, so the test needs a sparse copy of the drive file. |
| A repeated fence failed once the list of former nodes was lost | It succeeds unless another node may write. Accepting every name after a recovery would bring back the mistyped fence. |

## Failures

| Commit, seed | Cause | Fix |
|---|---|---|
| 86550fd, 1018604, `--destroy-data` | A former replica knew epoch 16148 and had installed 1. The recovery continued at 6972, which the target took as older. The first guess, a node that disputed the epoch, was wrong. | The recovery continues above every reported record. |
| 2dfe9f3, 118004275 | After a recovery, the clone of an empty drive registered before its original. | The recovery takes the drive's location from the target list. |
| 2dfe9f3, 117002097 | The only surviving drive had moved. `confirm-metadata` needed a working drive, and `confirm-drives` can need confirmed metadata. | A moved drive suffices for `confirm-metadata`. |
| 2dfe9f3, 113003513; 109007616, `--destroy-data` | The status gave a moved drive the UUID of an earlier drive at its path. | It lists both. |
| 86550fd, 7009420, `--destroy-data` | The oracle counted a `syncing` replica with a damaged map as a merge source. | In the oracle. |
| 6ba24bd, 40008824, `--destroy-data` with 11 drive and power faults | The injector erased the last witness of two restored mirrors. | In the injector. |
| 73fd530, 40206951, 40217604 and 40221515, with 10 clone, stop and power faults | After 16 restarts during one merge, the sealed incarnation had left the history, and its seal then prevented the merge of all members. | With a full history the seal is only a lower bound. |
| 2dfe9f3 with other commits, 14566, `--destroy-data` | The oracle missed the incarnation that had completed an earlier merge epoch. | In the oracle. |
| a24dcda, 203010446, 206001767, 208001506 and 213010014, `--destroy-data` | The counter that had exposed a rollback was gone when the metadata was lost. `--accept-unproven-groups` then merged the restored replicas, and gave old data. | The drive history keeps that counter as a lower bound. |
| 2091dfe, 3400001796 and 3400005122, `--destroy-data` with 9 clone and metadata faults | A second clone on one host lacked the commits of the first. A recovery attributed that rollback to the intact original. | The recovery ignores it if the target list assigns the drive elsewhere and the host's own drives are intact. Without the second condition the list may be stale, and the counter the last witness of a moved drive. |
| 2091dfe, 1108014154 and 1111032577, `--destroy-data` | A leader with unverified metadata accepted a clone in memory, lost it, and refused the original. | It ends its term. Deferring the acceptance was rejected, because M2 can need the moved drive. |
| 2091dfe, 1103008381, `--destroy-data` | Nodes reported a target as unreachable at the previous address in a waiting group, so it was excluded for ever. | Reports name no address, so all are ignored while a group has an outdated one for that target. |

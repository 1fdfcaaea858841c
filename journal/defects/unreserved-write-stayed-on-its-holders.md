# A refused write without a reservation stayed on its holders

**Found by** testers, which are models, on real processes. It is what [C7](refused-write-stays-on-one-mirror.md) had left.

**Symptom.** A write came from an earlier node, was delayed, or met a file system that another file had just filled. The full drive refused it and its repair, and the mirrors kept it.
After a detach beside another writer, or with three copies, reads failed with "no space" while the health was `ok`. A power loss and the loss of the mirror left the blocks torn.

**Cause.** Only F8 could undo such a write, and it needs two replicas and no remaining writer.

**Fix.** If a repair is still refused after 1 s, the holders rejoin, which drops the write (E5). A fence waits up to 2 s for that. My first version [could lose data](drop-of-a-fenced-write-needed-its-source.md).

| Option | Result |
|---|---|
| Zeros above the write, beside a writer | Rejected on paper. A slower write below the zeros must not be acknowledged, and a partial write on top of them hides that they are a reversal. |
| The holder returns to the lower version and stays `in_sync` | Rejected on paper. It is the first fall of a version without a new join epoch, and the received versions of R11 would still list the write. |
| A window only of allocated space | Not built. It closes one trigger, and sparse drives would need tens of MiB more, or a reservation for most writes. |
| Each holder rejoins by itself | Failed with three copies: each copies the write from the other. The manager waits for all holders. |
| **The holders rejoin together** | Chosen. [An earlier entry](../decisions/full-drive-fences.md) had rejected it as the only remedy, because it degrades a group and does not help if both drives are full. Since C7 it is rare. |

**A wrong guess.** My first tests passed without ever leaving a write on one replica: a large write has only a few chunks in flight, and `volume verify` waits 3 s for a difference to end. They now check the trigger.

**Cost.** The group is degraded for one comparison of digests. If the full replica fails just then, an automatic salvage continues from the holder. It needs feature level 4, and one new field of a heartbeat.

**What remains.**

- *A power loss before the rejoin.* The full replica then has no witness, and looks like an image from before a later resend that was acknowledged. A record of its refusal would be in that image too. So the blocks are torn.
- *A holder without free blocks* may lack writes of its mirror, so that its rejoin would not end. It keeps the write, as does a group with a `syncing` replica or a new epoch.
- *A write in flight when a full replacement joins.* The complete replica cannot tell it from an acknowledged one, so a read returns it. The content before it is then old data, and a salvage without that replica must not return it.
  The group is degraded for all that time, and `--accept-unproven-blocks` returns the earlier content.

**Tests.** `UnreservedWriteTest` fails without the request, and its test of three copies if only the requester rejoins. `RefusedWriteHolderTest`, and `test_full_drive_reads.py` with a node of 1.1.0.
The expected failures are `KnownIssueOfRefusedWrites` and `KnownIssueOfFullHolders`. 5,203 simulator seeds passed, with 139 such rejoins.

# Proved ancestry, and an explicit bootstrap

## Problem

Release 1.1.0 listed eleven ways to lose data or get a wrong answer after lost or restored metadata, and six needless waits. Each earlier fix had added a
predicate for one kind of fork ([diverged-groups.md](diverged-groups.md)). Three defaults caused most of them: an empty store was a new cluster, a replica
was a former one unless a predicate found a fork, and a doubt ended in a salvage.

## Decision

All three are inverted (M2, M6 and R5). Only `cluster bootstrap` creates a cluster. One function, `descends_from`, is false in doubt, and then the replica is kept.
A salvage that would keep no block needs `--accept-total-loss`. The drives also store the keys of HTTP requests, and each shard confirms a revocation.

In the prototype, that removed five predicates, diverged shards and the dispute state: about 590 lines, for 770 new ones. It ran 429,610 simulator seeds together
with two other prototypes, without a fault that forks a group. One of the eight failures was in this code: the unused install below.

## Rejected

| Idea | Counterexample |
|---|---|
| A generation for each forced recovery; missed drives are foreign | Restores, salvages and complete recoveries fork too. One drive can hold a fork and another group's only copy. |
| Epochs as a generation and a number | Every stored version has a 24-bit epoch. |
| A node's epoch counts only if that node wrote in it | One node knows the epoch; another wrote in it and died. |
| Idempotency keys carry the generation | Clients choose them, so existing automation would fail after a recovery. |
| The manager withholds all volume deletions from a shard with a diverged replica | That shard's other groups leak space. It also still describes the volume after a copy has skipped it, so a recovery would serve zeros. |
| Deleting diverged replicas as a flag of `confirm-metadata` | Freeing space then also stated that the metadata is no backup. |

## What the prototype got wrong

| Defect | Found by | Fix |
|---|---|---|
| A volume deletion erased diverged replicas, also through the deletions that a recovery reads | A directed test | The target skips them, and lists them in the volume's descriptor before it erases the rest. A recovery restores the volume only from listed replicas. |
| A node's later epoch counted against a confirmation for only one term | Review | The group record stores the confirmation and the epoch until the next activation. |
| A false `confirm-metadata` or `confirm-drives` forked groups without a gap, so the later writes looked like an ancestor | Review | Each such statement skips epochs or starts a branch. |
| Only a member of the active epoch could prove an install unused | Seed 75077732 of the prototype. Epoch 4 named a dead drive and a new member, which stayed up and was lost after the recovery. | An install stores its incarnation, so any drive with a witness proves it. Every reported install needs a proof, not only the last. |
| An unused install made any record with its number an ancestor | Review | The fork lists before it must match too. |
| Each new term blocked attachments again for replicas that an operator had given up | Review | The group record lists them. |
| After `--set-aside`, a volume of the other history read as zeros, that history's attachments kept writing, and copies skipped the blocks of its resize | Review | Such a volume is unknown, diverged replicas stop serving, the attachments are fenced, and groups that only that history uses are kept whole. |
| A group was accepted on an image, and its mirror returned with later writes of the same epoch. Its record was an ancestor. | A tester, which is a model | An `in_sync` replica that missed the branch after a recovery has diverged. `confirm-drives` starts no branch yet: every late target after a power loss would diverge, until the replicas' blocks can be compared. |
| A forced recovery on the rejected history alone trusted it. Set-aside replicas acknowledged writes just after the command. An HTTP retry undid a later choice. | The same tester | The target list marks the diverged epochs. The command is refused while those replicas serve an attachment, and the drives store its key. |
| A new voter got only the last 512 of 8,192 keys | Review | It gets all: at most 64 KiB for each target and term. |

The first guess for the seed was the drive clone that preceded the install. The registrations in the trace showed that the clone had no part in it.

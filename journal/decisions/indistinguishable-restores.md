# Restores that look like a power loss

Testers, which are models, and the simulator found these cases. A model wrote the arguments, and [another checked them](../checks/exemption-review.md).

## What is proved

Each row has a faulty and a harmless history. They leave every drive, counter, record and process that the manager can reach in the same
state, so no rule can treat them differently.

| Faulty history | Harmless history | Expected failure |
|---|---|---|
| A write is acknowledged, and its node ends. All its replicas reboot with images from before it, which are no older than the metadata. | They lose power before the write is sent. | `test_restored_mirrors_without_witnesses_return_no_old_data` |
| The metadata and all targets that it lists are restored to one moment. Newer targets are absent, and no node runs. | The site loses power before those targets are added. | `test_restored_metadata_with_all_its_targets_returns_no_old_data` |
| Exact clones of all members have the addresses and hardware ids of their originals, which are partitioned off with their nodes. | The originals reboot. | `KnownIssueOfClones` |

The proof has one premise: the harmless history must serve without an operator, even if no node runs. A rule that serves there also serves in
the faulty history, so neither an error nor a wait can close a row.

Recording more beforehand cannot close one either. Each place for a record is of one of three kinds:

| Place | Why it fails |
|---|---|
| The restored or cloned machines | The record is restored or cloned with them. |
| A node, or a target that the restored metadata does not list | The faulty history has it switched off. A wait for it contradicts the premise, because in the harmless history it may be off or may not exist. |
| A further server that every start requires | It narrows the row to restores that include that server. For the first row it would have to store each write's commit before the acknowledgement. |

Nothing is proved about the time after new evidence arrives. If the newer targets of the second row return, the manager stops leading, and
[their data is kept](../defects/recovery.md#a-recovery-preferred-restored-data-to-that-of-the-newer-targets).

## What is a choice

That does not prove that old data is unavoidable: a wait for `confirm-drives` would be safe in both histories. It proves that two promises
cannot both hold there:

- No acknowledged write is lost.
- A power loss from which all replicas return needs no operator.

Twinblock keeps the second. Release 1.0.0 made it, every site meets a power loss, and the faulty histories need an operator who restores or
clones every copy. The opposite choice is small: remove the merge of all members from E6, and the registration of all targets from M2.

A former replica can have such a write from its first attempt. The members [wait for it](../defects/restored-members-ignored-a-late-former-replica.md) for 60 s.
If it returns later, they have served the old data.

One restored mirror beside another whose last commit is corrupt equals a power loss only [without a watermark](../defects/recovery.md#a-restored-mirror-disproved-a-write-that-was-corrupt-on-the-other).

## What separates the other cases

A plain power loss leaves none of this evidence, so each wait costs it nothing.

| Evidence | Result | Test |
|---|---|---|
| An attached node has seen commits that every member lacks. | The group waits for `confirm-drives`. Before, only that attachment refused it (C5). This also exposes clones whose originals have served a write to a node that reaches the manager. | `test_rebooted_mirrors_wait_only_if_all_lack_a_commit_that_a_node_has_seen` |
| A node knows a later epoch than the metadata, and a member has rebooted. | The same. A seal does not count, because it is restored with the metadata. | `test_targets_that_were_restored_with_the_metadata_wait_if_a_node_knows_a_later_epoch` |
| The images of a majority, or of one of two targets, are older than the metadata. | The [leader waits](../defects/operations.md#restored-metadata-and-a-rolled-back-replica-undid-a-value-that-was-read). | `FormerReplicaWaitsIfAMajorityIsRolledBackWithTheMetadata` |

The manager asks the nodes only before a merge without a witness, so there is no steady traffic. A node's claim never marks a replica as
rolled back: a false one could otherwise lead to a salvage. After a reboot of all targets, a new leader gives the nodes up to 2.5 s to
connect, and a merge waits up to 2 s for their answers.

| Rejected evidence | Reason |
|---|---|
| The manager's old connection to an original is still open. | A rebooted host has not closed it either. |
| Probes by the originals' other mirrors | Those that the manager reaches find the clones at the same addresses. |
| A lease that stops the originals | It needs a clock (G6), and stops IO while the managers are down (G7). |
| Commit counters on a second medium | It adds a sync to each commit, and a machine's image contains both. |

## A clean stop with one absent target

Here the system waits, and the harmless history pays. Three targets stop cleanly, and two return after a reboot. In the faulty history the
site ran again, the third target took part in acknowledged writes, and then the metadata and the other two were restored to the clean stop. The seals
match in both. Unlike above, the metadata lists a target that could settle the question, so the leader waits for it or for `confirm-drives`.
To serve would return old data in the faulty history, and any record of the clean stop on the two targets or in the metadata is part of the
restored images. The premise above does not apply, because not all replicas have returned.
`test_cleanly_stopped_site_serves_after_a_reboot_without_one_target` shows the wait.

# Restores that look like a power loss

These cases stay open. Each row gives a faulty history and a harmless one that leave every reachable drive, counter and record equal. No
rule can treat them differently, so an error or a wait in the first also hits the second. A model wrote these arguments, and another checked them. They do not show that no fix exists: except in the third row, a wait for
`confirm-drives` would serve, at the cost of an operator after a site power loss. Testers, which are models, and the simulator found the cases.

Recording more beforehand narrows these cases, but cannot exclude a restore that includes the new record. A record on these drives or in the metadata is restored with them. A witness on another machine
would have to be durable before each acknowledgement, which makes it one more copy, and the case then includes that copy.

| Faulty history | Harmless history | Why the harmless one serves today | Expected failure |
|---|---|---|---|
| A write is acknowledged. All its replicas reboot with images from before it. | They lose power before the write is sent. | A power loss from which all replicas return needs no operator. | `test_restored_mirrors_without_witnesses_return_no_old_data` |
| The same, but a former replica has the write, unsettled, from its first attempt. | The client dies before it resends the write, and the members lose power. | The same. To adopt the write could break a reported fence, or replace a later partial write. | `test_write_that_only_a_former_replica_has_kept_is_not_replaced_by_old_data` |
| After a site power loss one mirror is lost, and the other's last log header is zeroed. | The power fails before that header is written. | The operator's confirmation is true in both, and is the only way to end the wait. | `test_truthful_confirmation_after_a_zeroed_commit_returns_no_old_data` |
| The metadata and all targets that it lists are restored, and newer targets are absent. | The site loses power before those targets are added. | All listed targets have returned. | `test_restored_metadata_with_all_its_targets_returns_no_old_data` |
| Clones of all members run at the addresses of their partitioned originals, with their hardware ids. | The originals reboot. | All replicas have returned. A lease would stop the originals, but also all IO while the managers are down. | `KnownIssueOfClones` |

Two rows are weaker than the others. In the second, the group could fail reads of just the blocks that a former replica holds unsettled. That
needs a comparison with former replicas before a merge ends, and an operator after some plain power losses. In the third, a second copy of the header and entries in the same write would keep the commit. Neither was built.

## A clean stop with one absent target

Here the system waits, and the harmless history pays. Three targets stop cleanly, and two return after a reboot. In the faulty history the
site ran again, the third target took part in acknowledged writes, and then the metadata and the other two were restored to the clean stop. The seals
match in both. The third target could settle the question, so the leader waits for it or for `confirm-drives`.
`test_cleanly_stopped_site_serves_after_a_reboot_without_one_target` shows the wait.

## A very slow or full etcd

A failover must be committed before it takes effect, and an etcd that is over its quota, or cannot keep a leader of its own, commits nothing.
While that lasts, a manager that kept its term could do no more than one that has lost it. This does not cover an etcd that commits
slowly, where the manager's own timeouts end the term, or a quota alarm that the manager could clear. Groups that need no change keep serving.
`test_leader_stays_and_fails_a_target_over_with_10_s_per_etcd_sync` shows it.

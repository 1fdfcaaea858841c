# Journal

Why Twinblock is as it is. Unlike the manual, an entry describes the code of its time.

## Decisions

One file for each design decision, with its options, figures and failed attempts.

- [16 KiB pages are not promised to be atomic](decisions/atomic-pages.md)
- [Block locks under contention](decisions/block-locks.md)
- [Per-block versions in place of locks and dirty bits](decisions/block-versions.md)
- [Which wrong answers no implementation can avoid](decisions/boundaries.md)
- [Bounded pairing](decisions/bounded-pairing.md)
- [Connections, timeouts and pauses in the client](decisions/client-connections.md)
- [The client as a witness, and data protocol 2](decisions/client-witness.md)
- [Clones of a whole target, and what a metadata loss forgot](decisions/cloned-targets.md)
- [Administrative commands without io_uring](decisions/commands-without-io-uring.md)
- [The cost of a change in the control plane](decisions/control-plane-cost.md)
- [Paced checkpoints and deferred extents](decisions/deferred-extents.md)
- [Latency at the deployment's shape](decisions/deployment-latency.md)
- [The tail of B4, and the last bottleneck of B3](decisions/deployment-tail.md)
- [Data goes straight to a free slot](decisions/direct-slots.md)
- [Drives that returned after a forced recovery and a salvage replaced newer writes](decisions/diverged-groups.md)
- [Cancelling IO on a hung drive](decisions/drive-cancellation.md)
- [A drive's lease does not expire](decisions/drive-leases.md)
- [Replacing a drive in a running target](decisions/drive-reload.md)
- [Background work of a target](decisions/drive-scheduler.md)
- [Encryption at rest](decisions/encryption-at-rest.md)
- [Leader election and commits on etcd](decisions/etcd-election.md)
- [Exhaustive model](decisions/exhaustive-model.md)
- [The stall of a failover at the deployment's load](decisions/failover-latency.md)
- [Failure detection](decisions/failure-detection.md)
- [A mirror that was absent at a confirmation is kept](decisions/false-confirmations.md)
- [Fetch-and-add for shared logs](decisions/fetch-and-add.md)
- [Restarting the node daemon under a kernel that retries](decisions/front-end-restarts.md)
- [Speed of the socket front ends](decisions/front-end-speed.md)
- [Testing the front ends](decisions/front-end-tests.md)
- [Fences on a full drive](decisions/full-drive-fences.md)
- [Merges into a full drive, and other recoveries that never ended](decisions/full-drive-merges.md)
- [Benchmarks at full size](decisions/full-size-benchmarks.md)
- [History checker](decisions/history-checker.md)
- [Reissued ids and mixed histories](decisions/ids-and-mixed-histories.md)
- [Restores that look like a power loss](decisions/indistinguishable-restores.md)
- [IO submission](decisions/io-submission.md)
- [IO timeouts beyond 10 s](decisions/io-timeout.md)
- [Large reads](decisions/large-reads.md)
- [The order of large requests](decisions/large-request-order.md)
- [Manager state and leader failover](decisions/leader-failover.md)
- [Digests come from the map's leaves](decisions/leaf-digests.md)
- [Extending the library's API](decisions/library-api.md)
- [Fork and exit in the library](decisions/library-lifetime.md)
- [The library on patterns other than the main job](decisions/library-patterns.md)
- [Several queues for one attachment](decisions/library-queues.md)
- [Revoking the block lock of a stopped node](decisions/lock-revocation.md)
- [Limits that a cluster reaches with time](decisions/long-running-clusters.md)
- [Blocks that no replica can prove current](decisions/lost-blocks.md)
- [Restoring lost blocks from the page of any mirror](decisions/lost-pages.md)
- [Proved ancestry, and an explicit bootstrap](decisions/metadata-ancestry.md)
- [Keeping old metadata from leading](decisions/metadata-quorum.md)
- [Nodes that recover without an administrator](decisions/node-recovery.md)
- [A small commit can take one round trip](decisions/one-round-trip.md)
- [Local processes, remote restarts and the HTTP API](decisions/operations-interfaces.md)
- [One status for every interface](decisions/operator-status.md)
- [Overload](decisions/overload.md)
- [Discards to the device are merged and paced](decisions/paced-discards.md)
- [Classifying a peer once](decisions/peer-classification.md)
- [Placement](decisions/placement.md)
- [A salvage that destroys nothing](decisions/preserved-versions.md)
- [Which unsettled writes a salvage may keep](decisions/received-versions.md)
- [Encrypting and checksumming a block](decisions/record-encryption.md)
- [Recorded deletions and the owner of the metadata](decisions/recorded-deletions.md)
- [Comparing and throttling in the copy](decisions/recovery-copy.md)
- [Storms that feed themselves](decisions/request-storms.md)
- [Resends and new writes that cannot be told apart](decisions/resend-evidence.md)
- [Resent commands and late attach requests](decisions/resent-commands.md)
- [Failed and resent writes in the front ends](decisions/resent-writes.md)
- [What a restarted replica may claim](decisions/restart-witnesses.md)
- [Refusing a revoked manager from the start](decisions/revocations.md)
- [Restricted roles, and declared volumes](decisions/roles-and-declared-volumes.md)
- [Safe defaults, and checks that can fail](decisions/safe-defaults.md)
- [Running the full deployment](decisions/scale-test.md)
- [A log of self-describing sectors, with ordered commits](decisions/sector-log.md)
- [Shared writes: token round, seal or one round trip](decisions/shared-writes.md)
- [Logs, DNS and peers that do not read](decisions/side-channels.md)
- [The front ends in the simulator](decisions/simulated-front-ends.md)
- [Checking the recovery invariants in the simulator](decisions/simulated-invariants.md)
- [A simulator oracle without exemptions](decisions/simulator-oracle.md)
- [Cluster simulator](decisions/simulator.md)
- [Records of one write unit are an option](decisions/single-unit-records.md)
- [An optional wait after a site reboot](decisions/site-reboot-confirmation.md)
- [Slow requests](decisions/slow-requests.md)
- [Slow targets and partial partitions](decisions/slow-targets.md)
- [Space with overcommit](decisions/space.md)
- [Store layout](decisions/store-layout.md)
- [One mutation path in the store](decisions/store-mutation-path.md)
- [Store write path and background work](decisions/store-write-path.md)
- [Stripe width and affinity](decisions/stripe-width.md)
- [Live upgrades from the previous release only](decisions/supported-upgrades.md)
- [Admission, gates and flow control in the target](decisions/target-admission.md)
- [The duration of `scripts/test`](decisions/test-duration.md)
- [Damaged last commits and unreadable blocks](decisions/torn-blocks.md)
- [Replica trust as one pure function](decisions/trust-decision.md)
- [Rename and undelete](decisions/undelete.md)
- [Lost commits, old metadata and other undetectable faults](decisions/undetectable-faults.md)
- [Version lists and received versions in drive format 3](decisions/version-lists.md)
- [Volumes and resizes that only one history has](decisions/volumes-of-one-history.md)
- [Waiting and batching](decisions/waiting-and-batching.md)
- [Where a write spends its time](decisions/write-path-profile.md)

## Defects

One file for each component, and one section for each defect: symptom, cause, fix and test.

- [Defects: the client and the library](defects/client.md)
- [Defects: front ends and the node daemon](defects/front-end.md)
- [Defects: placement and failure detection](defects/manager.md)
- [Defects: metadata and elections](defects/metadata.md)
- [Defects: commands, the API and configuration](defects/operations.md)
- [Defects: addresses, resource limits and etcd](defects/platform.md)
- [Defects: rejoin, repair and salvage](defects/recovery.md)
- [Defects: the block store](defects/store.md)
- [Defects: the target and its drives](defects/target.md)
- [Defects: the test tools](defects/tests.md)

## Checks

Reviews, simulator searches and measurements, with what they found.

- [Review of the checks that changed for 1.2.0](checks/changed-checks-1.2.0.md)
- [Review of the checks that changed with the sector log](checks/changed-checks-sector-log.md)
- [Independent check of direct slots, lock revocation and unmerged snapshots](checks/direct-slots-and-snapshots.md)
- [Eight million writes per second on separate machines](checks/eight-million-writes.md)
- [Review of the checks' exemptions](checks/exemption-review.md)
- [The search for a clean million seeds](checks/failing-seeds.md)
- [Independent check of drive format 3, salvage and the upgrade from 1.1.0](checks/format-3-and-salvage.md)
- [Independent check](checks/independent-check.md)
- [The known losses of release 1.1.0, and their tests](checks/losses-of-1.1.0.md)
- [The manual, followed by a new reader](checks/manual-by-a-new-reader.md)
- [Check of the metadata, resend and lease rules](checks/metadata-and-resends.md)
- [Recovery rules on real processes](checks/recovery-rules-on-real-processes.md)
- [Independent check of release 1.2.0](checks/release-1.2.0.md)
- [How release 1.0.0 was measured](checks/release-measurements.md)
- [Review of the first release](checks/release-review.md)

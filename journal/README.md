# Journal

Why Twinblock is as it is. Unlike the manual, an entry describes the code of its time.

## Decisions

One file for each design decision, with its options, figures and failed attempts.

- [16 KiB pages are not promised to be atomic](decisions/atomic-pages.md)
- [The backup stream has chained checksums](decisions/backup-stream.md)
- [Balanced pairing](decisions/balanced-pairing.md)
- [Block locks under contention](decisions/block-locks.md)
- [Per-block versions in place of locks and dirty bits](decisions/block-versions.md)
- [Which wrong answers no implementation can avoid](decisions/boundaries.md)
- [Bounded pairing](decisions/bounded-pairing.md)
- [Connections, timeouts and pauses in the client](decisions/client-connections.md)
- [The client as a witness, and data protocol 2](decisions/client-witness.md)
- [Clones of a whole target, and what a metadata loss forgot](decisions/cloned-targets.md)
- [Administrative commands without io_uring](decisions/commands-without-io-uring.md)
- [The cost of a change in the control plane](decisions/control-plane-cost.md)
- [No eviction for a copy](decisions/copies-and-evictions.md)
- [Paced checkpoints and deferred extents](decisions/deferred-extents.md)
- [Latency at the deployment's shape](decisions/deployment-latency.md)
- [The tail of B4, and the last bottleneck of B3](decisions/deployment-tail.md)
- [Data goes straight to a free slot](decisions/direct-slots.md)
- [Drives that returned after a forced recovery and a salvage replaced newer writes](decisions/diverged-groups.md)
- [Cancelling IO on a hung drive](decisions/drive-cancellation.md)
- [The target erases a drained drive before its removal](decisions/drive-erasure.md)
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
- [A layer is a range of segment indexes](decisions/layers.md)
- [Manager state and leader failover](decisions/leader-failover.md)
- [Digests come from the map's leaves](decisions/leaf-digests.md)
- [Extending the library's API](decisions/library-api.md)
- [Fork and exit in the library](decisions/library-lifetime.md)
- [The library on patterns other than the main job](decisions/library-patterns.md)
- [Several queues for one attachment](decisions/library-queues.md)
- [The link's window](decisions/link-window.md)
- [A simulation of skewed load](decisions/load-simulation.md)
- [Revoking the block lock of a stopped node](decisions/lock-revocation.md)
- [Limits that a cluster reaches with time](decisions/long-running-clusters.md)
- [Blocks that no replica can prove current](decisions/lost-blocks.md)
- [Restoring lost blocks from the page of any mirror](decisions/lost-pages.md)
- [Proved ancestry, and an explicit bootstrap](decisions/metadata-ancestry.md)
- [Keeping old metadata from leading](decisions/metadata-quorum.md)
- [The share of new hardware](decisions/new-hardware.md)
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
- [The shard's scheduler](decisions/shard-scheduler.md)
- [Shared writes: token round, seal or one round trip](decisions/shared-writes.md)
- [Short cuts of the network, and new targets](decisions/short-cuts.md)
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
- [Unity batches, and the schedule of CI on 8 cores](decisions/unity-batches.md)
- [Version lists and received versions in drive format 3](decisions/version-lists.md)
- [Volumes and resizes that only one history has](decisions/volumes-of-one-history.md)
- [Waiting and batching](decisions/waiting-and-batching.md)
- [Pausing all writers for a snapshot](decisions/write-holds.md)
- [Where a write spends its time](decisions/write-path-profile.md)

## Defects

One file for each defect, or for a component with its earlier defects: symptom, cause, fix and test.

- [An NVMe Preempt ran after its host had abandoned it](defects/abandoned-preempt-ran-late.md)
- [An acceptance skipped an acknowledged write that it had](defects/acceptance-skipped-resent-write.md)
- [An accepted drain stayed blocked](defects/accepted-drain-stayed-blocked.md)
- [An addition that had timed out changed a later write](defects/addition-after-error.md)
- [An addition took effect after its fence](defects/addition-after-fence.md)
- [An addition took effect after its node was preempted](defects/addition-after-preemption.md)
- [An addition that followed a write of its counter was lost](defects/addition-after-reset.md)
- [Combining additions livelocked on a healthy cluster](defects/addition-livelock.md)
- [`drive add A B` could not be repeated after B had failed](defects/addition-of-several-drives-could-not-be-repeated.md)
- [A planned layout change made additions add twice](defects/addition-repeated-by-epoch-change.md)
- [Steady additions never succeeded again after an outage](defects/additions-after-outage.md)
- [The upgrade of the targets made the additions of 1.2.0 nodes time out](defects/additions-of-previous-nodes.md)
- [The advice for a revoked reader would have granted write access](defects/advice-for-a-revoked-reader-granted-write-access.md)
- [The API answered 500 during an upgrade](defects/api-answers-500-during-upgrade.md)
- [The HTTP API refused a credential from a workstation whose clock was ahead](defects/api-refused-credential-from-a-clock-ahead.md)
- [`volume apply` ignored labels that differed only at a comma](defects/apply-ignored-a-split-label.md)
- [An assumed pause ended a controller that had connected after it](defects/assumed-pause-ended-a-later-controller.md)
- [`attach --wait` of a large volume stalled the daemon](defects/attach-with-wait-of-a-large-volume-stalled-the-daemon.md)
- [An attachment accepted a restored cluster after a move of its replicas](defects/attachment-accepted-restore-after-move.md)
- [An attachment refused its intact group after an unused epoch (open)](defects/attachment-refused-a-group-after-an-unused-epoch.md)
- [An automatic salvage erased the history of the absent mirror](defects/automatic-salvage-erased-mirror-history.md)
- [The loss of a mirror needed an operator after two evictions](defects/automatic-salvage-ignored-former-successor.md)
- [The loss of a mirror needed an operator after an evicted replica had rejoined](defects/automatic-salvage-ignored-rejoined-replica.md)
- [A stuck automatic salvage ignored the returned mirror](defects/automatic-salvage-ignored-returned-mirror.md)
- [A move off a nearly full drive needed an operator after one fault](defects/automatic-salvage-refused-full-drive.md)
- [An automatic salvage waited for an operator although the complete replica had returned](defects/automatic-salvage-stopped-at-a-disproved-write.md)
- [Small block status requests stalled the reads of other groups](defects/block-status-stalled-reads-of-other-groups.md)
- [A blocked rebuild did not continue on a new drive of the same target](defects/blocked-rebuild-ignored-a-new-drive.md)
- [A rebuild without a majority was shown as running](defects/blocked-rebuild-shown-as-running.md)
- [A node that booted during an outage never mounted its volume](defects/boot-during-an-outage-never-mounted-the-volume.md)
- [Each cycle of create, `--copies 3` and delete added groups permanently](defects/changed-copy-counts-added-groups.md)
- [The chosen history got the volume record of the other](defects/chosen-history-got-the-record-of-the-other.md)
- [Defects: the client and the library](defects/client.md)
- [NVMe writes to healthy groups waited for an unavailable one](defects/clock-query-waited-for-an-unavailable-group.md)
- [Two commit options returned old data where the defaults did not](defects/commit-options-returned-old-data.md)
- [Concurrent requests were granted more third copies than fit](defects/concurrent-third-copies-exceeded-the-pool.md)
- [An open connection outlived the expiry of its credential](defects/connection-outlived-its-credential.md)
- [Copies of encrypted drives were not detected as clones](defects/copies-of-encrypted-drives-were-not-detected.md)
- [A corrupt reply of the manager counted as a refusal](defects/corrupt-reply-counted-as-a-refusal.md)
- [A crash of the daemon during a shutdown lost unsynced files](defects/crash-during-a-shutdown-lost-unsynced-files.md)
- [A crash during a stalled attach blocked the detach](defects/crash-during-a-stalled-attach-blocked-the-detach.md)
- [A crash in a checkpoint made the store overwrite acknowledged blocks](defects/crash-in-a-checkpoint-overwrote-acknowledged-blocks.md)
- [A crash lost the audit entry of an acknowledged change](defects/crash-lost-the-audit-entry-of-an-acknowledged-change.md)
- [Nodes and targets died on a processor without PCLMULQDQ](defects/crc64-without-pclmulqdq.md)
- [A damaged map page lost writes that the `syncing` replica had](defects/damaged-page-lost-writes-of-the-replacement.md)
- [A damaged watermark let a restored mirror undo an acknowledged write](defects/damaged-watermark-lets-a-restored-mirror-undo-a-write.md)
- [The dashboard's two-minute peak covered only the time since the page opened](defects/dashboard-peak-claims-two-minutes.md)
- [The page of a dead target listed no volume](defects/dead-target-lists-no-volume.md)
- [A defective sector for lease requests made a rebooted target refuse its drive](defects/defective-lease-sector-refused-a-drive.md)
- [A detach after a rename aborted the daemon](defects/detach-after-a-rename-aborted-the-daemon.md)
- [A detach deadlocked behind a request of the caller's own queue](defects/detach-behind-queue.md)
- [A device without a hardware id was encrypted, although `drive unlock` cannot tell it from a copy](defects/device-without-an-id-was-encrypted.md)
- [A displaced replica was deleted although it had a block that was found damaged afterwards](defects/displaced-replica-deleted-before-later-damage.md)
- [A displaced replica was deleted if one damaged block replaced another](defects/displaced-replica-missed-an-exchanged-block.md)
- [A drain was refused in a mostly empty pool with one target in a second rack](defects/drain-refused-beside-a-small-rack.md)
- [A drain that found a damaged last copy waited without end](defects/drain-that-found-damage-never-ended.md)
- [A drive that fails every IO was reported as hung](defects/drive-that-fails-every-io-was-reported-as-hung.md)
- [The drop of a fenced, refused write depended on the full replica](defects/drop-of-a-fenced-write-needed-its-source.md)
- [A leader of release 1.2.0 purged a recovered deletion](defects/earlier-leader-purged-a-recovered-deletion.md)
- [An encrypted drive stayed failed after it had reconnected](defects/encrypted-drive-stayed-failed-after-a-reconnect.md)
- [An encrypted replacement refused equal paths](defects/encrypted-replacement-refused-equal-paths.md)
- [An encrypted replacement skipped the new drive](defects/encrypted-replacement-skipped-the-new-drive.md)
- [An encrypting format found its device busy](defects/encrypting-format-found-its-device-busy.md)
- [An encrypting format left the old plain text](defects/encrypting-format-left-plain-text.md)
- [An encrypting format refused ordinary devices](defects/encrypting-format-refused-ordinary-devices.md)
- [Every program died in its first handshake if the kernel had disabled AVX](defects/encryption-without-avx.md)
- [An epoch change after a probation ended the automatic salvage](defects/epoch-change-ended-handover.md)
- [Equal resends timed out behind each other](defects/equal-resends-timed-out-behind-each-other.md)
- [`replace-etcd-member` refused a corrected peer URL](defects/etcd-replacement-refused-a-corrected-peer-url.md)
- [The replacement of an etcd member removed a running one](defects/etcd-replacement-removed-a-running-member.md)
- [The replacement of an etcd member removed a running one whose read had timed out](defects/etcd-replacement-removed-a-slow-member.md)
- [A standby under an exclusive-access reservation refused its intact volume](defects/excluded-standby-refused-intact-volume.md)
- [`--exec` for a stopped target cancelled its planned stop](defects/exec-for-a-stopped-target-cancelled-its-stop.md)
- [The exit of a libnbd proxy confirmed replies that it had never read](defects/exit-of-a-libnbd-proxy-confirmed-unread-replies.md)
- [Refusals of an expired credential were not audited](defects/expired-credential-not-audited.md)
- [An export that was upgraded by a crash lost its name at a power loss](defects/export-upgraded-by-a-crash-lost-its-name.md)
- [A failed export reached no problem or alert](defects/failed-export-reached-no-problem-or-alert.md)
- [A fenced NBD client wrote again after a rename and a planned restart](defects/fenced-client-wrote-after-a-rename-and-a-restart.md)
- [The test of the shard balance failed in one of 13 runs](defects/flaky-shard-balance-test.md)
- [A forced format erased a serving encrypted drive](defects/forced-format-erased-a-serving-encrypted-drive.md)
- [A forced format erased the last copy of an unknown volume](defects/forced-format-erased-an-unknown-volume.md)
- [A forced format missed an encrypted drive whose header it misread](defects/forced-format-missed-a-drive-with-a-misread-luks-header.md)
- [A forced metadata recovery failed and hid its reply](defects/forced-recovery-hid-its-reply.md)
- [A forced recovery lost a change that a group had missed](defects/forced-recovery-lost-a-change-that-a-group-had-missed.md)
- [Blocks were listed as lost although a former replica behind a failed link had them](defects/former-replica-behind-a-failed-link-repaired-nothing.md)
- [A former replica forgot the record of an epoch with one replica](defects/former-replica-forgot-the-last-record.md)
- [Defects: front ends and the node daemon](defects/front-end.md)
- [Full mirrors waited for each other's settles](defects/full-mirrors-waited-for-each-others-settles.md)
- [Full mirrors were healthy although blocks had one copy](defects/full-mirrors-were-healthy-with-one-copy.md)
- [A rejoin on a full file system stayed blocked beside a drive with space](defects/full-rejoin-ignored-former-replacement.md)
- [A backlog of handshakes fenced running nodes](defects/handshake-backlog-fenced-running-nodes.md)
- [A write that a planned restart had held kept a record for any data](defects/held-write-kept-a-record-for-any-data.md)
- [The holder of a reservation got a conflict after a daemon crash](defects/holder-got-a-reservation-conflict-after-a-crash.md)
- [A hung disk kept a renumbered encrypted drive locked](defects/hung-disk-kept-a-renumbered-drive-locked.md)
- [A hung encrypted drive blocked the start of its target](defects/hung-encrypted-drive-blocked-the-start-of-its-target.md)
- [An idle attachment was fenced after a cut below its fence timeout](defects/idle-attachment-fenced-after-shorter-cut.md)
- [An idle queue fenced its attachment despite a raised fence timeout](defects/idle-queue-fence-timeout.md)
- [An idle queue used an outdated write window](defects/idle-queue-used-an-outdated-write-window.md)
- [The fence of a metadata recovery failed a valid resend](defects/incomplete-fence-failed-a-resend.md)
- [The repetition of an interrupted encrypting format left plain text](defects/interrupted-encrypting-format-left-plain-text.md)
- [An interrupted format left a small drive unusable](defects/interrupted-format-left-a-small-drive-unusable.md)
- [An interrupted map repair on full drives waited for an operator](defects/interrupted-map-repair-changes-its-destination.md)
- [An interrupted rename did not continue](defects/interrupted-rename-did-not-continue.md)
- [An interrupted `cluster restart` could not be repeated](defects/interrupted-rolling-restart-could-not-be-repeated.md)
- [After a daemon crash, IO had no timeout until a manager answered](defects/io-had-no-timeout-without-a-manager.md)
- [The key of a serving drive was destroyed](defects/key-of-a-serving-drive-was-destroyed.md)
- [A `drive replace --size` that is killed during its format cannot be repeated as typed](defects/killed-drive-replacement-leaves-its-file.md)
- [A discard of a very large shared volume timed out without a fault](defects/large-discard-timed-out.md)
- [Large requests waited for the lock of another block](defects/large-io-behind-block-lock.md)
- [With hundreds of large requests pending, none completed](defects/large-request-backlog.md)
- [A list of volumes above 64 MiB was resent until the timeout](defects/large-volume-list-was-resent-for-ever.md)
- [An encrypted drive that appeared late never opened](defects/late-encrypted-drive-never-opened.md)
- [A late former replica was deleted with the only copy of a write](defects/late-former-replica-was-deleted-with-the-only-copy.md)
- [A late HTTP retry reverted a later change](defects/late-http-retry-reverted-a-later-change.md)
- [A late Keep Alive renewed a controller after a pause of the machine](defects/late-keep-alive-renewed-after-a-hidden-pause.md)
- [libcryptsetup broke the JSON output](defects/libcryptsetup-broke-json-output.md)
- [A libnbd proxy that listened after its connect counted as a direct client](defects/libnbd-proxy-that-listened-late-counted-as-a-client.md)
- [A libnbd proxy that served its client through pipes counted as a direct client](defects/libnbd-proxy-with-pipes-counted-as-a-client.md)
- [A write record of Linux expired while its host was away](defects/linux-record-expired-while-its-host-was-away.md)
- [A move within a target of release 1.1.0 gave up a copy that it could not recover](defects/local-move-on-earlier-release.md)
- [A move within a target removed the only data of omitted blocks](defects/local-move-removed-only-data.md)
- [A local `cluster restart` ended the etcd quorum beside a learner](defects/local-restart-ended-the-etcd-quorum-beside-a-learner.md)
- [A write under a block lock waits for space until its healthy node is fenced](defects/locked-write-waits-for-space-until-its-node-is-fenced.md)
- [An old NBD client reached a new export after the loss of the daemon's state and the metadata](defects/lost-state-and-metadata-let-an-old-client-write.md)
- [After the loss of a daemon's files, an old NBD client reached the new export](defects/lost-state-directory-let-an-old-client-write.md)
- [A lower copy count deleted the only intact copy of some blocks](defects/lower-copy-count-deleted-only-copy.md)
- [A lower copy count could drop the only preserved version of a lost block](defects/lower-copy-count-dropped-preserved-versions.md)
- [A lower fence timeout fenced a silent node](defects/lower-fence-timeout-fenced-a-silent-node.md)
- [A manager crash during the bootstrap left the cluster unavailable](defects/manager-crash-during-the-bootstrap-left-the-cluster-unavailable.md)
- [Defects: placement and failure detection](defects/manager.md)
- [A map repair lost intact blocks after the reboot of a replacement](defects/map-repair-ignored-a-rebooted-replacement.md)
- [A cut of most nodes fenced them before contact returned](defects/mass-silence-fenced-before-contact-returned.md)
- [Mirrors that restarted while their link was down merged for ever](defects/merge-of-disconnected-mirrors-never-ended.md)
- [A merge omitted a confirmed replacement, and the map repair then lost its blocks](defects/merge-omitted-a-confirmed-replacement.md)
- [The merge of full mirrors waited for discards that were never acknowledged](defects/merge-waits-for-unacknowledged-discards.md)
- [A merged partial write did not wait for its guard](defects/merged-partial-write-skipped-its-guard.md)
- [Defects: metadata and elections](defects/metadata.md)
- [A missed replica without a write counted as a second history (open)](defects/missed-replica-without-a-write-needed-a-choice.md)
- [A mistyped address discarded the dashboard's token](defects/mistyped-address-discards-token.md)
- [A move dropped its healthy source after the mirror's eviction](defects/move-dropped-source-beside-evicted-mirror.md)
- [A move put all three copies of a group in one of two racks](defects/move-put-three-copies-in-one-rack.md)
- [The move of a group with omitted data restarted forever](defects/move-with-omitted-data-restarts.md)
- [Replicas that had moved within their targets looked rolled back](defects/moved-replicas-looked-rolled-back.md)
- [A target that had moved to another machine ended remote NVMe controllers](defects/moved-target-ended-nvme-controllers.md)
- [`nbd-client -nonetlink` counted as nbdkit after the upgrade from 1.1.0](defects/nbd-client-without-netlink-counted-as-nbdkit.md)
- [A crash during an `nbd-device` resize stalled the other devices on a later kernel](defects/nbd-resize-assumed-that-later-kernels-are-safe.md)
- [The new clock of a restarted target hid a pause, or was taken for one](defects/new-clock-of-a-target-hid-or-faked-a-pause.md)
- [A new request failed early while a manager was late after a planned restart](defects/new-request-failed-early-while-a-manager-was-late.md)
- [A new NBD request inherited the wait of a write that a planned restart had held](defects/new-request-inherited-the-wait-of-a-held-write.md)
- [New volumes got both copies in one rack after the other rack's outage](defects/new-volume-in-one-rack.md)
- [New volumes saturate an empty target (open)](defects/new-volumes-saturate-an-empty-target.md)
- [No lock was revoked for 10 s after a pause of the manager](defects/no-lock-revocation-after-a-manager-pause.md)
- [The fence of a node skipped retained volumes](defects/node-fence-skipped-retained-volumes.md)
- [The bytes of a node's record made simulated runs differ](defects/node-record-made-simulated-runs-differ.md)
- [A daemon did not store its NBD names again after a metadata recovery](defects/node-record-was-not-restored-after-a-recovery.md)
- [A reconnect of Linux NVMe during an outage fails its resends](defects/nvme-reconnect-in-an-outage-fails-its-resends.md)
- [An NVMe write started after its controller had expired in a pause of the daemon's machine](defects/nvme-write-started-after-a-pause-of-the-machine.md)
- [One repair lost the content below other fenced writes](defects/one-repair-lost-the-content-below-other-fenced-writes.md)
- [The OpenAPI document referred to a schema that it lacked](defects/openapi-reference-without-schema.md)
- [Defects: commands, the API and configuration](defects/operations.md)
- [A restarted target did not rejoin the groups of a thin volume](defects/original-of-thin-volume-did-not-rejoin.md)
- [Overlapping restarts of two containers lost the empty NBD name](defects/overlapping-restarts-of-two-containers-lost-the-empty-name.md)
- [A reservation command that four later ones overtook ran twice](defects/overtaken-reservation-command-ran-twice.md)
- [Overwrites failed once new data had filled the file system under a sparse drive](defects/overwrites-fail-on-a-full-file-system.md)
- [The package's removal was accepted whenever the daemon did not answer](defects/package-removal-ignored-a-daemon-that-did-not-answer.md)
- [Without systemd, the package's removal was accepted during a restart of the daemon](defects/package-removal-ignored-a-restart-without-systemd.md)
- [The package's removal took the devices from under mounted file systems](defects/package-removal-took-devices-from-mounted-file-systems.md)
- [A revocation by name missed a credential that was issued after a short write](defects/partial-line-of-issued-credentials.md)
- [A remote NVMe host could not take over a reserved exclusive volume](defects/pause-check-needed-write-access.md)
- [A pause of the daemon's machine together with the targets was hidden](defects/pause-with-the-targets-was-hidden.md)
- [After a planned restart, later replies confirmed an unread one](defects/planned-restart-confirmed-an-unread-reply.md)
- [A planned restart forgot the writes that a relay may forward late](defects/planned-restart-forgot-overtaken-writes.md)
- [A planned stop ended the majority beside two dead targets](defects/planned-stop-ended-the-majority-beside-dead-targets.md)
- [Defects: addresses, resource limits and etcd](defects/platform.md)
- [A poweroff during a reload or a start of the daemon did not unmount](defects/poweroff-during-a-reload-did-not-unmount.md)
- [A clean poweroff lost the recent files of a mounted volume](defects/poweroff-lost-the-files-of-a-mounted-volume.md)
- [A preempted node's write landed while a manager was late](defects/preempted-write-landed-while-a-manager-was-late.md)
- [A probation copied all groups of a target to one of its drives](defects/probation-copied-groups-to-one-drive.md)
- [An update protected a volume that was then purged](defects/protected-volume-was-purged.md)
- [A provisioner could remove the protection of a volume](defects/provisioner-could-remove-a-protection.md)
- [A queue's write outlasted the detach during an outage](defects/queue-write-outlasts-detach.md)
- [The queued write of a dead host reaches a moved device](defects/queued-write-reached-a-moved-device.md)
- [A read of a refused overwrite made a salvage lose its blocks](defects/read-of-refused-write-spoils-a-salvage.md)
- [A dry run of a rebalance crashed every manager](defects/rebalance-dry-run-crashed-managers.md)
- [A rebalance left full drives without space (open)](defects/rebalance-left-full-drives-without-space.md)
- [A rebalance spread one affinity over all targets](defects/rebalance-spread-an-affinity.md)
- [A rebuild never ended if only a `syncing` replica had the omitted data](defects/rebuild-waited-for-a-full-source-of-omitted-data.md)
- [The recorder overwrote an application after a metadata recovery](defects/recorder-overwrote-an-application-after-a-metadata-recovery.md)
- [The recorder overwrote the data of an application](defects/recorder-overwrote-application-data.md)
- [A refused recovery advised to start a running target](defects/recovery-advised-to-start-a-running-target.md)
- [A recovery awaited a removed and revoked target](defects/recovery-awaited-a-removed-and-revoked-target.md)
- [A metadata recovery gave an attached volume's name to a deleted one](defects/recovery-gave-a-name-to-a-deleted-volume.md)
- [A metadata recovery gave two volumes one name](defects/recovery-gave-two-volumes-one-name.md)
- [A metadata recovery lost a setting that equalled an earlier value](defects/recovery-lost-a-reverted-setting.md)
- [Four messages of recovery named a wrong cause](defects/recovery-messages-named-wrong-causes.md)
- [A second recovery reverted a change of an earlier leader](defects/recovery-reverted-a-change-of-an-earlier-leader.md)
- [A recovery undid a setting that an earlier leader had restored](defects/recovery-undid-a-setting-that-an-earlier-leader-had-restored.md)
- [A complete metadata recovery undid an undelete](defects/recovery-undid-an-undelete.md)
- [Defects: rejoin, repair and salvage](defects/recovery.md)
- [One refused attach of a reader failed its other attaches](defects/refused-attach-fails-other-calls.md)
- [A refused update kept the space of its resize](defects/refused-update-kept-the-space-of-its-resize.md)
- [A write that a full drive refused stayed on its mirrors](defects/refused-write-stays-on-one-mirror.md)
- [A refused write made its blocks unreadable after a power loss](defects/refused-write-tears-after-a-power-loss.md)
- [A rejoined holder of omitted data could be stopped, and its blocks counted as lost](defects/rejoined-holder-of-omitted-data-could-be-stopped.md)
- [A relay forwarded an original after its resend and a later write](defects/relay-forwarded-an-original-after-its-resend.md)
- [A relayed reader reached another volume after a reboot](defects/relayed-reader-reached-another-volume-after-a-reboot.md)
- [Each repeat of a relayed write waited while other clients kept connecting](defects/relayed-repeats-waited-beside-a-health-check.md)
- [A relayed resend after a reboot replaced newer data](defects/relayed-resend-after-a-reboot-replaced-newer-data.md)
- [A reload took a renamed drive for another one](defects/reload-lost-a-renamed-drive.md)
- [A reload took a link to an open drive for another drive](defects/reload-took-a-link-for-another-drive.md)
- [`drive remove` misses the entry of a renamed drive that has failed (open)](defects/removal-missed-the-entry-of-a-renamed-failed-drive.md)
- [The removal of a hung encrypted drive blocked](defects/removal-of-a-hung-encrypted-drive-blocked.md)
- [`drive remove` unlisted a serving drive that had taken the removed one's name](defects/removal-unlisted-a-drive-that-had-taken-the-name.md)
- [A drained and removed drive kept users' data](defects/removed-drive-kept-its-data.md)
- [A renamed drive could not be removed](defects/renamed-drive-could-not-be-removed.md)
- [A reordered resend from a deep queue behind a relay replaced newer data](defects/reordered-resend-from-a-deep-queue-replaced-newer-data.md)
- [The repair of lost marks made unwritten blocks unacceptable](defects/repaired-marks-lost-unwritten-blocks.md)
- [A repeated `volume apply` reported a change that a group had missed](defects/repeated-apply-reported-a-change-that-a-group-had-missed.md)
- [A repeated `volume apply` reported a change that no drive had](defects/repeated-apply-reported-an-unstored-change.md)
- [A repeated drive removal skipped the reload](defects/repeated-drive-removal-skipped-the-reload.md)
- [A repeated `drive replace` did not recognize its own drive](defects/repeated-drive-replacement-did-not-recognize-its-drive.md)
- [One writer's unsettled overwrites made another volume's write fail with "no space"](defects/replaced-versions-fail-new-writes.md)
- [Reports about its previous address excluded a reachable target](defects/reports-of-a-previous-address-excluded-a-target.md)
- [A resend from a deep queue, or beside an open connection, replaced newer data](defects/resend-from-a-deep-queue-replaced-newer-data.md)
- [A resend from behind a relay that had buffered over 512 replies replaced newer data](defects/resend-from-behind-a-buffering-relay-replaced-newer-data.md)
- [A resend behind a half-open relay missed its unparsed original](defects/resend-missed-an-unparsed-original.md)
- [A resend replaced a sector that a late reader had seen](defects/resend-replaced-a-sector-that-a-late-reader-had-seen.md)
- [Resends to an unavailable group blocked those to other groups (open)](defects/resends-to-an-unavailable-group-blocked-other-resends.md)
- [A resize during an attach never reached the device](defects/resize-during-an-attach-missed-the-device.md)
- [A restart copied a target's groups to the drive of its first shard](defects/restart-copied-groups-to-another-shard.md)
- [`target restart` ended the last copy on a silent target](defects/restart-ended-the-last-copy-on-a-silent-target.md)
- [A restart of a target failed overwrites in a full pool](defects/restart-in-a-full-pool-failed-overwrites.md)
- [A restart in a rejoin made unwritten blocks unacceptable](defects/restart-in-rejoin-lost-unwritten-blocks.md)
- [A restart made a corrupt, unread write tear its block](defects/restart-tore-a-block-with-an-unread-corrupt-write.md)
- [A restart without the socket file replayed a write from before a fence](defects/restart-without-the-socket-replayed-a-fenced-write.md)
- [Restarts of a replacement left a gap in its history](defects/restarts-of-a-replacement-left-a-gap-in-its-history.md)
- [A restore with memory reissued a group id unnoticed](defects/restore-with-memory-reissued-a-group-id-unnoticed.md)
- [Restored members served old data before a former replica returned with the write](defects/restored-members-ignored-a-late-former-replica.md)
- [A resume gave up after a day without a manager](defects/resume-gave-up-after-a-day.md)
- [Resumed ublk writes timed out on an emulated processor](defects/resumed-ublk-writes-timed-out-on-an-emulated-processor.md)
- [A retained volume could not be salvaged](defects/retained-volume-could-not-be-salvaged.md)
- [Retained volumes were counted, but not listed](defects/retained-volumes-missing-from-lists.md)
- [A retention ended while the undelete was refused](defects/retention-ended-while-undelete-was-refused.md)
- [A retried HTTP deletion destroyed a newer volume](defects/retried-http-deletion-destroyed-a-newer-volume.md)
- [The retries of a valid write behind nbdkit never succeeded](defects/retries-behind-nbdkit-never-succeeded.md)
- [A drive that returned from a hang was excluded at once](defects/returned-drive-was-excluded-for-an-old-request.md)
- [A returned mirror with a full drive could not end an automatic salvage](defects/returned-full-mirror-could-not-end-a-salvage.md)
- [A target that returned during its rebuild widened a stripe permanently](defects/returning-target-widened-a-stripe.md)
- [Revocations were not saved beside a read-only credential](defects/revocations-were-not-saved-beside-a-read-only-credential.md)
- [`cluster restart` left no manager that could lead](defects/rolling-restart-left-no-manager-that-could-lead.md)
- [A safe resend fails while a restarted daemon waits for a manager](defects/safe-resend-fails-while-a-manager-is-late.md)
- [A salvage listed intact blocks as lost](defects/salvage-listed-intact-blocks-as-lost.md)
- [A salvage marked a block as lost that was intact below a fenced write](defects/salvage-lost-the-content-below-a-fenced-write.md)
- [A salvage lost the writes that a replacement had received before its restart](defects/salvage-lost-writes-from-before-a-rejoin.md)
- [The second daemon with one node name and socket path had no record](defects/second-daemon-of-a-name-had-no-record.md)
- [A second Linux host ended the write record of an absent one](defects/second-linux-host-ended-the-record-of-an-absent-one.md)
- [Sector writes to a shared volume starved the other volumes of a drive](defects/sector-writes-starve-volumes.md)
- [Steady sector writes of one block never succeeded again after an outage](defects/sector-writes-timed-out-after-outage.md)
- [A slow, serial device is reported as hung](defects/serial-device-was-reported-as-hung.md)
- [A server aborted at the thread limit](defects/server-aborted-at-the-thread-limit.md)
- [Buffered IO on a shared device returned old data, and the manual did not say so](defects/shared-device-returned-cached-data.md)
- [A cut of the nodes for about a second evicted a healthy target](defects/short-cut-of-nodes-evicted-target.md)
- [A queue's last slow request was omitted, and later had a wrong age](defects/slow-request-of-idle-queue.md)
- [Slow requests followed a name, not its volume](defects/slow-requests-follow-the-name.md)
- [Small discards timed out behind the large writes of other groups](defects/small-requests-behind-other-group.md)
- [Small discards made large requests time out](defects/small-requests-starve-large.md)
- [A socket-activated proxy counted as a direct client](defects/socket-activated-proxy-counted-as-a-client.md)
- [Space reservations waited for each other](defects/space-reservations-wait-for-each-other.md)
- [Stale files of libfaketime failed tests after a reuse of process ids](defects/stale-files-of-libfaketime-failed-tests.md)
- [A stalled client held the IO of all exports for 15 s in a planned restart](defects/stalled-client-delayed-all-exports-in-a-restart.md)
- [A standby deposed the running leader when etcd became slow](defects/standby-deposed-the-leader-when-etcd-became-slow.md)
- [The status hid a node's evidence that the copies were outdated](defects/status-hid-later-epoch-of-node.md)
- [The health was `degraded` while a salvage waited for a majority](defects/status-hid-salvage-without-majority.md)
- [The status advised a backup for a block that an excluded replica had intact](defects/status-omitted-an-excluded-replica.md)
- [The status showed a target before placement used it](defects/status-showed-a-target-before-placement-used-it.md)
- [A stop did not flush Btrfs beside a stalled file system](defects/stop-did-not-flush-btrfs-beside-a-stalled-file-system.md)
- [A stop did not flush a Btrfs in another mount namespace, or an image in a file](defects/stop-did-not-flush-btrfs-in-another-namespace.md)
- [A stop during a restart or a start skipped the flush of a mounted volume](defects/stop-during-a-restart-skipped-the-flush.md)
- [A planned stop left one of three targets](defects/stop-left-one-of-three-targets.md)
- [`target stop --exec` of a dead target reached its successor](defects/stop-of-a-dead-target-reached-its-successor.md)
- [`target stop --exec` reported a silent target as stopped](defects/stop-reported-a-silent-target-as-stopped.md)
- [Defects: the block store](defects/store.md)
- [A superseded locked write failed after its lock was revoked](defects/superseded-write-of-revoked-lock.md)
- [The target list carried descriptors that nothing had checked](defects/target-list-carried-unchecked-descriptors.md)
- [Defects: the target and its drives](defects/target.md)
- [A test blamed a paused target for a write of its successor](defects/test-blamed-the-paused-owner-for-a-write-of-its-successor.md)
- [A test's pause inside a clock read stepped the clock back](defects/test-pause-inside-a-clock-read-stepped-the-clock.md)
- [Defects: the test tools](defects/tests.md)
- [Third copies used up the rebuild reserve](defects/third-copies-used-the-rebuild-reserve.md)
- [Two exports shared one file of write records](defects/two-exports-shared-one-file-of-write-records.md)
- [Two failures of resends had only a simulator seed](defects/two-simulator-seeds-had-no-directed-test.md)
- [An unavailable group filled the congestion window](defects/unavailable-group-filled-the-congestion-window.md)
- [A format without `--force` erased a last copy](defects/unforced-format-erased-a-last-copy.md)
- [`drive unlock` opened a copy of an encrypted drive](defects/unlock-opened-a-copy-of-an-encrypted-drive.md)
- [`drive unlock` opened a copy while the original was absent or hung](defects/unlock-opened-a-copy-while-the-original-was-absent.md)
- [A missing drive that no group needed blocked a metadata recovery](defects/unneeded-missing-drive-blocked-a-recovery.md)
- [A replica that no node reached stayed in its group](defects/unreachable-replica-stayed-in-overcommitted-pool.md)
- [A volume with an unreadable block was listed as degraded](defects/unreadable-volume-listed-as-degraded.md)
- [After a leader change, an unavailable volume used 0 bytes](defects/unreported-volume-listed-as-empty.md)
- [A refused write without a reservation stayed on its holders](defects/unreserved-write-stayed-on-its-holders.md)
- [An unsettled discard made a salvage take 12 s per GiB](defects/unsettled-discard-prolonged-salvage.md)
- [An update was acknowledged although a syncing replica lacked it](defects/update-acknowledged-although-a-syncing-replica-lacked-it.md)
- [The upgrade from 1.1.0 took the empty NBD name from a running export](defects/upgrade-took-the-empty-name-from-a-running-export.md)
- [An upgraded export without a relay lost its name at a power loss](defects/upgraded-export-lost-its-name-at-a-power-loss.md)
- [A kernel nbd-client counted as nbdkit after the upgrade from 1.1.0](defects/upgraded-nbd-client-counted-as-nbdkit.md)
- [A valid write fails because it equals an unconfirmed one](defects/valid-repeats-fail-as-resends.md)
- [A volume's page showed another volume after a rename](defects/volume-page-follows-the-name.md)
- [A volume with unreadable blocks was not shown as unavailable](defects/volume-with-unreadable-blocks-shown-as-degraded.md)
- [A write to a volume that had just grown returned OUT_OF_RANGE and took effect in part](defects/write-after-resize.md)
- [A write failed after two timeouts across a restart](defects/write-failed-after-two-timeouts-across-a-restart.md)
- [A write record expired before a resend from behind nbdkit](defects/write-record-expired-behind-nbdkit.md)
- [The write window of an idle sparse drive ignored other files](defects/write-window-of-an-idle-sparse-drive-is-stale.md)
- [A zeroed zone in the middle of the log dropped all later commits](defects/zeroed-log-zone-dropped-later-commits.md)

## Checks

Reviews, simulator searches and measurements, with what they found.

- [Review of the checks that changed for 1.2.0](checks/changed-checks-1.2.0.md)
- [Review of the checks that changed with the sector log](checks/changed-checks-sector-log.md)
- [Checked exclusions](checks/checked-exclusions.md)
- [Sixteen contradictions in the manual of 1.2.0](checks/contradictions-of-the-manual.md)
- [What the fixes after 1.2.0 cost on the IO path](checks/cost-of-the-fixes.md)
- [The scheduler and the link's window under faults](checks/data-path-of-1.4.0.md)
- [Independent check of direct slots, lock revocation and unmerged snapshots](checks/direct-slots-and-snapshots.md)
- [Eight million writes per second on separate machines](checks/eight-million-writes.md)
- [Review of the checks' exemptions](checks/exemption-review.md)
- [The search for a clean million seeds](checks/failing-seeds.md)
- [Independent check of drive format 3, salvage and the upgrade from 1.1.0](checks/format-3-and-salvage.md)
- [Full drives: corrupt mirrors, concurrent writers and the loss of a target](checks/full-drives.md)
- [Independent check](checks/independent-check.md)
- [The known losses of release 1.1.0, and their tests](checks/losses-of-1.1.0.md)
- [The manual, followed by a new reader](checks/manual-by-a-new-reader.md)
- [Check of the metadata, resend and lease rules](checks/metadata-and-resends.md)
- [Recovery rules on real processes](checks/recovery-rules-on-real-processes.md)
- [Long runs of release 1.0.0](checks/release-1.0.0-long-runs.md)
- [Independent check of release 1.2.0](checks/release-1.2.0.md)
- [Long checks of release 1.3.0](checks/release-1.3.0.md)
- [How release 1.0.0 was measured](checks/release-measurements.md)
- [Review of the first release](checks/release-review.md)
- [Bounds of tests that release 1.2.0 had loosened](checks/restored-bounds-of-tests.md)
- [The 34 findings about the checks of release 1.2.0](checks/review-items-of-1.2.0.md)
- [Review of changed fault tests](checks/review-of-changed-fault-tests.md)
- [Review of the checks that were made strict](checks/review-of-strict-checks.md)
- [Review of the test and CI changes for 8 cores](checks/review-of-the-changes-for-8-cores.md)
- [Erasure, late writes and the daemon's guards beside older features](checks/safety-of-1.4.0.md)
- [B4 and B30 with the shard's scheduler](checks/scheduler-under-b4-and-b30.md)
- [The shipped settings in the simulator, and checks that had been weakened](checks/shipped-settings-and-strict-checks.md)
- [Suspected losses on full and damaged drives](checks/suspected-losses-of-the-store.md)
- [Suspected losses and wrong answers](checks/suspected-losses.md)
- [Where the time goes under overload and skew](checks/time-under-overload.md)
- [Where the time goes at full size](checks/where-the-time-goes.md)

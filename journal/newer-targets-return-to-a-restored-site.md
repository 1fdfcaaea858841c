# A recovery preferred restored data to that of the newer targets

**Found by** a model that checked [the argument about restores](indistinguishable-restores.md), on real processes. A site was restored with its
metadata, and started without two newer targets. When they returned, `recover-metadata` succeeded and chose the old data.

**Cause.** After a reboot of all targets, each group skips at least 64 epochs (M2), so the restored record had the higher epoch.

**Fix.** The group record lists its last 32 such gaps. A recovery is refused, and names the drives, if another record has continued into or
past a gap without listing it.

**Rejected.** A branch (M5) for each gap: eight power losses would displace the branches of salvages, and the leader would take the newer
drives for given up.

**Test.** `test_recovery_does_not_replace_the_data_of_the_newer_targets`.

**Cost.** About 10 bytes in a group record for each reboot of all targets.

**A tester's finds.** The first version kept four gaps, and could attribute the later writes to the wrong side if both had a gap. It also
omitted the margin of a metadata recovery, so the leader of a recovered site deleted the newer replicas. An epoch within that margin now proves
the metadata stale if it has none of the current replicas (`test_recovered_site_does_not_replace_the_data_of_the_newer_targets`).

**Later finds.** [A gap is dropped](dropped-epoch-gap.md) after 32 further reboots, and the margin's rule
[trusted a restored mirror](newer-replica-beside-a-restored-mirror.md).

# After 32 reboots, a restored site replaced the data of its newer targets

**Found by** the model that wrote [the rule for gaps](newer-targets-return-to-a-restored-site.md), as its limit.

**Symptom.** A site was restored with its metadata, without two newer targets, and rebooted over 32 times before they returned.
`recover-metadata` chose the restored data. The test showed more: after enough reboots the leader deleted the newer replicas without any command.

**Cause.** A group record lists 32 gaps, and the metadata 32 terms. Without either, a newer replica looks like an old former one.

**Fix.** A record from before all gaps of a full list proves nothing. If its drive is unknown to the metadata, the leader counts its shard as
diverged. A recovery is refused if the target list of the other side lacks that drive.

**Rejected.** Longer lists only move the limit. Ending the leadership, as with fewer reboots, would let any drive that was removed long
ago stop the manager.

**Tests.** `RebootCountTest` and `RebootedSiteTest.OldReplicaOnAListedDriveDoesNotCountAsDiverged`.

**Cost.** A removed drive that returns with replicas after 32 reboots of the whole site must be formatted or taken out, or its shard is not used.

# A forced recovery lost a change that a group had missed

**Found by** an independent review by a model, which rejected it as a boundary.

**Symptom.** All replicas of one group were down while a volume was protected or resized. They returned, the metadata was lost, and `recover-metadata --allow-missing-targets`
ran without the replicas of the other groups. The change was gone.

**Cause.** Only the replicas of a volume stored its descriptor, and one group sufficed for the reply.

**Fix.** If a group has no running replica with the change, the descriptor goes into the target list, and the reply waits for a majority. It stays there, also across
leaders and recoveries, until all groups have stored it. A recovery takes the content with the highest version from the drives and that list. It ignores the list beside
diverged replicas, because it may be that of the other history. A reservation command already waits for a fence in all groups.

**Rejected.** A wait for all groups would fail every change of a volume during the outage of one group.

**Cost.** One vote for each such change, and two optional fields. The list holds 16 KiB of descriptors. Beyond that the change takes effect, but its command waits for the
group and can time out. Testers reached that with 90 to 190 volumes, and it is a known issue (`KnownIssueOfMissedChanges`). The fix stays, because a lost setting is worse than that error.

**Remainder.** The change is lost if no target that stored it reports, which is what the option accepts. The reply still names the volume, because the recovery cannot tell.

**Tests.** `MissedChangeTest`. Its first case was an expected failure.

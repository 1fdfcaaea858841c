# After an etcd stall, one dead member stopped all commits for 73 s

**Found by** a tester (a model), on real processes, in the fix for a [slow etcd](slow-or-full-etcd.md).

**Symptom.** All members hung for 30 s. Two recovered, and the third was powered off. In 3 of 17 runs, no manager committed for up to 73 s.

**Cause.** The stall extended the timeout of each single request, and the managers waited for the dead member.

**Fix.** One request takes at most 8 s. The extension still applies to the retries as a whole. A first limit of 10 s left a pause of 11 s in
2 of 9 runs, which is longer than the IO timeout.

**Test.** `SilentEtcdMember.IsLeftBeforeTheTimeoutOfASlowEtcd`.

**Cost.** None.

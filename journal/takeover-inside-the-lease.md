# A standby took over inside the leader's lease

**Found by** a tester (a model), on real processes, in the fix for a [slow etcd](slow-or-full-etcd.md).

**Symptom.** The leader was cut from etcd just as etcd became fast again. A standby led after 1.4 s, and the old leader answered queries with
outdated metadata for 14 s.

**Cause.** The lease included the extension that the leader had published. The standby replaced that with its own measurement.

**Fix.** The lease includes at most 15 s of the extension, and a standby always waits for that part.

**Test.** `test_standby_waits_for_the_published_lease_although_etcd_is_fast`.

**Cost.** Such a takeover takes up to 16 s, as it did before that fix.

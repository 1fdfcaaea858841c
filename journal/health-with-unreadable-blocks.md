# The health was `degraded` although blocks were unreadable

**Found by** a model that compared the manual with the code. A test then showed it on real processes.

**Symptom.** `degraded` promises that all data is readable. A cluster with a missing copy, and a block without any intact copy, reported it.

**Cause.** The health was derived only from the states of the replicas.

**Fix.** A cluster or volume that lacks a copy is `unavailable` while a target reports a lost, torn or damaged block of it. The commands that
refuse to act during an outage ignore that cause, because replacing a drive may be what ends it.

**Rejected.** Changing `ok` too. It is defined as all copies being in sync, and scripts call `cluster wait` after a salvage.

**Test.** `test_degraded_health_means_that_all_data_is_readable`.

**Cost.** After a salvage that lost blocks, the health stays `unavailable` until the rebuild ends.

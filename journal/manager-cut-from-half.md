# A manager that lost half of the targets stopped healthy groups

**Found by** a tester (a model), on real processes.

**Symptom.** A cut between the manager and two of four targets failed every write to some groups, although the nodes reached all targets.

**Cause.** Heartbeats are not aligned, so one target timed out first. The manager still counted the other as a voter, and installed
epochs that could never get their votes. Late shards became silent together only if they were over half of all shards, but the majority
is lost at exactly half of the voters.

**Fix.** A shard is silent only once a majority of the voters has been heard three quarters of the timeout later than it. If that
majority is late, all late shards become silent together.

**Test.** `PartialCutTest.ManagerThatLosesHalfOfTheTargetsInstallsNoEpoch`.

**Cost.** None in the usual case: heartbeats come every 200 ms, so the majority has been heard when the timeout ends.

**Limit.** If a second cut takes the majority between an install and its vote, that group waits for the majority.

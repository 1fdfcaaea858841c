# One writer's unsettled overwrites made another volume's write fail with "no space"

**Found by** a model that reviewed the tests: one had doubled its drive when overwrites began to keep their versions. A new test on the former drive showed the bug. It was not tried on real processes.

**Symptom.** A writer overwrote 4 MiB about 14 times on a 64 MiB drive, and stopped before it settled anything. A write to another volume got "no space", with 7% of the drive in use.

**Cause.** Replaced versions beyond their reserve take unused capacity. An overwrite waits for the settles that return it, but a write to new blocks was refused at once.

**Fix.** Such a write, or its reservation, waits for up to 2 s while only those versions take its capacity. The wait makes R3 settle them at once.

**Cost.** If the versions cannot be settled, "no space" comes up to 2 s later.

**Test.** `UnsettledVersionsTest`. Both cases failed before the fix.

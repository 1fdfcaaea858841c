# A missed target of release 1.0.0 needs a confirmation

**Symptom.** A model reported this, and a unit test with stub targets shows it. After `recover-metadata --allow-missing-targets`, a missed target of release 1.0.0 returns
without a reboot, and its groups keep the wait `incomplete_recovery`.

**Cause.** `get_remaining_proof` accepts a missed drive only if its target has followed a leader or served since its host booted. Release 1.0.0 records neither, so
its intact drive and a restored image of it register alike.

**State.** Open, with no attempt: accepting that drive would also accept the image, and return old data. `cluster confirm-metadata --accept-unproven-groups` ends
the wait.

**Test.** `KnownIssueOfMissedTarget`, an expected failure.

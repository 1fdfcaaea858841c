# A write under a block lock waits for space until its healthy node is fenced

**Found by** a tester, which is a model, on real processes.

**Symptom.** One mirror was absent for 7 s. The other had 64 KiB free, and the replacement none. One node had 128 writes to new blocks in flight, and another wrote 512 bytes to
new blocks of a different, shared volume. The manager fenced the second node: "it has held a block lock for too long". Its writes and later reads got `EIO`. No data was lost.

**Cause.** The first node's writes reserve the survivor's last blocks, and then wait up to 8 s at the full replacement. `prepare_reservation_wait` keeps their reservations if the survivor
has the lower drive checksum. When those expire after 3 s, the next writes take the space. The locked write gets `kNotReady`, which `ReplicaFanOut::handle_rejection` retries under the lock
until the IO timeout. `kReservationLifetime` is below the 5 s of F2, but that covers only one such wait.

**Fix.** None yet. This sketch was not tried: end a `kLockedWrite` whose `kReserveSpace` still gets `kNotReady` about 3.5 s after the grant of its lock, either with `kNoSpace`
or by an unlock and a retry. No data has been sent by then. A write that waits for an absent mirror could also release all of its reservations.

**Test.** `KnownIssueOfLockedReservations.NodeIsNotFencedBesideCompetingWrites`, an expected failure. Its control is `LockedReservationTest.NodeIsNotFencedWithoutCompetingWrites`.

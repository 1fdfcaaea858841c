# Space reservations waited for each other

**Found by** a tester, which is a model, on real processes. It was a regression of [C7](refused-write-stays-on-one-mirror.md).

**Symptom.** Four nodes filled a group whose drives differed by 2 MiB. With no fault, their writes stalled for 3 to 10 s, and most got `EIO` instead of success or `ENOSPC`. Shared attachments that waited under a block lock were fenced.

**Cause.** Reservations were meant to be taken in the order of the drives' checksums. But a write skipped the first drive while its window had room, reserved on the second, and then found
that window gone. It waited for the first drive while it held the second, and others did the opposite, until a reservation expired. A renewal was out of order too. My own load test had equal drives.

**Fix.** The order now binds the waits, not the requests: a write that has to wait for a drive releases its reservations on all later ones. Each wait also allows another renewal of the earlier ones.

**Cost.** Such a write asks the later drives again.

**Tests.** `ReservationOrderTest`, which timed out before the fix, and `PausedReservationTest`. That is the tester's scenario in simulated time, because on real processes it had a margin of only 1.1 s. It fails without the release of later reservations.

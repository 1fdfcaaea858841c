# Concurrent requests were granted more third copies than fit

**Found by** a tester, which is a model, on real processes.

**Symptom.** One `volume apply` raised 12 volumes to three copies where half fit. The pool was provisioned to 113%, and overwrites failed.

**Cause.** A drive is charged for a third copy only after the group's next epoch, so all requests saw the same free space.

**Fix.** The checks for a third copy and for a new extent subtract the copies that have been granted and not yet charged. They are derived
from the volume records of the dirty and the incomplete groups, so they outlast a leader and cover a change that a move defers.

**Cost.** Each such check visits those groups.

**Test.** `ThirdCopyTest.ConcurrentRequestsKeepTheRebuildReserve`.

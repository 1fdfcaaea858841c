# A close timed out after a refused attach

**Found by** a tester (a model). The manager refused an attach with `BUSY` and died. `twinblock_close_node` waited, and returned `TIMEOUT`.

**Cause.** The node cancelled every failed attach, and the close waits for the cancellations.

**Fix.** There is nothing to cancel if the manager has answered `BUSY` or `NOT_FOUND`, the request was sent on only one connection, and it has preempted nobody.

**Test.** `RefusedAttachNeedsNoManagerToCancelIt`. **Cost.** None.

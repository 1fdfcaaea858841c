# Partly received requests had no memory limit

The manual stated this gap. A tester, a model, took a manager from 21 MiB to 1.5 GiB with 24 connections of one client credential,
each of which sent most of a large message.

**Cause.** The totals of a server covered only running requests and unsent replies.

**Fix.** A manager and each data port of a target keep a separate total of partly received requests. Above 512 MiB they close the
connection with the oldest one. A correct peer completes a request in milliseconds, so it is rarely the oldest, and it resends anyway.
A connection that an overloaded target does not read is not counted, so that a flood closes nobody.

**Rejected.** Pausing above the limit would let one client hold back the targets' registrations. Closing the largest request would let
many small ones displace a registration.

**On nodes.** Closing an NBD connection fails valid IO, and 17 clients with writes of 32 MiB reach the limit in ordinary use. So a write above 256 KiB
reserves its announced size, and its connection waits in order until that fits in 512 MiB. While one waits, a holder that sends nothing for 5 s is closed.
See `tests/cluster/test_node_memory_limits.py`.

**Cost.** One comparison per request on a target.

**Tests.** `test_partial_control_messages_hold_bounded_memory` and `ConnectionBudgetTest.ClosesTheOldestPartialRequestAboveTheirLimit`.
No test fills a target's total.

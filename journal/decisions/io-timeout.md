# IO timeouts beyond 10 s

## Problem

A link cut of 15 s made PostgreSQL panic on `fdatasync`. Only the library could choose a longer timeout.

## Choices

| Question | Choice | Rejected |
|---|---|---|
| `never` | A timeout of 100 years | Saturating arithmetic at each deadline, where one omission overflows |
| Below 10 s | Refused on the command line | The front ends reserve up to 5 s of a timeout for a resume. |
| A planned restart while IO is stalled | Refused | A longer drain stalls all other exports. A closed connection fails the IO. |
| Records of matched writes, which expire after 600 s | The 600 s start again after each stall and each resend. | Without that, a resend that waits longer replaces newer data. Adding the timeout to the 600 s would keep them indefinitely. |
| The udev timeout of NVMe | It stays at one day. | With the maximum, a crash during `nvme disconnect` would block that command for as long. |

## A wrong guess

Longer deadlines were not enough. After a cut of 60 s, the first commit took 4.1 s. A connection attempt lasts up to 20 s by then, and TCP resends
its SYN only after seconds. Shorter attempts would starve a target that handshakes with thousands of nodes. So a node whose calls have waited for
10 s makes one trial connection per second, and restarts its attempts when one succeeds. The first commit then took 0.86 s. Each figure is of one run.

`TWINBLOCK_TEST_CUT_SECONDS=60` repeats the measurement in `tests/cluster/frontend/test_postgresql.py`.

## Not tested

No guest test runs ublk, `nbd-device` or the Linux NVMe host with an extended timeout.

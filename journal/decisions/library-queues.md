# Several queues for one attachment

## Problem

The manual told programs to open one node per thread. On an exclusive volume three of four threads then failed to attach, so its IO was limited to one core.

## Options

Only the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Each group belongs to one thread, and requests are forwarded to it | No shared protocol state, but two thread crossings for most requests. An application thread that stops polling would stop all IO to its groups. |
| One mutex for the node, released around socket calls and encryption | Coroutines and timers would move between threads, and the serial part limits the gain. |
| Each queue acts as a shared attachment with the same id | A token round for each write. Lock ids and range locks are per attachment, so queues would use each other's. |
| Each queue has its own loop, connections and group records, and shares only what orders writes | Chosen. A prototype of its locking alone scaled 3.6x on four threads. |

A queue reuses `AttachmentControl` and `IoQueue` unchanged in their role, so there is one IO path. A node without queues locks no mutex.

The first design shared one `RollbackGuard` under a mutex. That does not suffice: a queue can process the replies to a write after another thread has checked
the next epoch. So one thread checks, and the queues pass it their observations before they report a result (Q2).

Changes are published as state, not sent as messages, so that an idle queue neither collects a backlog nor delays the confirmation of F7.
A detach does not wait for queues, because the thread that detaches may own one.

## Results

`queue_benchmark timing OPERATION QUEUES 128 2`: random 4 KiB IO on 1 GiB, encrypted, 12 targets on tmpfs, three alternating runs. The 32-core machine was busy, at
a load average of 45, so the four threads and the targets had no cores of their own.

| Operation | 1 queue, IOPS | 4 queues, IOPS | Ratio of the medians |
|---|---|---|---|
| Write | 105,000-129,000 | 194,000-329,000 | 2.5x |
| Read | 123,000-144,000 | 261,000-353,000 | 2.6x |

A second series, at a load average of 29, gave 2.2x for writes (110,000-132,000 against 231,000-379,000) and 3.8x for reads (150,000-179,000 against
570,000-621,000). One pair of write runs at a load average of 17 gave 147,000 and 482,000, or 3.3x. In that run the mutexes and the shared lists took about 12% of the
client's time with four queues, and 5% with one. Lists per queue would be the next step. At a load average of 60, writes gave 2.2x.

## What the simulator found

`--queues` sends each request to a random queue, delays the messages between threads by up to 20 ms, and replaces queues at random. Its queues interleave
only where a task suspends; the library's scenarios under ThreadSanitizer cover the rest.

At first a queue learned only whether the node had admitted or refused an epoch. If a reservation denied the check's read, the queue's IO timed out instead of
returning the conflict (seed 13451, and three with `--destroy-data`). A queue now gets the error of a check that started after its request.

Each part was removed in turn, to see that a check fails:

| Removed | First failing seed with `--queues --destroy-data` | A test of `ClientQueueTest` fails |
|---|---|---|
| The shared `WriteState` | 1 | Yes |
| The shared blocks of partial writes | 13 | Yes |
| The observations of queues | 54 | Yes |
| The refusal of late observations | Not run | Yes |
| The resend of unlocks | Not run | Yes |

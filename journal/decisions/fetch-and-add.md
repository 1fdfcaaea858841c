# Fetch-and-add for shared logs

## Problem

The example log reserved records with compare-and-write. With 64 writers an append took 48 attempts, and the log was 12 times slower than with one.

## Options

`append_benchmark log METHOD WRITERS 2`, three alternating runs, four targets on tmpfs, at a load average of 35 on 32 cores.
An append is a reservation and a compare-and-write of the record.

| Reservation | Writers | Appends/s | Slowest writer against the mean | Longest append |
|---|---|---|---|---|
| Combining | 1 | 4,376-4,584 | | 3 ms |
| Compare-and-exchange | 64 | 54-67 | 0.36-0.43 | 2.7 s |
| Exact fetch-and-add | 64 | 2,010-2,811 | 0.97-0.99 | 78 ms |
| Combining | 8 | 9,450-12,271 | 0.87-0.96 | 10 ms |
| Combining | 64 | 14,319-16,328 | 0.72-0.89 | 22 ms |

The exact form removes the retries, but each handover of the lock takes three round trips. Combining shares them among a batch. Both stay, because
only the exact form skips no value. An addition by the targets would be faster still, but it would move mirroring out of the client.

## Why L10 has its clauses

A prototype's model had no failure in 400,000 runs. Of 40,000 runs, these variants failed:

| Variant | Runs |
|---|---|
| A request joins the batch after the grant | 27,200 |
| The unlock has a value before the write is acknowledged | 577 |
| Any unlock answers the batch | 1,697 |

The simulator keeps the first as the rule `l10_fixed_batch`.

## Smaller choices

| Question | Choice | Rejected |
|---|---|---|
| A batch whose holder fails | It stays in the queue, and its first member becomes the next holder. | Refusing it, as the model did, costs a round trip and a backoff. |
| Concurrent additions of one shared attachment | They bypass its local lock, and the owner combines them. | A second combiner in the client |
| Additions of an exclusive attachment | One write each | Merging them like partial writes, which run again after a failure |
| A hole in the example's log | Writer and reader race with compare-and-write. | A plain write of the record. The reader would have to find and fence the writer first. |

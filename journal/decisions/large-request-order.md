# The order of large requests

## Problem

Each large request waited for one chunk's slot at a time, so all advanced in turn. Of 24 reads of 8 MiB on a link that carries a few in 10 s, fewer than two completed.

## Options

| Option | Verdict |
|---|---|
| One large request issues chunks at a time | Not built: a request that waits for a stalled group would block those of other groups. |
| A rank in `Semaphore` | It passed the same test, but every semaphore would carry a rank that only the chunk window uses. |
| **`RankedSemaphore`, in which only the oldest request waits for units** | Chosen. A small request has no rank, and waits behind at most one chunk. |

A request draws a new rank after 256 chunks, so a long discard does not block later IO.

# Small discards made large requests time out

## Symptom

A tester, which is a model, found it in release 1.2.0. Beside 1,024 pending discards of 4 KiB, writes of 1 MiB failed with "IO timed out behind
earlier IO". Release 1.1.0 served them.

## Cause

All small requests waited in the FIFO of the chunk window, but only one chunk of one large request did. All large requests together got one chunk for
each pass through that FIFO.

## Fix

`ChunkWindow` schedules its waiters itself, in place of two semaphores. While both classes wait, each gets half of the units, and the oldest of a
class goes first.

## Test

`ChunkWindowTest.SmallDiscardsAndLargeWritesShareTheWindow`.

## Cost

Beside large IO, small discards have half of the window instead of nearly all: on a saturated link, a tester counted 5,673 where 1.2.0 completed
82,596. A contended grant scans the groups that have waiters.

# Digests come from the map's leaves

## Problem

After a restart of both mirrors, each hashed every extent twice: for its own comparison, and for its mirror's.

## Result of this change alone

`store_at_scale`, 8 GiB, 80% full, three alternating runs on a busy machine. Two scans, projected to 4 TB:

| | Seconds |
|---|---|
| Hashing each run | 113, 139, 155 |
| Leaf digests and a cache | 11.7, 11.8, 11.3 |

At 16 and 32 GiB the projection is 11.0 and 11.4 s. A rejoin of a serving group still pays the recovery throttle for each run.

## Choices

- The first scan still reads the pages: to subtract what unmerged writes replace, to count data blocks, and to find a damaged page.
- The cache key has the segment's last record sequence. A digest is cached only if that record was durable, because later writes can join an open record.
- A merge can store suspect extents without a record. It clears the cache, and a scan whose leaves were replaced during its read caches nothing.

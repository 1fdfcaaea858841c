# Discards to the device are merged and paced

## Problem

The store sent one discard per freed zone, with a pause of 1 ms. A device that serves nothing during a discard was then almost never available.

## Result of this change alone

Three targets on loop devices over nbdkit, which serializes requests and takes 50 ms per discard. A volume of 384 MiB is deleted while another
writes at depth 1. One run each, on a busy machine.

| | Before | After |
|---|---|---|
| Writes per 3 s before the deletion | 3,620 to 4,156 | 5,381 to 6,182 |
| In the next 21 s: lowest; median | 44; 54 | 2,076; 4,476 |
| Discards of one drive in that time | 359 for 359 MiB | 41 for 118 MiB |

The cost is that space returns to the device later.

## Choices

- The pause is nine times the last discard's duration, so it needs no setting for each device.
- A fixed limit of 64 zones could block a device for seconds if the duration grows with the size. The limit therefore starts at one zone and adapts.
- The count of excess zones is read under the backing lock. A count from before the wait could include zones that admitted writes need.
- Only zones that are adjacent both on the drive and in the free list merge: 2.9 per discard above. A sorted free list was not tried.

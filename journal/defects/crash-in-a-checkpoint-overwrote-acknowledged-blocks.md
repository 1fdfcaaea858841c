# A crash in a checkpoint made the store overwrite acknowledged blocks

**Found by** three testers, which are models, independently and on real processes: two after an upgrade from 1.1.0, one on a new drive with retained zones.

**Symptom.** After a kill or a planned restart under load, up to 1,140 blocks of one copy failed their checksums, and up to 510 on both mirrors. The health
was `ok`. Some targets aborted with `used_count <= zone.reserved_count`.

## Cause

A checkpoint converts a log zone into a slot zone, and writes take its holes at once. After a crash the durable checkpoint still lists a log zone, and the replay only
counts the tail's blocks in it. The next checkpoint converted the zone again before it had merged them, so their slots became holes.

The damage then spread. Two blocks had one slot, and replacing either freed it under the other. So each repair, also one that `volume verify` had caused, could destroy
another block. Two map pages in one slot also shared one entry of the page cache, whose key was the sector.

## Fix

1. A zone with unmerged blocks is not converted. Three checks assert the invariant that no slot is allocatable while anything refers to it: at a conversion, at an
   allocation, and when a checkpoint adds a reference.
2. Opening [scans the references](../../docs/internals/store-format.md#shared-slots) of a drive that 1.2.0 may have written. It reserves what is missing, defers the freeing
   of shared slots to a sweep, and marks the destroyed blocks, which the target then restores.
3. The key of the page cache includes a part of the page's checksum.

| Rejected | Why |
|---|---|
| A scan at every start | It about doubles the opening of a large drive, for ever. |
| Format version 5 as the mark of a verified drive | The conversion precedes the checkpoint that has the corrected zones. A record with the checkpoint's generation also stays right if 1.2.0 opens the drive again. |
| Reference counts for shared slots | Evacuation rebuilds the bitmap of a zone from a set of sectors, and lost pages hide references. The existing sweep needs neither. |
| Pinning shared slots until a restart | Up to a whole log tail would leak from the log reserve. |

## What failed

- The first store test used the full drives of 1.1.0, and passed without the fix: they have hardly any log zone left to convert. It takes a drive that is 70% full, a large
  log reserve, and slow reads.
- The first cluster test ran on tmpfs, and passed 4 of 4 times without the fix. With 4,096-byte sectors and reads of 2 ms it fails.

## Not covered

- A block that 1.2.0 has destroyed on every copy is lost. Reads return an error.
- A block of release 1.0.0 has no hash. If it ends with its own CRC32C and 1.2.0 has overwritten it with another such block, only a slot that is still shared or free shows that.
  The same holds for a replaced version of it that an unsettled write keeps.

## Cost

The first start after an upgrade reads all map pages, 0.9% of the stored data: about 36 GB for 4 TB. So does a start after a crash during a conversion, and each start of such a drive while a
slot is shared or a map page is lost. A damaged drive reads them twice, and in each checkpoint that frees a shared slot. A checkpoint is 41 bytes longer. The format version stays 4.

## Tests

`ZoneAllocatorTest.LogZoneWithAReplayedBlockIsNotConvertedBeforeItsMerge`, `ZoneConversionTest`, and `tests/cluster/store/test_upgrade_checkpoints.py`.
`SharedSlotTest` opens two drives that 1.2.0 has damaged (`tests/fixtures/drives/shared-slots.tar.xz`); it also passed on 36 further ones. `MissingReferenceTest` has the rarer states.
The simulator checks the references before each start of a target, and both property tests after each power loss.

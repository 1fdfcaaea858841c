# With `buffered_io`, the scrub checked the page cache

## Symptom

A tester, which is a model, showed it on real processes. A bit flipped on both mirrors, five passes apart. `volume
verify` reported identical copies, and the read failed after an eviction.

## Cause

All reads used the buffered descriptor.

## Fix

The scrub, `volume verify`, repeated reads and recovery use a second descriptor with `O_DIRECT`. Without direct IO they
drop the range from the cache first.

## Tests

`test_page_cache_hides_no_corruption`. No test covers a file system without direct IO.

## Cost and limits

One descriptor for each buffered drive.

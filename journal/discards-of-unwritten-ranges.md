# Discards of unwritten ranges filled drives

## Symptom

A tester, which is a model, discarded an empty volume of 16 TiB on drives of 32 MiB. The discard failed with "no space", and
so did a write to another volume.

## Cause

A discard must keep its version, or a delayed older write would replace it. Each segment of 2 GiB took a map page for that,
and the space budget reserved a second one.

## Fix

In drive format 2, a segment that has only a few extents of zeros keeps them in its leaves, and has no page.

## Tests

`test_discard_of_an_empty_thin_volume_fits` and `InlineLeafTest`.

## Cost and limits

Such a segment still counts as about 220 bytes, and 160 for each extent.

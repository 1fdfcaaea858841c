# One bad read of a map page freed live blocks

## Symptom

A tester, which is a model, showed it on real processes. A checkpoint read a map page wrongly once. After a restart the
replica was `in_sync`, and new writes overwrote 15 to 18 of its blocks.

## Cause

The merger tested for damage before it loaded the page. It kept the leaf and freed the zones to which the page referred,
and after the restart the page verified again.

## Fix

A page that fails is read again. If it still fails, the same checkpoint replaces it by suspect blocks.

That still lost a last copy to a longer fault. So the page and its blocks keep their space while one of them is suspect, and the replica
reads it again before a merge, a salvage or a lost mark. Restoring it at any time was rejected: a rejoin relies on suspect blocks staying so.

## Tests

`TransientFaultTest` and `test_salvage_keeps_the_blocks_of_a_page_whose_fault_has_ended`.

## Cost and limits

Up to four more reads of a damaged page. If no other drive can prove its blocks, the group does not wait, and they are
marked as lost at once (`test_only_copy_keeps_the_blocks_of_a_page_whose_fault_has_ended`).

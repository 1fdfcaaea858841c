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

If no other drive could prove the blocks, they were still marked as lost at once, and a full file system freed the page. Waiting for an operator
was rejected, because one bad sector would stop every volume of the group. Lowering a mark to the old version was rejected, because a mirror's mark
would replace it again. Now a mark's minor version identifies its page, and a replica that can read that page writes the blocks with the next version.
That version would supersede a write with an older token, which the mark refuses, so the replica waits until no attachment can have one. The marks
also refuse a resent partial write, which they used to supersede. On a full file system only a write to the page's own blocks takes their space.

## Tests

`TransientFaultTest`, `FullFileSystemPageTest`, `LostPageTest` and `test_transient_map_fault.py`.

## Cost and limits

A lost page holds up to 1 MiB until its blocks are overwritten, and is read about every 30 s. Its blocks return only after the volume's writers have
attached again. The marks of an operator's salvage, and of a merge without a witness, stay final. If the mirrors' pages have different ranges, each block needs the
page whose mark has won, as a tester showed (`test_one_mirror_restores_the_blocks_of_pages_with_different_ranges`). No fix was tried: two pages could give one version different content.
A target of an earlier release can acknowledge a write
that a mark supersedes; if no newer one is a member then, the block can return without that write. The simulator has no fault that lasts this long.

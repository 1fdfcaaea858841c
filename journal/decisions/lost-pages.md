# Restoring lost blocks from the page of any mirror

## Problem

If a map page is unreadable on every replica, its blocks get lost marks, and a mark names one page by its digest. After a rebuild the mirrors
split their maps differently, so a block has two candidate pages and one mark. The other replica freed its page at the next checkpoint. If only
its fault ended, the block stayed lost, and its last intact copy was gone
(`test_one_mirror_restores_the_blocks_of_pages_with_different_ranges`).

## Which page is current

| Option | Result |
|---|---|
| Any page of an `in_sync` replica | Wrong. A replica that has missed a write copies the mark and becomes `in_sync`, with its old page. |
| Both tags in one mark | Each would have 18 bits, too few to exclude a collision. |
| Marks of one epoch do not replace each other | It changes the order of versions, which nodes of 1.1.0 apply too. |
| The mark's epoch, stored with the page | Wrong for a block that was overwritten and then lost with a second page. |
| A stored list of the blocks in which the page was current when they were marked | **Used.** It is the proof of a salvage, made before the page can be read. |

## Who restores

Two current pages can differ in a block whose write failed. Either content is valid until one has been read.

| Option | Result |
|---|---|
| Each replica, with one version | One version gets two contents. |
| Each replica, with a version for each page | The higher one replaces a value that was read. |
| Ballots, by raising the mark first | It needs a conditional write in the store, and a tag and a ballot in 39 bits. |
| The lock owner, which reads the mirrors' pages | **Used.** One new read mode. It repairs the range first, because an earlier owner may have restored a block only locally. The version still differs by page, because a rejoin settles a hidden block whose version the source has. |

The rejected options were argued, not built. A target of 1.1.0 restores its own page whether or not it is the lock owner, so the owner asks its
mirrors only at feature level 3. A later target never restores as a mirror, so targets may learn of that level at different times.

## A wrong guess

The first version stopped when the owner had no mark with a tag. An owner without a witness writes final marks, and its mirror's tagged marks
replace them a second later. It now also waits for unsettled marks (`MergedPageTest.PageWithoutAWitnessRestoresNothing`).

## Limits

A page that has merged without a witness may be from an image, and looks like a current one. It restores nothing by itself, but it is no longer
freed. A drive keeps at most 64 pages. A replica proves its page from its own history alone. A salvage also combines the histories of
several sources; doing that here needs a message from its destination to each source.

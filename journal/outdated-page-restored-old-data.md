# An outdated map page restored lost blocks with old data

**Found by** a tester, which is a model. After a power loss one mirror returned from an image, and the pages of both were unreadable for a while. After
`confirm-drives` and the end of the faults, half of the blocks had their older content. The [restoration of lost blocks](transient-map-read.md) had introduced this.
A restored replica that merged only with its replacement did the same without any command, through its marks or through a map repair.

**Cause.** A merge cannot bring the blocks of a lost page up to date if no mirror has them. The replica trusted its page if the merge had any proof, also a
confirmation, or if it was the only copy.

**Fix.** No page returns after a merge that its drive completed with damage and without a witness. The group record shows that, also after a restart. The same
rule now guards the earlier reread of a page, before its blocks are marked. An automatic salvage makes the marks that it keeps final, because it cannot prove
that no write has replaced them.

A second tester found that a crash after the merge still revived the page, whose loss was only in memory. A merge with a damaged map now ends with a
checkpoint (`SkippedPageTest.CrashDoesNotReviveAPageThatAMergeHasSkipped`).

**Test.** `test_pages_of_a_drive_from_an_image_restore_no_block` and `LostPageTest.AutomaticSalvageMakesItsUnprovenMarksFinal`. Only the tester's scripts cover the merge with a replacement.

**Cost.** Until the record has dropped that merge, later transient faults of that replica's pages are final too.

# A map page that all mirrors had lost was not restored from a former replica

- **Found by:** A tester, which is a model, on real processes.
- **Symptom:** One of three replicas was stopped, and the other two lost the same map page. Its blocks became lost on all three.
- **Cause:** There were two. Replicas that merged marked what remained suspect without a map repair. And the repair proved nothing,
  because only the damaged pages recorded whether those blocks had been written since the third replica left.
- **Fix:** After a merge in which every `in_sync` replica had a damaged map, only one stays `in_sync`, and is repaired. The checkpoint
  now has a 64-bit digest of each page's versions and checksums, which the suspect runs of a lost page inherit. A source whose
  range has that digest restores the page. If any block of the page has changed since the source left, nothing shows which, and all are lost.
- **Rejected:** The highest version or epoch of a page is no proof. A resent write can be acknowledged later without changing the page.
- **A bug that the fix caused:** The simulator found old data from a replica that had lost its last commit as well as the page, and was
  then confirmed. A replica that has merged with a damaged map and without a witness therefore uses no digest
  (`test_digest_of_a_restored_page_proves_nothing`).
- **A limit of that fix:** The record did not say in which of a drive's recent merges the damage began, so the expired witness of an
  earlier one also voided the digests. Each merge source now has a flag that says that it had a witness or ended without damage
  (`test_stopped_replica_restores_the_page_that_merging_mirrors_have_lost`). A flag for the opposite would be absent after an earlier release.
- **Tests:** `test_stopped_replica_restores_the_page_that_both_mirrors_have_lost` and
  `test_stopped_replica_does_not_restore_a_page_that_has_changed`.
- **Cost:** 8 bytes for each map page, in memory and in the checkpoint, and a hash of each extent that a checkpoint writes.
  A page from an earlier release has no digest until it is rewritten.

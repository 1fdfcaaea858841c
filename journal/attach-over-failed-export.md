# Without a manager, an attach over a failed export took 60 s

**Found by** a tester (a model). The failed export also vanished from the list.

**Cause.** The detach of the old attachment and the attach each had a timeout.

**Fix.** The command ends when the detach times out. A failed attach keeps the failed export listed.

**Test.** `test_attach_without_a_manager_has_one_timeout_and_keeps_the_failed_export`. **Cost.** None.

# A failed export served again after a crash

**Found by** a tester (a model), after an export had failed at its limit of write records.

**Cause.** A failure was saved only with the next change of the state.

**Fix.** The export reports its failure, and the registry saves it at once.

**Test.** `test_attach_without_a_manager_has_one_timeout_and_keeps_the_failed_export` checks the saved state. **Cost.** One save for each failure.

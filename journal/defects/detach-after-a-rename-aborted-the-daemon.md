# A detach after a rename aborted the daemon

**Found by** a tester, which is a model, with operator commands alone.

**Symptom.** A daemon listed a failed export whose volume had been renamed, attached and detached. The next detach ended it with `std::out_of_range`.

**Cause.** The registry is keyed by the name at the attach, and looked an export up by its volume's current name.

**Fix.** [An export keeps the name of its attach](fenced-client-wrote-after-a-rename-and-a-restart.md). The attach under the new name now also
[replaces the failed export](two-exports-shared-one-file-of-write-records.md), so either change prevents the abort.

**Cost.** None.

**Test.** `test_attach_under_the_new_name_replaces_the_failed_export` in `tests/cluster/frontend/test_renamed_volumes.py`.

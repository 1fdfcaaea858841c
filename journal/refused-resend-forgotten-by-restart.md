# A planned restart forgot that an export had refused a late resend

**Found by** a model that read the code. It suspected that a stale resend could land after the restart.

**Symptom.** No resend lands: the refusal depends only on the write records, which a restart keeps and the next export inherits. But the remedy that the
daemon logs did not work. After the refusal, a planned restart, a detach and an attach, the new export had the old name and records, and failed the same write again.

**Cause.** Only the memory of the daemon held the mark that gives the next export a new name. A crash was not affected, because it counts as an interruption of all clients.

**Fix.** The saved export has the mark in an optional field.

**Test.** `test_new_attach_ends_the_refusals_of_a_record_that_does_not_expire` in `tests/cluster/test_export_names.py`.

**Cost.** A restart from an earlier release still loses the mark. A second detach and attach then ends the refusals.

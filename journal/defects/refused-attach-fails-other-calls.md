# One refused attach of a reader failed its other attaches

**Found by** a tester, which is a model, on real processes.

**Symptom.** A node with a `reader` credential attached eight volumes at once, one of them without `--mode read-only`. Valid attaches failed with "permission denied" too.

**Cause.** The manager closed the session after any refused message, and the node gave that error to every pending call.

**Fix.** A refused attach of an unrevoked node gets only its reply. A refused `--preempt` is audited with its volume.

**Rejected.** Moving the check to the node service, beside that of the allowed nodes. That would spread the rules of a role over two files.

**Cost.** None.

**Test.** `test_refused_attach_of_a_reader_fails_no_other_attach` pauses the manager, so that both requests are pending.

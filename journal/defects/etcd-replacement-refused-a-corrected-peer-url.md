# `replace-etcd-member` refused a corrected peer URL

**Found by** a tester, which is a model, on real processes.

**Symptom.** After a run with a mistyped `--peer-url`, each further run failed with "too many learner members".

**Cause.** A learner that has never started has no name, so the command found it neither by name nor by URL.

**Fix.** The command removes a learner that has never started. If the learner of another member runs, it fails before it removes anything.

**Cost.** Of two concurrent replacements, the second ends the first unless its member has started.

**Test.** `test_etcd_replacement_can_be_repeated_with_a_corrected_peer_url`, the former expected failure.

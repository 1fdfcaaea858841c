# The replacement of an etcd member removed a running one whose read had timed out

**Found by** a tester, which is a model, from the code. A developer reproduced it on real processes.

**Symptom.** With one member dead and another paused for 4 s, `cluster replace-etcd-member` for the third removed it after the pause. That ended the quorum.

**Cause.** The guard took a member as stopped if it failed a linearizable read within 1 s, while the removal is retried for 20 s.

**Fix.** The guard also asks such a member for its local list, which needs no quorum, and refuses a voting member that answers.
A member that answers nothing within 1 s still counts as stopped, and so does one that `etcd.endpoints` omits, against the manual.
Another tester removed a running member that way: one that has started without a quorum answers nothing. That takes a wrong name and three faults, and etcd's default
`--strict-reconfig-check` refuses it, but a local cluster disables that check. It is open, and `test_etcd_member_that_has_started_without_a_quorum_counts_as_running` is expected to fail.

**Wrong guess.** That a repetition should keep its own running learner. The operator then empties the learner's data directory, as the
command says, which is safe only under a new member id. A learner does not vote, so its removal costs only its progress. The manual now says so.

**Cost.** A running member that is cut from its peers must be stopped first, as the manual requires. Up to 1 s more for each endpoint that does not answer.

**Test.** `test_running_etcd_member_is_not_replaced_while_its_reads_time_out`.

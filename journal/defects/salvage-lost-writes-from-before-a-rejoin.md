# A salvage lost the writes that a replacement had received before its restart

**Found by** a tester, which is a model, on real processes.

**Symptom.** A mirror was lost, its replacement restarted once with a witness, and the survivor was lost during the rebuild. The salvage marked all 1,024 blocks that
had been acknowledged before that restart as lost, although the replacement had them.

**Cause.** A block that a `syncing` replica had received proved itself only since the replica's last join. Earlier intervals counted only as links in a history that
began with a former complete replica.

**Fix.** A version that a replica got within any of its intervals was current then, so the history has to cover only the later epochs. The manager now also asks for
the confirmation of a rebooted holder of such an interval if no complete replica is reachable.

**Cost.** A salvage can wait for `confirm-drives` where it marked blocks as lost before.

**Test.** `test_salvage_keeps_a_write_from_before_the_restart_of_the_replacement`, which was an expected failure.

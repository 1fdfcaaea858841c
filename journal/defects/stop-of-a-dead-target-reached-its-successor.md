# `target stop --exec` of a dead target reached its successor

**Found by** a tester, which is a model, on real processes. It is a regression of the stored host.

**Symptom.** Another target had taken the address of a dead one. The command for the dead one ended it, although it had a last copy.

**Cause.** The last host of a target was kept for ever.

**Fix.** A target that registers from a new host takes that host from the absent targets. Their `--exec` then fails with "the address is unknown".

**Cost.** If several targets share a host, a new one there has that effect on those that are stopped.

**Test.** `test_stop_of_a_dead_target_keeps_the_last_copy_on_its_former_host`, by the tester. It failed without the fix.

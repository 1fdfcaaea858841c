# A planned stop left one of three targets

**Found by** a developer, which is a model, as the remainder of [an earlier fix](planned-stop-ended-the-majority-beside-dead-targets.md).

**Symptom.** One of three targets was dead and rebuilt. `target stop` of a second succeeded, and writes then timed out.

**Cause.** The command checked only that each group kept one complete copy. A write needs two targets.

**Fix.** In a cluster of three or more targets that has a volume, the command is refused if fewer than two would remain, and names the absent ones.

A restart is still accepted, so that a rolling upgrade works beside a dead target. So is the request that a target sends on SIGTERM, because it exits anyway. Both
stall writes until a target returns, as in a cluster of two.

**Cost.** To stop that target all the same, use its service manager.

**Test.** `StopBesideADeadTargetTest.IsRefusedWhileOnlyOneTargetWouldRemain`, which failed without the fix.

# A reservation command that four later ones overtook ran twice

**Found by** a tester, which is a model, on real processes. A key replacement waited for a peer's confirmation, while four preemptions of the same attachment
completed. After a restart of the manager it was resent, ran again, and reported a conflict although it had taken effect.

**Cause.** The manager stores an attachment's last four idempotency keys. The node allowed four *pending* commands, but they complete out of order.

**Fix.** A completed change keeps its permit until no other change is pending, so at most four overlap.

**Not taken.** A window of four from the oldest pending command is too weak: earlier commands can execute after it too.

**Cost.** A fifth overlapping change waits for the slowest of the first four.

**Test.** `test_overtaken_command_acts_once`, which was a strict expected failure.

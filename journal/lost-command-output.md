# Commands succeeded although their output was lost

A tester, a model, sent the output of `volume list`, `cluster status`, `volume verify` and `credential token` to a full device. Each
exited with 0.

**Cause.** Nothing checked the standard output's error flag. Three commands printed with a function that throws instead.

**Fix.** Every command checks the stream before it exits, and fails with the cause. A pipe whose reader has exited is no error, so
`twinblock top | head` still succeeds.

**Cost.** A change whose confirmation cannot be printed exits with 1, although it has taken effect. The message says that only the output failed.

**Test.** `test_lost_output_fails_the_command_unless_its_reader_has_exited`.

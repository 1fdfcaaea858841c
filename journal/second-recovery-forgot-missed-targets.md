# A second recovery forgot the targets that a forced one had missed

**Found by** a tester, which is a model, on real processes. The second recovery passed as complete, and `node fence` succeeded while the node
wrote to the missed targets.

**Cause.** The target list named the missed drives only while a group waited for them.

**Fix.** It also names them while the metadata may lack volumes, that is, until they return or until `cluster confirm-metadata`.

**Test.** `DivergedGroupTest.SecondRecoveryStillLacksTheMissedTargets`.

**Cost.** Until then, each recovery needs `--allow-missing-targets`.

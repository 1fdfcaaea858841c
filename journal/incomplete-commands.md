# Commands hid that they were incomplete

**Found by** a tester, which is a model.

| Command | Cause | Fix |
|---|---|---|
| `credential revoke` reported success while cut targets accepted the credential. | It waits only for a majority. | It names those targets, and fails if they may be all replicas of a group. |
| `target stop --exec` reported a stop although the process ran. | It trusted the exit status. | It waits until the manager sees the target as down. |
| `drive replace` could not be repeated after a timeout. | The new drive was already listed. | It continues if the old drive is draining or drained. |
| `target stop --rack` can end the majority. | Half of the targets are no majority. | Enough of the stopping targets give up their votes first (M3). A refusal would forbid maintenance with two racks. |

**Tests.** `tests/cluster/test_incomplete_commands.py` and `PreparedStopTest.HalfOfTheTargetsLeaveAMajority`.

**Cost.** One status query per revocation.

# Commands hid that they were incomplete

**Found by** a tester, which is a model.

| Command | Cause | Fix |
|---|---|---|
| `credential revoke` reported success while cut targets accepted the credential. | It waits only for a majority. | It waits until each shard has answered or is silent, and names the silent ones. It fails if they may be all replicas of a group, or if a forced recovery has missed targets. |
| `target stop --exec` reported a stop although the process ran. | It trusted the exit status. | It waits until the manager sees the target as down. |
| `drive replace` could not be repeated after a timeout. | The new drive was already listed. | It continues if the old drive is draining or drained, or the new one has no replica. |
| `drive replace` timed out for a target with a relative `--config`. | It resolved the reported path in its own directory. | It resolves it from the directory of the configuration and its ancestors. A first version compared suffixes, and unlisted another drive of the same name. A reload also recognizes the absolute form of a relative path. |
| `cluster status` exited with 0 while the only manager refused to lead. | That manager answers the query. | It fails if the status names no leader. |
| `target stop --rack` can end the majority. | Half of the targets are no majority. | Enough of the stopping targets give up their votes first (M3). A refusal would forbid maintenance with two racks. |

**Tests.** `tests/cluster/test_incomplete_commands.py` and `PreparedStopTest.HalfOfTheTargetsLeaveAMajority`.

**Cost.** One status query per revocation.

# `volume verify` misjudged degraded volumes

Two testers, both models, found opposite errors. With one of three copies absent and outdated, the command reported identical copies.
During an ordinary rebuild it reported that the copies differ, as for corruption.

**Cause.** It compared the current members of a group, however few, and whether complete or not.

**Fix.** Only `in_sync` copies can differ. A group with too few members, or whose `syncing` copy lacks blocks, counts in
`incomplete_group_count`. The command then prints its report with `identical` false, and fails with its own message. `bench` and the
scale test fail in that case too.

**Cost.** The command exits with 1 on a degraded volume, also when it is run only for its list of lost ranges.

**Tests.** `tests/cluster/test_degraded_verification.py`.

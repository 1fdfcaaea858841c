# The upgrade from 1.1.0 took the empty NBD name from a running export

**Found by** a tester, which is a model.

**Symptom.** After `daemon restart`, new and reconnecting clients of the empty name were refused.

**Cause.** The upgrade restricts each name that 1.1.0 had limited to read-only exports. An export stores its own name, but the empty one was derived from the restriction.

**Fix.** The conversion marks the running export that satisfied the old restriction. It keeps the name until its end, also through crashes.

**Rejected.** Marking the export as interrupted instead would also take its own name from the next export.

**Cost.** One field in the daemon's state, which release 1.2.0 ignores.

**Test.** `test_running_export_keeps_the_empty_name_until_its_end` in `tests/cluster/frontend/test_daemon_upgrade.py`.

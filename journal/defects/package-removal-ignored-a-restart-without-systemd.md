# Without systemd, the package's removal was accepted during a restart of the daemon

**Found by** a tester, which is a model, as a lead.

**Symptom.** `prerm` succeeded although a volume was attached, so no program was left to resume it after a crash.

**Cause.** A daemon has no control socket during its start or restart, and only the unit's state covered that.

**Fix.** `prerm` also tests the daemon's lock on the state directory. A restart releases that for an instant, in which the test failed twice, so it is sampled three times.

**Cost.** A removal beside the directory of a stopped daemon takes 2 s longer.

**Test.** `tests/cluster/frontend/test_package_removal.py`.

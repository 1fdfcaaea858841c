# Overlapping restarts of two containers lost the empty NBD name

**Found by** a tester, which is a model. The [records for each daemon state](second-daemon-of-a-name-had-no-record.md) had widened it from one daemon to both.

**Symptom.** Two daemons had the same node name and socket path, and intact states. After both had restarted together, and once more, each refused the empty name.

**Cause.** A daemon in a restart has no session, so the other took its record for that of a lost state.

**Fix.** A daemon that finds its own record of this boot adopts nothing: a successor would have removed it. One that has resumed NBD exports takes nothing from a running daemon.

**Cost.** None. A daemon that starts without a record while its neighbor is down still adopts that neighbor's limits, because it may be its successor.

**Test.** `test_daemons_with_the_same_name_and_path_keep_the_empty_name_through_a_common_outage`.

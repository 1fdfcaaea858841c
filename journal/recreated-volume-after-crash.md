# After a daemon crash, an idle client wrote into a new volume of the same name

**Found by** a tester (a model). QEMU reconnects only at its next request. After a crash, a detach, and the deletion and creation of
the volume, that request went to the new volume.

**Cause.** The restriction was inferred at the detach from open connections and write records, and an idle client has neither.

**Fix.** The export records each lost connection when it ends, and a crash counts as the loss of one.

**Test.** `test_client_of_a_crashed_daemon_does_not_reach_a_new_volume_of_the_same_name`.

**Cost.** After a crash or a run of fio, a new volume of that name is exported as `VOLUME~ID`.

# A metadata recovery undid a confirmed volume change

**Found by** a model that read the code. A test then showed it on real processes.

**Symptom.** `volume update --allow-nodes` succeeded while the drives' file systems were full. After a crash and the loss of the metadata,
the recovery restored the old list. A forced recovery could also undo a change that one replica had confirmed while its mirror was down and
could not be removed, and that mirror then served without a further command.

**Cause.** A target confirmed a state once it was in force, and retried the record in the background. The manager took the first
confirmation of any replica as durable.

**Fix.** A confirmation says whether the record is stored, and is repeated when it is. A creation, an update and a reservation command
succeed once all replicas of one group have stored the change. A recovery that lacks the change cannot prove that group.

**Rejected.** Holding back the confirmation, because fences would then wait for space.

**Tests.** `test_recovery_restores_a_volume_change_that_full_drives_have_confirmed` and
`UpdateIsNotAcknowledgedWhileAnAbsentReplicaCannotBeRemoved`.

**Cost.** Those commands time out, with their change in force, while every group of the volume has a replica on a full file system, or an
absent one that cannot be removed. Targets of earlier releases still confirm early.

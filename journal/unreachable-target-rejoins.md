# Targets that the nodes could not reach rejoined repeatedly

**Found by** a tester (a model), on real processes.

**Symptom.** During one lasting cut between two of four targets and all nodes, IO of a three-copy volume resumed, and then failed again
each time that an exclusion ended.

**Cause.** Nodes report only targets that they use, so the reports ended with the removal. The probation tested only the paths between
targets, which worked.

**Fix.** The manager asks up to four of the reporting nodes to keep a 10 KiB probe outstanding. Their ordinary reports then continue until
the target answers, and keep it on probation.

**Rejected.** A longer backoff only makes the failures rarer. Nodes that probe on their own initiative would dial a dead or renumbered
target for ever.

**Missed at first.** A second tester (a model) found that fenced nodes kept probing, and so kept the target out. Only nodes with an
attachment probe now.

**Tests.** `tests/cluster/test_node_probes.py`.

**Cost.** An optional field of `TopologyDelta`; older nodes ignore it. After a long cut, the target returns up to 32 s after its end.

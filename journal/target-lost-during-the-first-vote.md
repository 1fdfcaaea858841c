# A target that died during a cluster's first vote blocked volume changes

**Symptom.** A developer, which is a model, saw `test_http_commands_act_once_across_a_failover_and_a_reused_name` fail in two full runs. It killed one of
five targets 20 ms after the first registrations, and `volume create` then asked for that target.

**Cause.** The first targets that store a revision become the voters, and the others join through a change that needs a majority of those. With
one or two first voters, the loss of one blocks that change. `cluster up` returned before it is complete.

**Fix.** `cluster up` waits until all targets of a new cluster are voters, which the status shows with `has_pending_voters`. Other new clusters keep the window.
No volume exists at that time.

**Withdrawn attempt.** The manager chose the first voters only once all reachable targets had voted. That changes the schedule of every simulator run, and seed 14479
then ended in a wait for a proof after a metadata recovery, which was not traced.

**Cost.** `cluster up` takes one or two more status requests.

**Test.** `FirstVoteTest` checks the status field, and `KnownIssueOfFirstVote` is the expected failure for the window. Only the cluster test above, which depends on the
race, covers the wait of `cluster up`.

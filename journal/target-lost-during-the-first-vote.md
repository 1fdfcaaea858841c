# A target that died during a cluster's first vote blocked volume changes

**Symptom.** A developer, which is a model, saw `test_http_commands_act_once_across_a_failover_and_a_reused_name` fail once on a loaded machine. It killed one of
five targets 20 ms after the first registrations, and `volume create` then asked for that target.

**Cause**, from reading. The first targets that store a revision become the voters, and the others join through a change that needs a majority of those. With
one or two first voters, the loss of one blocks that change. `cluster up` returns before it is complete.

**State.** Open, with no test and no attempt. Choosing the first voters only once all registered targets have voted would narrow it. No volume exists at that time.

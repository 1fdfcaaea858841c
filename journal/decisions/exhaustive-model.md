# Exhaustive model

**Problem.** The counterexamples for rejoin need four epochs (remove, rejoin, promote), and CI has about two minutes.

| Version | Result |
|---|---|
| Every step of reads, repairs, tokens, settle messages and fence confirmations; 2 epochs | Unfinished after 5 million states |
| One-step reads and repairs, settles as a superset, no token round for a single writer; 3 epochs | 432,388 states, 3 s |
| The same with 4 epochs | 4,451,748 states, 28 s on 4 threads |

So there are four configurations, each of which spends its states on one aspect. rumur was chosen over spin for its
symmetry reduction over the three targets; spin was not tried.

Two mutations produced no counterexample and were removed. Activating an epoch before the surviving `in_sync` replica
has installed it is harmless here, because no copy starts until that replica serves the epoch. Copying a block without
its unsettled flag probably needs two `in_sync` replicas beside the `syncing` one, and the model has two replicas.

## Later additions

- A fence on a full drive (`HAS_FULL_DRIVE`). The old G3 fixed the outcome of a fenced write at the report, which no
  client can observe. This configuration lets the first read after the report decide, and adds a second reader. With
  three epochs it has 12,201,227 states and no error (156 s on 3 threads); CI runs two epochs.
- Exclusive token renewal (`IS_EXCLUSIVE`). It checks that a renewal keeps the version order. Salvage is not modelled, so
  the purpose of the renewal is only an assertion on the token's epoch.
- A merge may now copy from a `syncing` replica. That added no violation, but the model has no lost commits, so only the
  simulator shows why it is needed.

# The manual, followed by a new reader

A model that had not seen the code ran this check on commit a25b2549, with an existing build of 1.2.0.

| Task | Result | Change |
|---|---|---|
| Follow one write through `architecture.md` | Every named file exists, and the functions of the 15 steps are where it says. Step 12 claimed one durable write; by default there are two, in order. | Steps 12 and 13 |
| Find what decides whether a replica may serve | `src/manager/groups/trust_decision.cpp`, found from the page alone | None |
| Power loss, all four targets return | `cluster up` and `cluster wait` sufficed. The data was equal. | The procedure omitted the nodes, and is now followed by a step for them. |
| Power loss, one target absent | The cluster waited, and the status named `confirm-drives`. After it, `cluster wait` showed 0% and took 30 s. The data was equal. | The procedure mentions the delay. |
| That target returns after new writes | Four diverged replicas, as documented. After `delete-diverged-replicas` the data was equal, and `volume verify` found no difference. | None |

Each power loss was a SIGKILL of the manager, the targets and the NBD export, and the deletion of the commit counters, in private
network and mount namespaces. `deployment.md` now describes that. The data was 8 MiB of random bytes, new in each round. No write was
in flight, and the page cache and the boot id survived, so this checks the procedure and not durability.

Two messages could mislead, and are unchanged:

- With the absent target, `groups_unavailable` advises `confirm-drives` "if the data is lost permanently". No data was lost, only a target.
- `drive_diverged` blames "a forced recovery or restored metadata" after a plain `confirm-drives`.

The 43 rows of "Errors, hangs and waits" in `known-issues.md` were regrouped by who meets them, with their text unchanged.

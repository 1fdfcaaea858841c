# Independent check of direct slots, lock revocation and unmerged snapshots

A model that had written none of the product ran these probes on real processes. The machine had 32 cores and a load average of 40 to 125,
so no latency was measured. The probes were throwaway scripts on the cluster harness. Their checkers were not tested with falsified records.

Most runs used commit 0e1b67e8, which precedes the sector log and the drive scheduler. The *later build* was a development build of the
store with the sector log, near commit b3287e4a.

| Promise | Faults | Runs at 0e1b67e8 | Runs of the later build | Result |
|---|---|---|---|---|
| A read returns the last acknowledged write or discard, or a later one that failed | Kills, pauses and cuts; two and three copies; volumes of 40% to 120% of the capacity | 40 | 6 | Holds |
| The same after a power loss | nbdkit's cache drops the unsynced writes of one drive or both, and tears none. Some runs convert drives of 1.1.0. | 44 | 7 | Holds |
| The same during a loaded upgrade from 1.1.0 | One target or all are killed after each step. | 44 | 7 | Holds |
| Fetch-and-add returns unique values in real-time order, and adds once unless gaps are allowed | Writers are killed or paused, with `--fence-timeout 5m`, while targets fail. 62,725 additions. | 2 | 0 | Holds |
| Corruption of one copy loses no block | Corruption, crashes and fences | 0 | 22 | Holds |
| A salvage returns no old data | Loss of the last complete replica | 0 | 12 | Holds |

Each block of the first three probes had one writer. Two upgrade runs failed the probe's 15 s wait for health, because the manager had
quarantined a target that was killed repeatedly. All their blocks were readable and correct, but their copies were not compared.

## Snapshots

These ran on a development branch, at commit 61bbe183.

| Promise | Check | Result |
|---|---|---|
| A snapshot keeps the order of writes across nodes and volumes, and never changes | Over 260 snapshots in 7 runs under faults, each read twice | Holds |
| Clones, rollback, deletion, undelete and metadata recovery keep each image; block status reports no hole over data | Over 560 images and 160 maps, compared with a model | No difference |
| A rollback changes only the volumes that it names | `data` is renamed to `archive`, and a new `data` is created. | **Broken** |

In the last case, `snapshot rollback s --volumes data --yes` discards the later writes of `archive`, leaves `data` unchanged and exits with 0.
Its output names `archive`. A snapshot keeps the old names of its volumes, which the probe's model did not expect, so 37 of its 38 runs ended early.

## Not checked

The rules of `confirm-drives`, `--set-aside` and `drive format`; stripe widths, affinities and rebalancing; torn sectors; NVMe/TCP;
nodes of 1.1.0; and the 10 s limit. `tests/independent/run` was not part of this check.

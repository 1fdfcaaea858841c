# 16 KiB pages are not promised to be atomic

## Problem

A database with pages above 4 KiB writes each page twice, because only a block is atomic. A false promise would corrupt it, so the condition for the promise was
no torn page in 20,000 simulator seeds with all faults. That condition is not met. `experiments/unfinished/atomic-pages.patch` has the work so far.

## Design

Versions stay per block: taking the highest version of whole pages cannot tear one. A prototype's model tore no page in 600,000 runs with six rules, and failed
without any one of them.

| Rule | State |
|---|---|
| P1. The store commits, refuses and reads a page as a unit. | The store already joins the blocks of a page in a commit. |
| P2. Repair, copy, merge and salvage transfer whole pages, each in one batch. | In the patch for repairs, and for data from an `in_sync` source. Not for a salvage, a full drive, or the runs without data of a copy. |
| P3. A repair skips a page in which a differing block has no intact copy. | In the patch, for a block that awaits a rejoin. |
| P4. A rollback (R7, R8) takes all newer blocks of the page, or none. | Not built |
| P5. C6 and F8 decide for a whole page. | Not built |
| P6. A salvage that keeps an undecided version marks the page's other blocks as lost. | Not built |

Also missing: whole pages for a resend (F5), the gate that keeps older nodes from repairing single blocks, and the reports in the C API and NVMe.

## Results

`simulator --pages` mixes requests of one and of several blocks. It fails if a read has returned one block of a write, and that read or a later one returns
certainly older data in another of its blocks in the page.

| Code | Seeds | Torn pages |
|---|---|---|
| Unchanged | 4,000 | 9 |
| P2 | 5,315 | 1 |
| P2, with `--destroy-data` | 4,742 | 5 |
| P2 and P3 | 12,630 | 0 |
| P2 and P3, with `--destroy-data` | 4,742 | 1 |

The remaining one is seed 128: a power loss damages a last commit, and a merge follows. That looks like P4, but was not traced. With the patch's repairs, seed 382
with `--destroy-data` also fails the check `continuity`, with an NBD error; it passes without them, and was not traced either.

The seeds without a failure prove little: P4 to P6 are missing, yet at most one seed showed that. The check ignores discards and orders no concurrent writes, and no
fault aims at these cases. Add such faults before relying on a clean batch. The cost in write throughput was not measured.
